# A follower reported an earlier time from a restored etcd

**Found by** an independent model-run test of clients' histories.

**Symptom.** Just after `cluster recover`, or a restart from an old disk, `status` reported an earlier committed time until the new leader was ready.

**Cause.** The restored etcd still had the key by which the previous leader announced that it had checked the records against the markers.

**Fix.** Every restore deletes the keys that have a lease.

**Cost.** Every restore ends the leader's term.

**Tests.** `RestoreDeletesTheKeysOfTheLeader`.
