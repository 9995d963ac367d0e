# One empty disk lost a run if three nodes had one etcd member

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A third node was added while the second was down. After a stop of all nodes, the first started with an empty disk beside the outdated second, and a finished run was unknown.

**Cause.** A sole member restored etcd once any other node answered, on the assumption that there is only one, which has every marker.

**Fix.** After a start it waits for every node of its cluster file, or for `cluster recover`. Waiting only with an empty disk was rejected, since an old disk cannot be recognized.

**Cost.** A cluster file that still lists a removed node makes a cluster of two nodes wait at its next start. The error names that node.

**Tests.** `RestartedSoleMemberWaitsForEveryNode`.
