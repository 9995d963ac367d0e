# A new leader retried an outdated marker without end

**Found by** an independent model-run test of operations.

**Symptom.** After a restore from a live backup, both nodes were up but no leader answered.

**Cause.** Markers were adopted one at a time, and each adoption waited for two nodes to store it. The node with the newer marker refused the older one.

**Fix.** All markers are merged first. An adoption writes only to etcd; the markers follow before the record is reported.

**Cost.** None.

**Tests.** `NewLeaderAdoptsOnlyTheNewestMarker`.
