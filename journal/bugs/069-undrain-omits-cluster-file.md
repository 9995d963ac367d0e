# A cluster did not restart after `remove` and `undrain`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The readmitted node was an etcd member again, but not in the cluster file. It could not restart, and the others waited for it.

**Cause.** `remove` deleted its entry, and `undrain` did not restore it.

**Fix.** `undrain` asks the leader for the node's address, and writes the entry before it readmits the node. Three related mistakes are fixed too.
`remove` accepts a node that never started. On a local cluster, `add` skips the ports of a removed node that still runs. The leader records the new
address of a member.

**Cost.** `cluster add` after `undrain` now fails, since the file has the node.

**Tests.** `test_cluster_restarts_after_a_removed_node_is_undrained`,
`test_node_is_added_beside_a_removed_one_and_can_be_removed_before_its_start`, `test_member_that_returns_with_a_new_address_replaces_its_old_one`.
