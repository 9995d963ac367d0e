# mesh left a satellite isolated that it could join

**Found by** an independent model-run test of the network model.

**Symptom.** Whether a returning satellite got a link depended on the order of the satellites.

**Cause.** A full satellite released only a link that had closed a cycle when it was added, although any link on a cycle will do.

**Fix.** If components remain, a last pass finds the bridges from the biconnected components, and may release any other link. It finds them again after each join.
The earlier passes are unchanged, so a network that they connect keeps its links.

**Cost.** One more search in an epoch with several components. Only [planning](unaffected-runs-refused.md) shows whether a stored run is affected.

**Tests.** `ReleasesAnyLinkOnACycleWhateverTheSatelliteOrder`.
