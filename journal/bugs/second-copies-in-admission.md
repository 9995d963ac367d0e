# Admission counted a run's second copy on the wrong node

**Found by** an independent model-run test of the queue, and a reading of the code.

**Symptom.** A recomputation that needed 26 MiB waited for 53 on nodes with 51. Conversely, a run started on space that the copies of a running run were going to fill.
A recomputation of output that exceeded its estimate demanded only the estimate.

**Cause.** Each machine held twice its share on its own node, which is right only if all nodes write equally much.

**Fix.** A machine holds its share, and the only machine of a run also its uncommitted checkpoints. `compute_disk_deficit` places the copies of all runs in the order in which commits choose
their targets. A layout fits unless it increases the bytes that cannot be written. A blocked run reserves its copies too, or small runs on its partner could starve it.
A recomputation demands the size of the saved output. That also suffices for an unfinished run, which is admitted again at its committed time.

Comparing only the sums of the nodes was rejected: copies fill the partner first, even if a run there needs the space.

**Cost.** On an odd number of nodes, the first takes the copies of two, so a run on all of them needs three shares there.

**Tests.** `RunOnOneMachineNeedsOneCopyAndItsUncommittedCheckpointsThere`, `RunAndTheCopiesFromItsPartnerDoNotTakeTheSameSpace`, `LaterRunLeavesTheSpaceForTheCopiesOfABlockedOne`,
`RecomputationNeedsSpaceOnlyForTheSavedOutput`, `RecomputationWaitsForTheSpaceOfOutputThatExceedsItsEstimate`.

**A regression**, found by an independent model-run test of this fix: a preferred node with room for only one share ruled out all partners. A second pass now takes the nodes by free space:
`PreferredNodeWithoutRoomForItsPartnersCopiesIsSkipped`.
