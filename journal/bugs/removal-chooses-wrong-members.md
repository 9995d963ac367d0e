# A removal dropped healthy etcd members, or waited for a dead successor

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one of four nodes drained, the removal of another left a single member. If the node that was to take over a member failed while it
joined, `cluster remove` never returned, although a spare node was up.

**Cause.** The leader chose members only from the nodes that accept work, and never revised an unfinished change.

**Fix.** It chooses from all nodes that are up and not being removed, the current members first, and chooses again while a change is unfinished.

**Cost.** A drained node can be given an etcd member if no other is up.

**Tests.** `test_draining_node_stays_a_member_when_another_is_removed`, `test_removal_replaces_a_successor_that_fails_before_it_votes`.
