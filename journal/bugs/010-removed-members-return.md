# Members that returned after a forced recovery led a second cluster

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two members lost their network, and the operator ran `cluster recover` and removed them. When the network returned they regained
their old quorum, and the two leaders removed each other's committed objects.

**Cause.** A voter looked for a newer etcd only while it had no quorum, and a node executed the requests of any leader.

**Fix.** Nodes refuse [a leader of an older lineage](003-two-leaders-after-empty-disk.md). Members survey all nodes also while they have a
quorum, and stop etcd if one knows a newer lineage or member set. A member set from a forced recovery outranks every earlier one.

**Cost.** What the excluded members committed among themselves is discarded.

**Tests.** `QuorumStopsForTheLineageOfAForcedRecovery`, `NodeRefusesOlderLeadersAfterARestart`.
