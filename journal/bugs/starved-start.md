# Nodes with little CPU time had no leader for over a minute

**Found by** an independent model-run test of operations.

**Symptom.** Three new nodes shared a core with three busy loops. In four of five starts, `cluster status` still failed after 62 s. Release 0.3.0 needed about 10 s.

**Cause.** Before a first answer, a call to etcd was hedged after 150 ms, and every attempt kept running. Each opened a connection, which costs two TLS handshakes
through the proxy. A node opened over 350, and their handshakes took the CPU time that the answers needed.

**Fix.** Unless etcd has answered in the 5 s before a call, a hedge goes only to a member without a pending attempt. Six starts then took 14 to 23 s and 58 to 79 connections,
against 10 and 11 s for 0.3.0.

**Cost.** Such a call does not repeat a proposal that a change of etcd's leader has lost, if every member has a pending attempt. It can then fail at its timeout.

**Tests.** `AnswerAfterTheHedgeDelayCounts` counts the attempts.
