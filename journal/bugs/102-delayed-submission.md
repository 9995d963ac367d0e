# A delayed submission recreated a deleted run

**Found by** an independent model-run test of client histories.

**Symptom.** A request of `submit --key` that arrived after its run was deleted created a new run.

**Cause.** The leader could not tell a late request from a new use of the key.

**Fix.** The client first asks how many runs of the key are deleted, and its request names that count, which determines the run id.

**Cost.** One more round trip per submission with a key.

**Test.** `DelayedSubmissionDoesNotRecreateADeletedRun`.
