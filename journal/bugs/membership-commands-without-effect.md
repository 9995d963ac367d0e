# `cluster recover`, `remove` and `add` succeeded without their effect

**Found by** a model's review of the operator's commands.

| symptom | cause | fix |
|---|---|---|
| `recover` exited with 0, and etcd stayed down | It only permitted a restore, which then waited for a member that answered but could not read its disk | It waits for the quorum. After five errors of a member, or a minute, it withdraws the permission and fails with the members' errors |
| A node that was removed before its first start was listed as down later | Only the cluster file changed, and a later leader had read the old one | The leader stores the removal also for a node that it does not know |
| After `add` of a removed name, the node did not join | etcd still listed it as removed | The cluster file keeps `removed_nodes`, and `add` of such a name admits the node again |

Excluding the failed member automatically was rejected: it may have the newest data, and the operator accepted only the loss of those that are down.
Asking the leader at every `add` was rejected, since that command must work without a quorum.

An independent model-run test then found that `add` gave a removed node that was still running another port. It now keeps its port.

**Cost.** `add` of a removed name needs a leader. A name that an earlier release removed is not in the file, and still needs `undrain`.

**Tests.** In `test_cluster_membership.py`: `test_recovery_fails_while_a_member_with_an_unreadable_disk_answers`,
`test_node_that_is_removed_before_its_start_stays_removed_under_an_old_file`, `test_added_name_of_a_removed_node_joins`.
