# Statistics that cannot flatter a variant

**Problem.** The engine was exact, but the summary and the verdicts misled. Each row is one run with one process.

| input | release 0.1.0 | now |
|---|---|---|
| one bulk TCP flow over a 10 Mbit/s uplink, with the sender of 0.1.0 | p50 delay 12 ms and 0.08% loss, because ACKs counted | 110.6 ms and 0.16% |
| 500 packets/s from 10 s to 13 s of 30 s | 0.47 Mbit/s | 4.69 Mbit/s, for the 1,466 packets that the seed draws |
| `small.toml` with lasers of 0.05 Mbit/s and 1 GB queues | 0.00% loss | also 71.03% of `peer` in flight |
| `small.toml` with `duration_s = 15.001` and lasers of 2 Mbit/s | peak utilization 480% | 42.8% |

The faults are of three kinds: a wrong population (ACKs, the epochs in which a load-aware scheme has no measurements), a
wrong denominator (idle time, a 1 ms epoch), and censoring (dropped or queued packets, unfinished transfers).

## Storing the measured part

Counts must keep covering the whole run, since packet conservation is checked on them. Only the last option was built.

| option | why not, or why |
|---|---|
| histograms and flow rows per epoch, with the warm-up applied by `compare` | the warm-up could be chosen afterwards, but the reference would store 182,000 flow rows for each of 80 epochs |
| reset the statistics at the end of the warm-up | merging would depend on the order, and stretches of epochs could not be added up |
| a second, measured copy of every row | doubles the flow rows of every run, also without a warm-up |
| store the part that is *not* measured beside each count | it is 0 without TCP and warm-up, and the sparse encoding stores no zeros. An object of format 1 is then a valid object of format 2 |

Each worker decides from the epoch's number alone, so all values remain sums, minima and maxima. The number of jitter terms
is not stored: a direction loses one term exactly if the first delivery of the run is a measured one.

## Peak utilization

A packet's bytes count in the epoch of its last bit, so one packet of 9,600 bits gave 480% of a 1 ms epoch. Capping alone
would report 100% for a network whose peak is 43%. The nominal epoch length would report 33% for a saturated link in a
run of 5 s. Leaving out the short epoch would hide traffic that occurs only in it. So a short epoch counts as at least
1 s long, and the cap removes the one packet that straddles a boundary.

## Qualified verdicts

Counting packets in flight as lost would give every run a loss of about its delay over its duration. They are a metric of
their own instead, and one table of rules says which metric is evidence of which bias. The earlier rule had two gaps. It
qualified only `better`, so choosing the other baseline gave a plain `worse`. And it required the evidence to be significant,
which a large but noisy loss with three seeds is not.

The first version was symmetric, and failed on the tutorial's study: 15 of its differences for all traffic were qualified. It
suggested that 1 point of loss explains a median delay that is a third higher, and that 0.05 points explain twenty times
the reordering. So `worse`, and the metrics that loss only scales, now need a difference of 5 points. The limits of 0.1, 1 and 5 points are
judgments, not measurements.

Going through the other metrics found the same kinds again:

| metric | bias | change |
|---|---|---|
| mean delay of `epochs.csv`, `series`, `flows.csv`, and the report's regions | ACKs | left out |
| loss by reason, reordering, peak utilization | fall when packets are dropped earlier, for another reason | qualified by loss |
| handovers | a terminal without a link has none | qualified by the time without service |
| time without service | ignores link set-up | `time_in_setup_s` is compared too |
| transfer time | a transfer without a size "finishes" at `stop_s` | left out |
| retransmissions | counted only in finished transfers, so a bulk flow had none | counted when sent |
| counts of variants with different durations | grow with the time | a warning |

Left as it is: goodput includes bytes that arrive after `stop_s`, so transfers that outlast a short interval can exceed the
link's rate. TCP's RTT has one sample per ACK, so fast flows weigh more, as they do in the delay.
