# An old disk of the only etcd member brought a removed node back

**Found by** an independent model-run test, as a lead, and reproduced by the test below.

**Symptom.** One of three nodes was removed, and the remaining member returned with an earlier disk. `cluster status` listed the removed node as `down`.

**Cause.** A removal is stored only in etcd. The markers restore runs, but no memberships.

**Fix.** If etcd has one member, a new leader removes the `removed_nodes` of its cluster file again. That file could predate a readmission, so this needs all its nodes to be active and to have been up
at the restore, and it spares a record that was written since.

**Cost.** A node that was admitted again but never ran beside both others needs another `undrain`, if the member restarts with the cluster file from before that.

**Tests.** `test_removed_node_stays_removed_after_the_only_member_returns_with_an_old_disk`.
