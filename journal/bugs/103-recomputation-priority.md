# A recomputation ignored priorities and `cancel`

**Found by** an independent model-run test of client histories.

**Cause.** It cannot be suspended without losing its work, so the allocator never preempted it.

**Fix.** A greater priority preempts it. The recomputation of a cancelled run has the least priority, so any other run gets its cores.
Ending it was rejected: `cancel` promises to keep the saved output, which would then have no copy.

**Cost.** A preempted recomputation starts again from time 0. That of a cancelled run waits while the cluster is full.

**Tests.** `CancelledRecomputationYieldsItsCoresAndEndsLater`.

**A second attempt.** An independent model-run test of client histories showed that a recomputation still started on the cores of a greater priority, like a run
whose machine has failed. That of an ended run now waits: `RecomputationOfAFinishedRunWaitsForCores`.
