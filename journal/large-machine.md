# Where 32 workers lose their time

## Problem

On 32 idle cores, the reference ran slower with 32 workers than with 16, and system time was up to 40% of the CPU time. The suspects were first-touch page faults,
the creation of threads, and the hand-off. This entry has the measurements. **None of the options was adopted, so the run times are unchanged.**

## Where the time goes

`orbitwarp profile` with `--processes 32` on an idle virtual machine with 32 AMD EPYC cores and AVX2, with the TCP engine of 0.5.0. Single runs, apart from the ranges.
The shares are of the workers' time. *Work* is computing, hand-off and output.

| scenario | wall time | until the first event | after the last | work | waiting | loading and planning | preempted and stalled | ns per event |
|---|---|---|---|---|---|---|---|---|
| `reference`, 300 s | 6.0 to 7.9 s | 0.3 s | 0.6 s | 33 to 39% | 55 to 62% | 3 to 4% | 2% | 86 to 93 |
| the same with 16 workers | 5.0 s | 0.2 s | 0.5 s | 68% | 27% | 5% | 0 | 62 |
| `video`, 12 s | 3.2 s | 0.2 s | 0.2 s | 63% | 30% | 7% | 0 | 100 |
| `heavy-tcp`, 3 s | 3.0 s | 0.3 s | 0.3 s | 65% | 25% | 10% | 0 | 94 |
| `subscribers`, 3 s | 20.4 s | 5.4 s | 2.2 s | 58% | 13% | 29% | 0 | 100 |
| `mega`, 60 s | 10.6 s | 1.7 s | 2.6 s | 40% | 38% | 20% | 3% | 70 |

- **The system time is waiting.** It is `sched_yield` in the polling loop. Spinning instead cut it from 38 to 71 s to 5 s on the reference, and from 18 s to 1 s on `video`, and the wall time stayed.
  Page faults and clearing pages are 1 to 3% of the samples of `subscribers` and of `mega`, and less on the others.
- **The reference is limited by its lookahead.** The time in its epochs, 5.2 s at best, is 35 µs per lookahead of 2 ms, of which a worker computes for 13 µs. From 16 to 32 workers the
  steps get so short that an event costs 40% more, and the waiting doubles.
- **`subscribers` is limited by computing.** Within its epoch, workers wait 18% of the time. It takes 4.3 s per simulated second, which scales to 85 minutes; without any waiting it would be 70.
  So an hour on this machine needs cheaper events, whatever the synchronization does.
- **`mega` spends 40% outside its epochs,** most of it in steps on one thread: after the last commit, the machine process exits, and the catalog is decoded and the summary written.

## Options

Wall seconds with 32 workers, in two rounds:

| option | `reference` | `video` | `subscribers` | `mega` |
|---|---|---|---|---|
| none | 7.9, 6.0 | 3.2, 3.2 | 20.4 | 10.6 |
| spin for 3 ms instead of yielding | 6.5, 6.2 | 3.3, 3.2 | | |
| huge pages for all of `malloc` | 6.4, 6.3 | 3.2, 3.1 | | |
| move each worker to its own core at the start of an epoch, and release it | 6.9, 6.4 | 3.3, 3.1 | | |
| pin the workers | 6.2, 4.9 | 3.2, 3.1 | 20.1 | 11.0 |
| pin and spin | 5.7, 5.4 | 3.2, 3.2 | | |
| 16 workers | 5.0, 5.0 | 3.8, 4.6 | | |

Only pinning may help, only the reference, and no more than using 16 workers does. Beside one busy process it [doubles the time](engine-tuning.md#scheduling), so it stays off.

Not measured: a `pause` instruction in the polling loop, which would leave more of a core to its sibling thread; other counts of steps per lookahead;
moving the event counter out of the cache line that neighbors poll; and a default of fewer workers for the reference, which gets 26.
