# A failed submission left inputs that no command removed

**Found by** a developer's review.

**Symptom.** If only one node took the upload, or the leader died before it wrote the record, up to 256 MiB stayed on a disk for good.

**Cause.** Every removal started from a run's record.

**Fix.** `OrphanCollector` runs in a new leader, after a failed upload and every hour. It removes a run's inputs only if no submission is pending, no record exists, and every node
answers that it has neither a marker nor output. A node ignores the removal if an upload or a marker has arrived since its listing, so a client's retry cannot lose its inputs.

A deleted record for the failed submission was not built: a retry with the same key would have found its run deleted.

**Cost.** Each collection looks up every run directory in the node's history. Orphans stay while a node is down.

**Tests.** `InputsOfAFailedSubmissionAreRemovedOnceAllNodesAnswer`, `InputsOfAPendingSubmissionStay`, `OrphanStaysIfItHasChangedSinceItsListing`, `test_submissions_leave_the_reserve`.
