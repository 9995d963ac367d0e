# `cluster remove` waited for a successor that could not run etcd

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With etcd's port in use on the next node, the removal never returned, although a further node was up.

**Cause.** A new member was replaced only if its node was down.

**Fix.** A node that does not vote 30 s after its selection is the last choice for the rest of the leader's term.

**Cost.** None.

**Tests.** `test_removal_replaces_a_successor_that_fails_before_it_votes`.
