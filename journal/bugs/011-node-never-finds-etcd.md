# A node asked only the etcd members that it knew

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that was down while the members were replaced, or was added to a cluster that once had two nodes, never joined etcd.
`cluster recover` then failed, or restored the outdated member.

**Cause.** Member sets were only pulled, and only from the members of the node's own set. On an empty disk their version restarted at 0.

**Fix.** Each request for a member's state carries the caller's set. Members survey all nodes of the cluster file and all that have called
them, and so does any node that finds no quorum. A restore and a forced recovery adopt the newest set first, and the restore writes it to etcd.

**Cost.** None beyond [the survey](003-two-leaders-after-empty-disk.md).

**Tests.** `NodeFindsTheMembersThroughTheClusterFile`.
