# A leader that lost only large packets kept its term

**Found by** an independent model-run test of the cluster.

**Symptom.** Packets over 1,400 bytes were dropped between one of four nodes and its peers. If that node led, every `submit` failed with "not yet durable",
for all 195 s of two trials. One succeeded within a second of the repair. If the node was a follower, the run on it replayed, and finished after 33 s and 62 s in two trials.

**Cause.** The leader's writes of run records did not reach an etcd quorum. Its lease and its probes need only small packets, so it saw all nodes up.

**Fix.** The leader [offers its term](isolated-leader-keeps-term.md) in two more cases:

- A write stays unconfirmed for 6 s, during which etcd answers each renewal and read within 1.5 s. A slow or absent etcd therefore changes no leader.
- Its probes, now padded to 10 kB in both directions, get no answer. The first case alone is not enough: a submission that a follower forwards never
  reaches such a leader, which then has nothing to write. A node that takes over must pass the same probe, so the faulty one cannot win again.

| variant | time of `submit` after the fault |
|---|---|
| three rounds of probes with a timeout of 3 s | over 15 s; the offer came after 12 s |
| a timeout of 1.5 s | 10.8 to 14.3 s, 12 trials |
| two rounds, and the successor's two checks side by side | 7.0 to 10.8 s, 12 trials |

**Cost.** 20 kB per node every 2 s. Only the probes for isolation are padded, so the detection of other failures is unchanged.

**Tests.** `test_submission_succeeds_while_the_leader_loses_large_packets`, `LeaderWhoseRunWritesStayUnconfirmedIsReplacedOnce`.
