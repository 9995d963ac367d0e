# A restore lease was renewed although the node with a run's external marker was gone

**Found by** a model's review of [the restore lease](restore-loses-confirmed-writes.md), and reproduced in the simulation.

**Symptom.** The only node without etcd that had a run's marker was removed, or returned with an empty disk. The leader went on renewing the lease,
so a restore after two further lost disks could have omitted the run without notice.

**Cause.** The leader remembered that an external marker existed, but not where.

**Fix.** It remembers the store versions of the nodes that have the marker. One counts only while it belongs to a node that is neither removed nor an etcd member, and a restart changes it.
Forgetting all markers at each change of the nodes was rejected, since every answer would then wait for the markers of the whole queue.

**Cost.** After a restart of such a node, one request for each resident run whose marker only that node had. Not timed.

**Tests.** `ExternalMarkerTest.IsStoredAgainIfItsNodeIsRemovedOrEmptied`.
