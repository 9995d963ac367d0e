# A deleted run returned from a copy of the history that had diverged

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** After `cluster recover`, a run was deleted, and an excluded node was admitted again. Once that node led, the run was `finished` again.

**Cause.** Copies were compared only by their batch number. The restored etcd had an old number, so the deletion got one under which the excluded node had other records.

**Fix.** Each copy keeps a digest of the versions of its records. A query reads one copy of each digest, and takes the newest record of each run.
Copies with one number and different digests send each other all their batches, and a node keeps the newer record also for a number that it has.

Putting etcd's lineage into the number was rejected: it would tell that two copies differ, but not merge what only the older lineage has.
Reading all nodes for every query was rejected, since one slow node would delay every submission.

**Cost.** Format version 3 of the history. The migration reads each record once, and so does a merge. A node answers queries only after the leader's next survey, within 2 s.

**Tests.** `HistoryMergeTest`, `CopiesWithOtherRecordsInOneBatchConverge`.
