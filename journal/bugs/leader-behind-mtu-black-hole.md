# A leader that loses only large packets keeps its term

**Found by** an independent model-run test of the cluster.

**Symptom.** Packets over 1,400 bytes were dropped between one of four nodes and its peers. If that node led, every `submit` failed with "not yet durable",
for all 195 s of two trials. One succeeded within a second of the repair. If the node was a follower, the run on it replayed, and finished after 33 s and 62 s in two trials.

**Cause.** The leader's writes of run records do not reach an etcd quorum. Its lease and its probes need only small packets, so it sees all nodes up.

**Open.** No fix was tried. Resigning after unconfirmed writes would also change leaders when etcd is merely slow, and the same node could win again.
Probes of full size would change the protocol and the detection of every failure.

**Test.** `test_submission_succeeds_while_the_leader_loses_large_packets` is expected to fail. It passes if no packet or every packet is dropped.
