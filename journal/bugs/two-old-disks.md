# Two old disks of one lineage counted as intact

**Found by** a model's review of [the restore conditions](012-stale-member-restored.md).

**Symptom.** Two members returned with old disks, and etcd was restored although the third node had been called by a leader whose election no disk had.

**Cause.** Only an older lineage marked a disk as outdated. What the third member had in its own etcd was never lost, since a restore waits for all three and takes the longest log.

**Fix.** The restore compares the revision of that log with the leader term of every node that answers. If a term is later, it waits for `cluster recover`.

**Not fixed, because no fix is possible:** old disks of which no other node has a trace. Let C be down while A and B accept a run, and let A and B return with their disks
from just before. All three disks are then those of a cluster that lost power before the submission, and that cluster must restart by itself.

**Cost.** None measured.

**Tests.** `OldDisksNeedAForcedRecoveryIfANodeKnowsALaterElection`. `test_old_disks_are_not_restored_without_a_confirmed_run` is expected to fail.
