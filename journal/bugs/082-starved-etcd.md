# Starved etcd members made `status` fail and changed the leader

**Found by** an independent model-run test of clients' histories.

**Symptom.** While each member ran for only 60 ms in every 1 to 2 s, `status` failed after 30 s and a new term began.

**Cause.** Each attempt ended after 1.6 s. That discarded the answer and closed the connection, so the next attempt also needed a TLS handshake, and
none ever finished.

**Fix.** A hedged attempt keeps running until its call ends. The timeout of a call is four times the recent answer time, from 5 to 15 s.

**Cost.** After a period of slow answers, a real loss of the quorum is noticed up to 10 s later. Members that need more than 5 s at once, or
cannot renew the leader's lease within its 7 s, still count as down.

**Tests.** `AnswerAfterTheHedgeDelayCounts`.
