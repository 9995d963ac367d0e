# A run whose commit could not get its markers showed `running`

**Found by** a model's reading of the code, and reproduced in the simulation.

**Symptom.** In a cluster of two nodes, one disk began to refuse writes between a commit and its markers. `status` showed `running`, without a reason and without progress.

**Cause.** The coordinator reported only errors that a commit threw, but the markers are retried within the commit.

**Fix.** The run table keeps the last error of those attempts. The run is `halted` with it. In a larger cluster, where `status` fails instead, its error has that cause.

**Cost.** None.

**Tests.** `RunIsHaltedWhileItsCommitLacksAMarker`.
