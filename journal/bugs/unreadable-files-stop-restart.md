# One unreadable file kept a cluster from restarting

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An unreadable marker ended its node at every start. With an unreadable etcd log on one of three nodes, no quorum formed.

**Cause.** Both readers handled corrupt content, but not an error of the system call.

**Fix.** Such a marker is ignored, like a corrupt one. Such a log counts as a failed export: the two other members replace it, and with two unreadable logs
the restore waits. Treating it as a short log was rejected, since wrong permissions on two nodes would then lose writes.

A `history.db` that cannot be opened needed [a further fix](unopenable-history.md).

**Cost.** None.

**Tests.** `test_node_starts_with_an_unreadable_marker`, `OneUnreadableLogIsReplaced`, `TwoUnreadableLogsAreKeptUntilOneIsReadable`.
`TwoMembersRestartBesideAnInaccessibleDirectory` covers a second read that the first fix had missed.
