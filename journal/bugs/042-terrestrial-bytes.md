# A terrestrial link's bytes counted for only one of its gateways

**Found by** an independent model-run test of the network model.

**Symptom.** The choices of `least_loaded` for gateways matched neither the load with terrestrial links nor that without them.

**Cause.** `get_site_bytes` credited only the end with the higher id.

**Fix.** Both ends count, as the header and the manual say: "over all its links". Leaving terrestrial links out would have changed that promise.

**Cost.** Results change for gateways with a terrestrial link whose handover scheme reads link counters.

**Tests.** `TerrestrialLinkCountsForBothOfItsGateways`.
