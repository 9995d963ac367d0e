# A waiting run stayed bound to one node

**Found by** an independent model-run test of the queue.

**Symptom.** A run waited "for other runs to reach a checkpoint" on an idle cluster, while later runs of a lesser priority finished.

**Cause.** The layout that is kept for a run during a suspension was never examined again.

**Fix.** It is dropped once it would lack room even after the suspensions. A run whose target is still occupied starts on any other nodes
that have room and that no waiting run of at least its priority has claimed. Runs start in the order of their priorities.

**Cost.** A victim may be suspended although its preemptor has started elsewhere.

**Tests.** `WaitingRunLeavesANodeThatHasLostItsRoom`, `PreemptorTakesANodeThatBecomesIdleBeforeALesserPriority`.

**A second attempt.** An independent model-run test of client histories showed that the preemptor still waited once any other run of its priority did. It now goes
before its user's later runs, and ignores runs that cannot fit: `PreemptorTakesAnIdleNodeBeforeLaterAndUnfitRunsOfItsPriority`.

A third such test showed the same behind another user's later, blocked run. That now counts only once it is overdue.
