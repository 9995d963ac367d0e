# A file that a node could not remove stopped its history

**Found by** an independent model-run test of operations.

**Symptom.** A deleted run's directory had a subdirectory of root. That node stored no further batch of the history, and `cluster drain` and `cluster remove` waited without end.

**Cause.** A node removes the files of deleted runs before it stores their batch, and any error aborted the batch.

**Fix.** The removal skips and logs what it may not remove, and removes the rest. Other errors, such as a read-only disk, still fail the batch, which is sent again.
The removal of unused inputs does the same.

**Cost.** The skipped files stay until an operator removes them.

**Test.** `FileThatCannotBeRemovedDoesNotStopTheHistory`.
