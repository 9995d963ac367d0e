# An old disk of the only etcd member brought a removed node back

**Found by** an independent model-run test, as a lead, and reproduced by the test below.

**Symptom.** One of three nodes was removed, and the remaining member returned with an earlier disk. `cluster status` listed the removed node as `down`.

**Cause.** A removal is stored only in etcd. The markers restore runs, but no memberships.

**Open: the fix was undone.** A new leader removed the `removed_nodes` of its cluster file again. An independent model-run test of that fix showed that it removed a readmitted node
that held output, without a drain, since the file can predate the readmission. That is worse than the bug.

**Test.** `test_removed_node_stays_removed_after_the_only_member_returns_with_an_old_disk` is expected to fail.
