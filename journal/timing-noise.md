# Timing noise for periodic flows

**Problem.** A full queue frees one slot per service time, and the first packet after that takes it. Evenly spaced flows keep their phase to those departures.
Of two identical flows, one lost nothing and the other 99%. A seeded phase only chooses the loser.

The noise must leave the rate exact, and must not make a load of 99.99% overflow a queue. That rules out independent gaps, whose sum drifts like a random walk.
Its size cannot follow the bottleneck, which a source does not know, so it is a whole period.

A model in NumPy compared the bounded options: two flows of 15,000 packets with random phases, a queue of 10 packets, and 40 runs. The table has the standard deviation and the
greatest deviation of one flow's loss from the fair share, in percentage points, by the link's rate over that of one flow.

| option | 1 | 1/2 | 2/3 | 3/2 |
|---|---|---|---|---|
| uniform within each fixed period | 3.2, 7.0 | 1.5, 3.7 | 0.6, 2.2 | 0.9, 2.3 |
| even spacing, with a new phase every 4 packets | 1.3, 2.9 | 0.7, 2.3 | 0.4, 1.1 | 0.5, 1.4 |
| the same every 8 packets | 1.3, 3.2 | 0.8, 1.9 | 0.5, 1.3 | 0.6, 1.5 |
| a new phase every 16 packets, and noise of a quarter period | 1.9, 4.3 | 0.9, 2.3 | 0.6, 2.0 | 0.6, 1.7 |
| **uniform within slots that shift every 16 packets** | 0.4, 0.9 | 0.4, 1.2 | 0.3, 0.8 | 0.3, 0.9 |

The first guess was the first row. Its expected loss is equal, but a run can give 43% and 57%: a flow whose periods begin at the departures
wins more often. The last row is at the level of the sampling noise. Its price is that the number of packets can be off by one.

**A second cause.** The packets that a set-up held were all scheduled for one nanosecond, and so ran in the order of their flow ids. The last table took all the
loss of a handover. A node now keeps them in a list, and one timer releases them in their order of arrival. Spreading them over consecutive nanoseconds was rejected,
because new packets would overtake them. The sorting had also repaired reordering: CUBIC with per-packet multipath now gets 4.8% less in the validation.

**A third cause.** Packets of different flows that reach a node in the same nanosecond ran in the order of their ids. Two flows of 64-byte packets lost 34.3 and 35.4% at 15 million
packets per second each, 29.8 and 39.8% at 150 million, and 22.5 and 65.7% at 700 million. The gap in loss is about half of the link's packets per nanosecond, so 0.05 points at a million per second.

| option | outcome |
|---|---|
| a seeded order in every scenario | changes every digest, also where ties move no expected value |
| XOR the flow ids with a mask per nanosecond | not built: of three flows, one is first half of the time |
| a seeded order only at a full queue | not built: the batch path would have to know the queue before it sorts |
| **a hash of seed, time and flow, once a site has a million datagrams per second** | chosen. In a repeated run at 700 million, 23.7 and 63.8% became 43.8 and 43.8% |

The order starts at a time that depends only on the flows that have started, so a branch that adds dense traffic shares its past with its parent. Of the bundled scenarios, only `terabit` reaches the rate.
TCP and the sum over many sites are not counted, since `subscribers` would then change. `shuffle_ties` covers those.
Two tables of five CUBIC flows on 100 Gbit/s showed no bias with either order: without shuffling, the first had 42 ± 4 Gbit/s and the second 45 ± 4, over 24 seeds.

**Stored runs.** A run of an earlier model continues with `timing_noise = false`. Refusing it, as for earlier changes of a default, would have stopped the
recomputation of nearly every stored run, since most have a ping.
