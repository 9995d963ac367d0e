# Where 32 workers lose their time

## Problem

On 32 idle cores, the reference ran slower with 32 workers than with 16, and system time was up to 40% of the CPU time. The suspects were first-touch page faults,
the creation of threads, and the hand-off. This entry has the measurements. **No change of the polling helped. The end of a run is shorter, and light runs leave cores spare.**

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

## Polling and steps

From here on: the same kind of machine, three alternating rounds, and wall seconds as median (range). All variants of a scenario wrote the same `epochs.csv`, which has the digests.

| option | `reference`, 150 s, 27 workers | `video`, 8 s, 32 workers |
|---|---|---|
| none: 2 steps per lookahead | 2.43 (2.39 to 2.46) | 2.25 (2.23 to 2.29) |
| 8 `pause` instructions per poll | 2.45 (2.41 to 2.47) | 2.30 (2.25 to 2.33) |
| 64 `pause` instructions per poll | 2.44 (2.32 to 2.60) | 2.26 (2.25 to 2.32) |
| 3 steps per lookahead | 2.52 (2.49 to 2.67) | 2.27 (2.27 to 2.29) |
| 4 steps per lookahead | 2.60 (2.59 to 2.63) | 2.29 (2.23 to 2.30) |

None gains anything, so none was adopted.

## The end of a run

Seconds from the last commit to the end of the summary, with 32 workers:

| | `mega`, 30 s, of 7 s in all | `subscribers`, 0.5 s, of 7 s in all |
|---|---|---|
| before | 1.35 (1.34 to 1.37) | 0.75 (0.75 to 0.79) |
| the summary is written while the machine process exits | 0.95 (0.93 to 1.00) | 0.64 (0.63 to 0.66) |
| also, `flows.csv` is formatted while the links are summarized, and allocated once | 0.76 (0.71 to 0.95) | 0.56 (0.53 to 0.66) |

Both were adopted. The last row is from a second, noisier machine, and its ranges overlap those above it. Decoding the catalog and writing `flows.csv` still run on one thread.
So does, at the start, grouping the flow endpoints, and the scenario is generated twice, by `run` and by the machine process: 0.4 s each on 4 cores.

## The default number of workers

Medians. A star marks the second machine.

| scenario | million events per simulated second | 12 or 14 workers | 16 | 20 or 22 | 24 | 27 or 28 | 32 |
|---|---|---|---|---|---|---|---|
| `polar`, 150 s | 2.1 | 2.36 | | 2.14 | | | |
| `reference`, 150 s | 2.7 | 2.72 | 2.45 | 2.56 | | 2.43, 2.61* | 3.31* |
| `storm`, 120 s | 3.4 | | | | 2.95* | 3.31* | 3.56* |
| `hotspot`, 90 s | 5.0 | | 2.62 | 2.47 | 2.63* | 2.74* | 2.97, 3.19* |
| `mega`, 30 s | 24 | | | | | 6.28* | 6.35* |

The first guess, a count that grows with the square root of the event rate, was wrong: it gives `polar` 14 workers, and the reference is as fast with 27 as with 16.
The loss comes when a light run takes nearly all cores, probably because the planner's threads then preempt workers, and each preemption stops the lockstep.
So on 32 or more cores, a run that could use fewer than twice as many workers as there are cores leaves a quarter of them spare. That takes 17% off `storm` and `hotspot`.
Smaller machines keep their default, and larger ones were not measured.

## Threads beside the workers

A timeline of `perf` samples on 32 idle Zen 3 cores showed the largest gap of `mega`. **While one other thread runs, 10 cores execute events instead of 20,** because it takes turns with a worker, and all follow that one.
Such a thread ran for about 0.9 s of each epoch's 1.4: the placement for 0.35 s, and the merge of the statistics for 0.55 s. That merge had 32 threads, but one mutex.

| part of 90 s of `mega`, before these steps | wall seconds | estimated limit on this machine |
|---|---|---|
| until the first event: the scenario twice, the estimate three times, links, routes and the first placement | 1.7 | about 0.7, with all of it parallel |
| six epochs in lockstep | 6.0 | 3.6, at the speed without another thread |
| their sources, packet ends and route searches, which fill all cores | 2.1 | 2.1 |
| the last merge, the summary and the exit | 1.6 | about 0.6 |
| in all | 11.4 | 7.0, which is the target of half the time |

| attempt | wall seconds | kept |
|---|---|---|
| a mutex for each of 16,384 classes of rows; the estimate of the packets in parallel, and no more of it than the machine process needs | 11.2 to 11.4 before, and 10.3 to 10.6 after, on two machines | yes |
| 28 workers instead of 32 | 10.5 against 11.4 before that step. After it, 12.0, 10.2, 10.3 and 10.1 against 12.1, 11.1, 10.3 and 10.6 | yes, for runs that could use fewer than eight workers per core |
| 28 workers, and the machine process confined to the other cores | 14.1 and 11.5, or 11.8 and 11.1 with pinned workers: the workers then wait for the route search | no |
| 30 pinned workers | 11.0 and 10.3, against 11.7 and 10.5 | no, [as before](engine-tuning.md#scheduling) |

The reference shows the same effect although it leaves 8 cores spare: this kernel often wakes a thread on a busy core. For 300 s of it, in two rounds on a noisy host:

| attempt | wall seconds |
|---|---|
| none: 24 workers | 4.75, 4.79 |
| the machine process confined to the 8 spare cores | 4.02, 4.44 |
| also the workers confined to the others; pinned instead | 4.08, 4.43; 4.16, 4.40 |
| that with 28 pinned workers; with 16 | 3.84, 4.28; 4.53, 5.02 |
| only the workers pinned | 4.28, 4.58 |

Confining gains 7 to 15% there and loses 12 to 17% on `mega`, and nothing tells the two apart before a run. It was not adopted. It would not reach 9 s either: with 24 workers, an event of the reference costs 66 to 72 ns,
because a step has about 100 of them, so its 3.2 billion events need 9 s without any waiting, planning or output.

`video` waits for 28 to 35% with or without a spare core and pinning. Its busiest worker has 1.16 to 1.24 times the mean events, and its timeline is flat: the rest is the variation between steps and between cores.
