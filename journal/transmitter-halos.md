# Halos of transmitters

## Problem

On shared machines, the workers of `subscribers.toml` computed for 42% of their time and waited for other machines for 38%. A probe without events was 1.4 to 1.7 times as fast with 4 ms of lookahead
instead of 2. The [first halos](halo.md) had lost because they copied whole routers, and because their layers waited for cores. These copy single [execution units](../docs/synchronization.md#halos).

**Result.** They are exact, and in emulation gain where latency limits a light run. For `subscribers` on real machines they gain nothing reliably, and a forced halo is 1.25 to 1.3 times slower on 16 quiet ones.
They add more computing than their events suggest. The target of 1.4 times is missed, and the default uses a halo only while it measures faster.

## One layer does not give 4 ms

The design counted 6 to 9% more work for 4 ms, from the true distance of each transmitter. But a process has one clock, so its lookahead is that of its shortest input. With one layer, every input must be 2 ms long, and the halo
follows each chain of shorter links to its end. Predicted work of the copies over that of the owners, mean and worst machine, for `subscribers` on 16 machines:

| depth | true distances | one layer | two layers | one layer, whole gateways | one layer, whole routers |
|---|---|---|---|---|---|
| 3.5 ms | | 0.07, 0.13 | | | |
| 4 ms | 0.06, 0.13 | 0.22, 0.52 | **0.11, 0.21** | 0.39, 0.82 | 0.81, 1.43 |
| 4.3 ms | | 1.52, 2.53 | | | |
| 5 ms | | 8.3, 8.3 | 0.32, 0.73 | | |
| 6 ms | 0.39, 0.80 | | 0.97, 1.69 | | |

So layers are at most 1 ms apart, which is below nearly all links, and 4 ms takes two. Executing each unit at its own offset in one process would need no layers, but that process would leave timestamp order.

## Each machine has its own depth

`bench_halos SCENARIO 3 MACHINES 4,auto`. The work is the mean and the most of a machine, with its own.

| scenario, machines | lookahead without halos | work at 4 ms | with a depth for each machine |
|---|---|---|---|
| `subscribers`, 16 | 2.08 ms | 1.11, 1.26 | 1.13, 1.17 at 4.2 ms |
| `subscribers`, 32 | 2.07 ms | 1.17, 1.40 | 1.18, 1.23 at 4.0 ms |
| `backbone`, 16 | 1.82 ms | 1.34, 2.00 | 1.08, 1.16 at 3.0 ms |
| `backbone`, 32 | 1.23 ms | 2.10, 4.09 | 1.16, 1.98 at 2.0 ms; 1.58 without halos |
| `polar`, 32 | 1.15 ms | 1.65, 3.04 | |

In the last column, the lookahead is halfway between the least and the mean. These gained nothing:

- **Weighting the cut** by the cost of a halo, 5 to 15 times for short gateway links: 1.12 to 1.13 against 1.12 on 16 machines.
- **Smaller groups,** 0.3 of a machine instead of 0.8: 1.24 against 1.19 on 32.
- **Cutting polar links** between machines, now that a halo can cover them. On 125 machines the most owned load of `polar` fell from 2.72 to 1.05 times the mean, and the lookahead from 1.10 to 0.61 ms. A halo that restores 1.1 ms
  copies most of the group again, which gives 2.28. At 2 ms it is 2.85 against 3.11. The groups stay, and a halo raises the lookahead beyond them: to 2 ms for 13% more work on 64 machines.

With divided routers and the present partitioner, on 32 machines, as the lookahead and the mean and greatest work:

| scenario | no halo | 2 ms | 4 ms |
|---|---|---|---|
| `polar` | 1.17 ms | 2.01 ms for 1.06, 1.28 | 4.00 ms for 1.65, 3.04 |
| `backbone` | 1.29 ms, with at most 1.52 | 2.01 ms for 1.34, 2.08 | 4.01 ms for 2.03, 3.64 |

So a halo lifts the lookahead beyond the short links of both, but for `backbone` it costs more than it could save, and the default takes none.

## Cores

`bench/emulated-cluster` with four nodes of 8 cores, and 3 s of a part of `subscribers`. Wall seconds per simulated second, two runs each.

| load, round trip, noisy nodes | no halo, 7 owners | 6 owners | 5 owners | 4 ms, 6 owners | 4 ms, 5 owners |
|---|---|---|---|---|---|
| a quarter, 3 ms, 0 | 2.08, 1.53 | **1.62, 1.60** | 1.80, 1.84 | 1.90, 1.92 | 2.01, 2.13 |
| a quarter, 2 ms, 1 | 2.18, 2.07 | **1.97, 1.85** | 1.85, 1.99 | 2.23, 2.22 | 2.12, 2.27 |
| a sixteenth, 2 ms, 0 | 1.05, 0.96 | 1.01, 0.92 | | **0.97, 0.65** | |

- **The network needs more than one core,** with or without a halo. The relay and the tunnel preempted the seventh owner. A run now leaves them 1.5 cores in 8.
- **Replicas sleep, and are not pinned.** I first pinned them to the cores without owners, where they polled. In single runs of the first row that took 2.06, against 1.90 without pinning and 1.72 with sleeping.

## Real machines

Machines with 8 cores and AVX2, on which an event took 97 to 119 ns. Under load a round trip took 2.5 ms in the median and 20 to 30 ms at the 99th percentile. Identical runs took 3.2 to 7.3 s per simulated second, so single runs prove little.
All of these predate the next section. The automatic halos had about 4 ms, and 21% more events on 16 and 24 machines.

| machines, simulated time | no halo | automatic halos | 4 ms |
|---|---|---|---|
| 16, 1.5 to 3 s | 3.4, 4.2, 4.6, 4.0, 5.1 | 4.3, 6.8, 5.2, 4.2, 5.3 | 4.7, 4.9, 4.4, 4.4 |
| 32, the same | 6.6 | 9.8 | 7.6 |
| 7, 8 s | | 6.31 | |
| 10, 8 s | 4.19 | | |
| 16, 8 s | 4.93 | 4.19 | |
| 24, 8 s | 5.53 | 4.47 | |

A trace of the critical path on 16 machines shows why. The halo cut the network's part from 1.43 to 0.83 s per simulated second, and that of wake-ups from 0.79 to 0.44. But the owners' steps grew from 1.02 to 1.41, and the replicas' added 1.31, mostly on
one or two machines. The busiest owner and the busiest replica set the rate. Bounding a replica's step to 0.4 ms, to pipeline the layers, changed nothing: 5.1, 4.3, 4.0 against 5.4, 4.1, 4.1. Neither did spinning or pinning.

## What I had underestimated

- **Owners pay for a halo too:** 136 ns per event instead of 108. Each packet that enters a border router must look one hop ahead, although most stay local. In a profile, `export_arrivals` took 11% instead of 2%, mostly in cache misses on a table with 16 bytes per sender and unit.
  Equal rows now share their entries, a mask of route codes spares local packets the lookup, and the vector kernel schedules them. In one local run each, the owners' computing was 8% above that without a halo instead of 15%.
- **A copy's event costs about 2.2 of an owner's,** not 1.3. Nearly all its packets are decoded or handed off, and its cache is cold. A heavy layer was also divided by the loads of whole routers, and now by those of its units.
- **The model was too sure.** It chose halos that were up to 60% slower, and for a quarter of `subscribers` the replicated mode, which was 2.3 times slower because it ignored the work of TCP endpoints. A run now starts without halos unless the predicted gain is large,
  tries a level between two checkpoints, and keeps it only while it measures faster.

## After those changes

A second cluster, with AVX-512 and 79 to 84 ns per event. 14 of its 32 machines were noisy.

| machines, simulated time | no halo | forced halo |
|---|---|---|
| 16, 12 s | 3.12 | 4.14 at 4 ms; the busiest owner had 1.47 times the mean load |
| 16, 6 s, alternated | 4.64, 4.63 | 6.00, 5.97 at 3.5 ms |
| 20, 6 s, alternated | 4.38, 10.27 | 5.44, 5.02 at 4 ms |

The halo won only against a very noisy machine. The default took 11 machines, kept no halo, and needed 3.66 s.

On [a third cluster](subscribers-baseline.md#halos-divided-routers-and-checkpoints-within-an-epoch), the default kept a halo that was slower. So the model that chooses the machine count no longer expects a gain from halos,
and a trial needs a predicted speedup of about 1.5 instead of 1.1.

## What stands in the way

On 8 cores, 4 ms cost one owner in six and at least 8% more per event, so 1.3 times the computing. The network's part of the critical path falls by 40%, not 50%, and the replicas add their steps to it. A halo does not help against
the stalls of a machine's own cores either. Cheaper copies, or machines with more cores, would move the point at which it pays. A trial costs a slow stage of about 10 s and two placements, which matters in a run of under a minute.

## Exactness

996 random scenarios of at most 2.5 simulated seconds ran on two or three nodes, with random depths and layouts and a crash, against the reference simulator. None gave a wrong record. Two stopped, and agree since
[a fix of the promises](bugs/halo-misses-horizon.md), after which the last 257 ran. One exceeded the timeout of 120 s on overloaded cores, with windows over a link of 1 microsecond, and agreed after 198 s.

1,000 more ran in the same way with new seeds from 7,100,000 on, half of them with a partial halo by construction, on builds with and without [the averaged speeds](machine-speeds.md). All agree. Three of 378 to 660 simulated seconds exceeded the timeout on overloaded cores, and agreed when repeated with a longer one.
