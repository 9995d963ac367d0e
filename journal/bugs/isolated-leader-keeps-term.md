# A leader that reached etcd but no other node kept its term

**Found by** an independent model-run check of clients' records.

**Symptom.** A firewall blocked the leader's connections to the other two nodes, but not those of etcd. `submit` failed for as long as that lasted.

**Cause.** The leader [resigned](064-leader-keeps-term.md) only if it could ask the others whether they reached it, and it deleted their challenges.

**Fix.** After three rounds of probes without any answer, the leader offers its term by a challenge of its own. A voter takes over if it reaches some other node.
The first answer withdraws the offer.

Resigning was rejected: if all nodes are overloaded or cut off from each other, the term would move without end, and no new leader could answer `status`.

**Cost.** The leader reads the nodes' records and probes each node every 2 s.

**Tests.** `LeaderThatReachesNoNodeIsReplacedOnce`, `LeaderKeepsItsTermWhileNoNodeReachesAnother`.
