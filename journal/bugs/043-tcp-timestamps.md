# TCP misread long round trips, and rtt_ns omitted samples

**Found by** an independent model-run test of the network model. The first part was on record in [tcp-like-linux.md](../tcp-like-linux.md).

**Symptom.** An RTT of 80 s was read as 14.5 s. `rtt_ns` had no sample for a retransmitted segment, although the sender took one.

**Cause.** The echoed timestamp has 16 bits of milliseconds. The result of an ACK was copied before the timestamp filled it.

**Fix.** The sender completes the echo from the time at which the ACK was created, so the return path does not matter. If the echo is 65.5 s old even then,
the ACK carries the high bits in place of its third SACK block. The header has no free bits, and the event has no room for a longer one. The result is copied after the update.

Matching the echo against the sender's own send times was rejected: two of them can be exactly 65,536 ms apart, after an outage as well as on a long path.

**Cost.** Such an ACK has two SACK blocks instead of three. Packets change only with an RTT above 65.5 s, but `rtt_ns` changes with any retransmission, so a stored run with TCP [continues with its own statistics](unaffected-runs-refused.md), and is not compared with new ones.

**Tests.** `timestamp_echo_test.cpp`.
