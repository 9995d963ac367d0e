# Queue disciplines

**Problem.** Every queue was a drop-tail FIFO, so a study of bufferbloat, ECN or priorities needed a change of the source. The engine is fast because a packet's send time is fixed when it is offered, which
no other discipline allows. `subscribers` with `fq_codel` on its cells was to cost at most 1.5 times as much per event, although nearly every segment of a TCP burst is then stored.

## The design

A discipline stands before the unchanged transmitter, grant scheduler or rate trace, and passes it one packet whenever it is ready. The buffer of a scheduled link became the discipline `drop_tail`, so there is one store and one timer.

| choice | why |
|---|---|
| a packet that finds its link idle skips the discipline | Linux does the same. It keeps such packets on the batch path, and lets a queue's state be freed after each busy period |
| state only for the flow queues that are in a list | 1,024 flow queues would take 64 KiB for each cell. An idle queue has 16 bytes |
| ECN in the TCP header | the event's spare bit had gone to another use, and the header already crosses machines and checkpoints |
| control packets skip the discipline | routers prefer them too, and their snapshot record has no room for a wait |
| an uplink without frames loses its stored packets at a handover | the drop-tail queue does. Keeping them, as a scheduled uplink does, would have credited `fq_codel` with fewer handover losses |
| a secondary link in a direction with frames stays drop-tail | the grants of the other terminals keep its transmitter busy in advance, so it would never be ready |
| stored packets are routed again when their terminal changes its cell | merging two queues needs an order between them that neither has |

**The lag.** What a queue sends depends only on its own earlier arrivals, so it need not be simulated at that time. Each arrival first sends what has become due, and the timer is late by up to 2 ms, which is less than the link's delay.
One timer then serves several packets. That needs a receiver in the same worker, no possible failure, and no scheme that reads the queue. Drops are then found late, so the recorder stays one lag behind the clock, and a cut first ends all lags.
The reference simulator has no lag, and both agree record for record.

## Speed

CPU time per packet event, in ns, including the planning. *The quarter* is `subscribers` with that share of its terminals and flows, for 1.2 s on one core. The variants of a row ran together, and rotated over three cores of a busy
machine every 100 ms. Only figures of one row are comparable.

| change | before | after |
|---|---|---|
| a lag of 2 ms instead of none | 170 | 148 |
| a lag of 6 ms instead of 2 (not kept) | 148 | 149 |
| chunks of eight packets instead of a linked list (1.5 s, on fixed cores) | 121 | 114 |
| prefetching the backlogs of all arrivals and timers of a batch (not kept) | 129 | 128 |
| prefetching only those of the timers, and the next free slot | 129 | 126 |

At full size, for 8 s on an idle machine with 32 cores, three alternating runs took 113, 99 and 100 ns per event with `drop_tail`, and 122, 128 and 124 with `fq_codel`. The largest process had 1.6 GB in all six.
Without a discipline, Cachegrind counted 0.03% more instructions than before in the worker of `small`, and 0.3% more under `queue_aware`, which tests a flag whenever it reads a queue.

With a linked list, 15% of all time went to two loads: the next slot and the packet. The quarter keeps over a million packets stored, so they come from memory. **A wrong guess** was that prefetching for arrivals would hide the rest:
the three dependent passes stalled for as long as they saved. What remains is inherent in storing: a packet is written and read once more than under drop-tail, and cannot use the vector kernel until it leaves.

**The worst case** was a flood of flows. With 100,000 flows that offer nearly four times a link's rate for 2 s, most flow queues hold one packet, so dropping half of the longest frees only one, and each arrival searched all of them.
With `queue_flows = 65536` that run had not ended after 590 s. A heap of upper bounds, which exists only while the queue overflows, brought it to 7 times the CPU time of `drop_tail`, and the default of 1,024 from about 3 times to 2.1.
Ties then had to go to the least index instead of the order of the lists. A scheduled downlink, which shares the store and the prefetching, went from 82 to 76 ns on a hundredth of `subscribers`.

## Against ns-3

Linux could not serve, since the test machine's kernel has no CoDel. The first cases were on 20 Mbit/s with a round trip of 20 ms, and three of ten missed 10% in the median delay, all with four TCP flows. The link of 50 Mbit/s was added
after that result. It has windows of a size that a satellite path has, but also more propagation in its delay, so [the table](../docs/validation.md#queue-disciplines) keeps both.

| median delay in ms, on 20 Mbit/s | OrbitWarp | with ns-3's Newton step | ns-3 |
|---|---|---|---|
| `codel`, UDP | 30.1 | 28.7 | 27.9 |
| `codel`, 4 NewReno flows | 20.4 | 19.7 | 18.2 |
| `codel`, 4 CUBIC flows | 18.5 | 18.1 | 16.4 |
| `fq_codel`, 4 CUBIC flows | 16.2 | 16.2 | 14.0 |

The middle column is from a temporary change of the reference simulator. One Newton step from 1 gives 0.5 for the inverse root of 2, so the third drop comes after 50 ms instead of 71. The RFC's exact law was kept. The remaining gap with CUBIC
fits the missing Reno-friendly region that [tcp-ns3-comparison](tcp-ns3-comparison.md) found, but ns-3 was not changed to confirm it.

## Against Linux

ns-3 could not say which side was wrong, so Debian's kernel 6.12 ran the same 28 cases in QEMU, with `-icount`. That clock advances by one nanosecond per instruction and skips idle time, so a machine with a load of 100 gave usable results.
An `htb` class with a burst of 100 bytes is the link, and `netem` in a further namespace is its delay. OrbitWarp was not changed.

| median delay in ms, 4 flows on 20 Mbit/s | OrbitWarp | Linux | ns-3 |
|---|---|---|---|
| `codel`, NewReno | 20.4 | 20.0 | 18.2 |
| `codel`, CUBIC | 18.5 | 18.2 | 16.4 |
| `codel`, CUBIC with ECN | 18.6 | 18.2 | 16.4 |
| `fq_codel`, CUBIC | 16.2 | 16.4 | 14.0 |
| `fq_codel`, CUBIC with ECN | 16.1 | 16.4 | 14.0 |

So all five misses were ns-3's. One new miss appeared: UDP through `codel` on 50 Mbit/s had 50.9 ms against Linux's 40.6. **A wrong guess** was that the two Poisson streams differed. With equal send times, Linux had 41.4.
A model of the queue in Python then gave OrbitWarp's median within 0.02 ms for eight seeds with the exact square root, and 40.0 ms for that seed with Linux's Newton steps. For other seeds the steps raised it by up to 3%. The queue's sawtooth amplifies any change, and
OrbitWarp's own median ranges from 41.6 to 50.9 ms over the seeds. The UDP cases are therefore means of five seeds, a count that was chosen before Linux ran the other four: 46.5 against 46.2 ms.
