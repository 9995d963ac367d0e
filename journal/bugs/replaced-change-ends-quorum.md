# Removing a node that had failed to join etcd ended the quorum

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A third node with blocked etcd ports was added and removed again. The command failed, and the two healthy nodes had no quorum for over 30 s.

**Cause.** The removal replaced an unfinished change of the members. The second node had become a voter in that change, and stopped its etcd before Raft had removed it.

**Fix.** Such members leave Raft before the new member set is written. Letting them run until the change ends was rejected: a restore does not wait for them, so two of them could have kept a second quorum.

**Cost.** Replacing an unfinished change takes up to 1 s longer per member that does not answer.

**Tests.** `ReplacedChangeKeepsTheQuorumWithoutItsNewVoter`.
