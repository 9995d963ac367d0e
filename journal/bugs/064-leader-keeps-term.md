# A leader whose disk hung, or that nobody could connect to, kept its term

**Found by** independent model-run tests of storage and of client histories. A later one found the hung follower.

**Symptom.** No run started anywhere, or every command failed, although two nodes were healthy. A follower whose writes hung kept its run `running` without commits.

**Cause.** The leader deleted every challenge as long as it reached etcd. Its scheduler wrote the runs' logs synchronously. The test write reported only errors, and no write that never ended.

**Fix.** A challenged leader asks all nodes to probe it, and resigns after three rounds in which most of them, and two at least, get no answer. It then stands back for 14 s.
A node whose test write takes 30 s answers that probe with an error, so it counts as down, and its runs replay although their processes answer. The logs go through a bounded queue.

Resigning whenever the leader's own node is down in its directory was rejected: that misses the firewall, and the thread that polls also logs, perhaps to the same disk.

**Cost.** A hung disk on which `statfs` still answers is noticed only after 30 s. Log lines beyond 10,000 unwritten ones are dropped.

**Tests.** `LeaderThatNobodyCanConnectToResigns`, `LeaderWhoseNodeReportsAFaultResigns`, `LeaderKeepsItsTermAcrossShortInterruptions`,
`RunLeavesANodeThatIsDownAlthoughItsProcessesAnswer`, `test_cluster_hung_disk.py`.
