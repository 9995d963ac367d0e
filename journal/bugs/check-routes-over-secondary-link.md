# `check` counted routes over secondary links

**Found by** an independent model-run test of the core.

**Symptom.** With two antennas, `check` reported 116 flows without a route, but 153 lost every packet.

**Cause.** It joined a terminal to the components of both its satellites, but routes use only the primary link.

**Fix.** It leaves out secondary links.

**Cost.** None.

**Test.** `test_check_counts_components_sites_and_flows`.
