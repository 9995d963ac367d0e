# A refused removal was not repeated

**Found by** a developer's review.

**Symptom.** Superseded checkpoints that a node had not removed, for example because the next commit's marker came first, stayed until the generation ended.
After that, only the scrub repeated a refused removal.

**Cause.** The leader ignored the responses.

**Fix.** The next commit repeats the removal. After a generation or a deletion, the replicator repeats it every second.

**Cost.** None.

**Tests.** `RefusedRemovalOfSupersededObjectsIsRepeatedDuringTheRun`, `RefusedRemovalIsRepeatedAfterTheEndOfTheRun`.
