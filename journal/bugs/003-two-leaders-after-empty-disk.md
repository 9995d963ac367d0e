# One empty disk gave a grown cluster two leaders

**Found by** independent model-run tests of the operator's tools and of storage.

**Symptom.** In a cluster that once had two nodes, the first node returned with an empty disk, started an etcd of its own and became a
second leader. Each leader removed the other's committed objects.

**Cause.** Without `members.json`, the node believed the cluster file, by which it was the only member, so it asked nobody. The nodes obeyed
any leader.

**Fix.** Before a restore, a node exchanges member sets with every node that it knows. A sole member waits for a second node that has been
part of the cluster, or for all nodes. Each restore starts a *lineage*, and each request of a leader carries its lineage and term. A node
refuses an older one, and stores the term before it serves a request that changes its disk.

**Attempts that failed.** The term was first stored only in the background, so that a full disk would not block a new leader, but a crash
could then forget a term that had been obeyed. The file is now one sector that is overwritten in place, and only changes wait for it.

**Cost.** The first node of two does not restart etcd without the second. One synchronous write per node and term, and a survey of all nodes
by each member every 2 s. Node data version 3, protocol version 4.

**Tests.** `EmptyFirstNodeOfAGrownClusterJoinsTheExistingStore`, `NodeRefusesOlderLeadersAfterARestart`, `TermFenceTest`.
