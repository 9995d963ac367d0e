# A preempted run that crashed shared the cores of its preemptor

**Found by** a reading of the code, and by an independent model-run test of the queue.

**Symptom.** If a run failed between its preemption and its next checkpoint, it replayed on the cores that it was to give away.

**Cause.** Every failure made a run displaced, and a displaced run shares cores instead of waiting.

**Fix.** A preempted run waits, however its generation ends. Any other displaced run avoids the nodes for which a greater priority waits.

An independent model-run test showed that a new leader forgot this. The fence of the waiting run now records it as suspended.

A run that crashed just before the greater priority arrived was never preempted: the other run took its free cores, and it then shared them.
A displaced run now shares no cores that a greater priority holds. If only those remain, it counts as preempted.

**Cost.** A run whose machine has failed waits in the queue while greater priorities hold the cores that it needs.

**Tests.** `VictimThatCrashesBeforeItsCheckpointWaitsForThePreemptor`, `RunThatCrashesBeforeAGreaterPriorityArrivesWaitsForIt`, `DisplacedRunLeavesTheNodeOfAWaitingPreemptor`.
