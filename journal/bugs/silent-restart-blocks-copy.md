# A copy waited an hour for a node that had restarted

**Found by** seed 351 of `PromisesHoldOnEveryNodeOfSmallClusters`, after an unrelated change had shifted its timing.

**Symptom.** One of two nodes restarted between two polls of the leader, and its connections were not closed. The run committed nothing more.

**Cause.** The leader cancels its calls to a node when a poll fails. No poll had failed, so the pending copy waited for its timeout of an hour, and no third node could take it.

**Fix.** A node reports a nonce of its process, and a new one cancels the calls too.

**Cost.** A call that began within 0.4 s after a restart is repeated.

**Tests.** `CopyEndsIfItsOnlyTargetRestartsBetweenTwoPolls`.
