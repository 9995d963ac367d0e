# The automatic restore after two lost disks could lose confirmed writes

**Found by** a model's review of [the restore conditions](012-stale-member-restored.md).

**Symptom.** Of six nodes, one etcd member was down and the three nodes without etcd stored no markers. A `submit` succeeded. The other two members
returned with empty disks, and etcd was restored without the run and without the operator.

**Cause.** The restore took any recent call of a leader as proof that a node had its markers. But two markers confirm a submission, a commit or a deletion,
and both could be on the lost disks. A cancellation needs none. A drain, a removal and the list of recoveries have no markers at all, so they were lost at any age.

**Fix.** The restore needs a *restore lease* on every node without etcd. The leader renews it each second, and until it expires after 10 s, answers a client only once
one of those nodes has the marker of every record in etcd. The lease carries the entries that have no markers, and the leader revokes it after a change of a membership or if no marker can be stored.
A lease starts before the leader confirms its term, so neither a delayed request nor a replaced leader extends it. A follower that reports a time stores three markers.

A first version waited for the expiry instead of revoking, which delayed `cancel` while the disks refused markers.
The first version took the longer uptime of the two lost members as the time without a quorum. An independent model-run test showed that the other one
can have voted with the intact member meanwhile, so that an expired lease reverted a drain. The lease must now have lasted until the etcd of both had stopped.

Removing the automatic restore was rejected: a cluster that has all its data would wait for the operator. Three markers for every commit were rejected, since two members
could then not continue alone.

**Cost.** With six or more nodes: two requests per second to each node without etcd, and one more synced write before an answer for each run that has changed. Not timed.
If no such node answers, commands wait for up to 11 s, while commits continue.

**Tests.** `test_empty_disks_are_not_restored_without_a_confirmed_run`, `RestoreLeaseTest`, `RestoreUnderALeaseWritesItsValues`, `RestoreLeaseHolderTest`.
