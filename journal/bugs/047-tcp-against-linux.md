# TCP missed the tolerance of its validation in two cases (one is open)

**Found by** the validation against Linux.

**Symptom.** CUBIC with random handovers was 14.7% above Linux. BBR with `least_loaded` and two-way traffic was 10.9% below.

The figures are Mbit/s per flow, as the mean and the standard deviation over runs of all six pairs. Linux 6.18 ran on an idle machine.

## CUBIC: the two sides had different receive windows

**Cause.** Traces of the window at every ACK agree until the first recovery. Linux's receive window has then grown to only about 970 segments, and blocks new data.
In about a third of the traced connections a second reduction follows at once, and handovers keep the window at that level. The scenario's window is unlimited.

| side | runs | goodput |
|---|---|---|
| Linux, default buffer | 8 | 29.03 ± 1.15 |
| Linux, 32 MiB from the start | 8 | 31.17 ± 0.49 |
| OrbitWarp | 20 seeds | 31.51 ± 1.50 |

**Fix.** The relay gives Linux the large buffer, and all 72 cases were measured again, once. The model is unchanged, and still has no growing buffer.
That one run gave 32.78 for this case, so the table and the test use the mean of the eight runs.

## BBR: open

Linux has 11.24 ± 0.04. The validation's seed gives 9.96, and 20 seeds give 10.51 ± 0.34. The reverse flow's ACKs cross a full queue, and about half are dropped on both sides.
In one trace that share varies from 0 to 99% per quarter second in the model, and far less in Linux. The model's flow retransmits twice as much, and can spend
tens of seconds in repeated timeouts. These differences from Linux 6.12's source were tried, and none was kept:

| experiment | goodput |
|---|---|
| pacing in bursts of the send quantum | 10.63 ± 0.13 |
| pacing credit after a late transmission | 10.65 ± 0.21 |
| both, and deferring until a quantum fits the window | 10.54 ± 0.21 |
| Linux's maximum filter of three samples | 10.56 ± 0.21 |
| an application-limited sample resets the policer's interval | 10.61 ± 0.22 |
| all of these | 10.49 ± 0.26 |
| Linux, with a relay that never sleeps | 11.17 ± 0.03 |
| a send jitter of 0.5 ms | 10.80 ± 0.19 |
| a send jitter of 1 ms | 11.01 ± 0.06 |

Only the jitter closes the gap. That suggests a phase effect between two links of equal rate, whose packets take 0.38 ms. What breaks that phase in Linux is unknown,
and a larger default would be a fitted constant. The shares of single flows and the counts of timeouts still differ too.

A second comparison with the source covered BBR, the rate samples, SACK processing and transmission. It found these further differences, and tried them:

| experiment | seeds | goodput |
|---|---|---|
| a DSACK above the cumulative ACK marks its segment as received | 20 | 10.63 ± 0.26 |
| the receiver repeats the SACK block of a duplicate | 6 | 10.59 |
| SACK blocks omit the segments of forgotten blocks | 6 | 10.26 |
| the timer of a compressed ACK has its slack of 0.1 ms | 4 | 10.67 |
| the first, with bursts, pacing credit, and Linux's details of the policer and of the probing phase | 20 | 10.60 ± 0.17 |
| all of these, and retransmissions in sequence order | 20 | 10.72 ± 0.23 |

All bring the validation's seed within the tolerance, but so do most other seeds. None closes more than a third of the mean's gap, and each would change
the packets of stored runs, so none was kept. A window of 2.5 MB, as from Linux's send buffer, had no effect. Without the policer detection, goodput falls by 10%.

**Tests.** `test_goodput_agrees_with_linux`. Its BBR case is expected to fail.
