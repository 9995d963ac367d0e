# A flipped bit in one etcd member destroyed a run's inputs

**Found by** an independent model-run test of storage.

**Symptom.** After a bit flipped in one member's database and all nodes restarted, the scrub removed every copy of a run's inputs, or no node
could become the leader.

**Cause.** etcd's database has no checksums. A restore copied one member's data to all, and the others deleted theirs.

**Fix.** Each value has a checksum that also covers its key. A read that fails it goes to another member, and each member scrubs its values
and rejoins if one is corrupt. A restore verifies all values and otherwise takes another member's data. If there is none, it omits the
corrupt values, which the leader restores from the markers and the history. The first restore after an upgrade adds the checksums, in a copy.

**Cost.** 17 bytes per value, and two more `etcdctl` calls per restore. A value of an earlier release that is already corrupt at the upgrade is
detected only if it is no longer JSON.

**Tests.** `RestoreSkipsAMemberWithAFlippedBit`, `RunningMemberWithAFlippedBitIsReplaced`, `OnlyMemberKeepsItsIntactValues`,
`ValueChecksumTest`.
