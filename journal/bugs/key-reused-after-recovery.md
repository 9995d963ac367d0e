# A merge of histories deleted a run whose key had been used before a recovery

**Found by** an independent model-run test of [the merge](diverged-history.md).

**Symptom.** After `cluster recover`, a key that only the excluded nodes knew created a new run. When such a node returned, its record deleted that run, or replaced its output.

**Cause.** The id followed from the key alone, so two submissions had one id.

**Fix.** The id also depends on the random id of the last recovery. etcd lists the earlier ones, so a key still finds a run from before a recovery.
A first version used the incarnation, but an independent model-run review showed that two recoveries on different members choose the same one.
An independent model-run test of the operator's tools then found that an empty disk lost that list, so that a key from between two recoveries created a second run. The member set, which every node stores, now has it too.
Ordering such records by their submission time was rejected: one of the two runs would still be lost.

**Cost.** After a recovery, a submission queries the history once more for each recovery.

**Tests.** `DeletionOnAnExcludedNodeDoesNotReachTheNewRunOfItsKey`, `test_key_finds_its_run_after_two_recoveries_and_an_empty_disk`.
