# An old record in etcd overrode the history

**Found by** an independent model-run test of storage and operations.

**Symptom.** After the first of two nodes returned with an old disk, finished runs restarted, their output was collected as garbage,
deleted runs returned, and `status` failed.

**Cause.** Recovery compared etcd only with markers, and archiving removes those. Nodes carried out every removal.

**Fix.** Recovery merges etcd, all markers and the history of every node that is up into one record per run, which keeps any end state.
A removal names the version of its record, and a node with a newer one refuses it. Garbage collection also stops if any node has a newer record.
A node no longer acknowledges a batch number that it already has unless it holds the records. `delete` needs two nodes up, since
one disk could forget it.

Not solved: if a majority of the nodes return with old disks and archive runs while the others are down, the two histories are not merged.

**Cost.** One more round trip when a leader starts or a node changes. No deletion while one node of two is down.

**Tests.** `HistoryOverridesTheOldDiskOfTheOnlyEtcdMember`, `FirstOfTwoNodesReportsAndCancelsButDoesNotDelete`, `node_refusal_test.cpp`.
