# Which machines a run gets, and how many

**Problem.** On 32 shared machines with 8 cores, the default for `subscribers.toml` took 12 in the order of their names, among them three of the four noisiest. After the first epoch
it restarted on 18, which lost 198 s with the planner of that day and gained nothing. Sixteen machines took anything from 4.6 to 9.7 s per simulated second, and the [model](execution-model.md) knew no cause for that.

## A term for stalls

Fifteen profiles of the first 2 s of `subscribers`, on the first machines of the list. Times are wall seconds per simulated second, without the start-up. A machine's `q` is `stalled` plus `preempted` over its workers' time.
Runs marked * had the earlier TCP engine, for which both models multiply the cost of an event by 1.7. Both take a round trip of 1.65 ms.

| machines | median `q` | greatest `q` | measured | model | earlier model |
|---|---|---|---|---|---|
| 8 | 2.4% | 8% | 3.8 | 4.0 | 3.5 |
| 8 | 3.2% | 10% | 4.8 | 4.8 | 3.5 |
| 8 | 5.0% | 28% | 9.5 | 9.4 | 3.5 |
| 16 | 3.8% | 10% | 4.6 | 5.0 | 3.0 |
| 16 | 2.3% | 25% | 9.1 | 9.3 | 3.0 |
| 16 | 5.2% | 28% | 9.7 | 9.0 | 3.0 |
| 32 | 6.9% | 20% | 11.2 | 10.6 | 3.3 |
| 32 | 3.1% | 28% | 13.0 | 10.8 | 3.3 |
| 32 | 4.0% | 26% | 16.1 | 15.4 | 3.3 |
| 16* | 2.4% | 12% | 6.1 | 6.2 | 3.8 |
| 16* | 5.6% | 27% | 10.7 | 10.5 | 3.8 |
| 16* | 7.4% | 28% | 13.6 | 13.3 | 3.8 |
| 32* | 2.2% | 13% | 7.1 | 8.5 | 3.7 |
| 32* | 1.5% | 19% | 9.9 | 9.0 | 3.7 |
| 32* | 2.2% | 22% | 10.4 | 9.9 | 3.7 |

The forms that were tried, by least squares of the logarithm. `N` is a norm of `q / (1 - q)` over the machines.

| form | root mean square error |
|---|---|
| computing + latency, without stalls | 33% |
| (computing + latency) (1 + k N), with the sum as the norm | 14% |
| the same with the Euclidean norm | **7.3%** |
| the same with the 3-norm | 6.4% |
| computing + latency + k N, Euclidean | 9.0% |
| computing + latency (1 + k N), Euclidean | 10%, with a degenerate fit |
| Euclidean, with a latency that does not grow with the machine count | 10% |

The worst few machines decide, not the typical one. The Euclidean norm was kept, since the 3-norm's lead is too small for 15 runs to establish.

The data hardly separate the constants: 45 to 90 ns per event all fit within 10%. The best fit has 61 ns, but no machine computed an event in under 70 ns, so the model takes 75 ns, with k = 7 and an error of 8%.
The profiles lack the round trip that the scheduler saw, so 0.4 round trips per lookahead assumes 1.65 ms. With the typical `q` of 3%, these constants give the earlier fit to UDP traffic on 8 machines (120 ns and 0.6),
and they reduce its optimism on 32: 4.7 instead of 3.1 for `reference`, which took 5.2 to 7.0. The constant for one machine was only divided by the typical stall factor.

**Limits.** The fit uses the stalls during each run. A prediction has those of a probe before it, and the noise moves within minutes. No run had only quiet machines, so that case is an extrapolation.
One node that is stopped 90% of the time slows a run 11 times, and the model says 64, because its stalls hit all cores at once. That still ranks it last.

## Refitted with halos

On a cluster with AVX2, the model gave `subscribers` 7 machines, which took 6.3 s per simulated second with a halo. Without halos, 10 machines took 4.2, 16 took 3.4 to 5.1, 24 took 5.5 and 32 took 6.6.
The model's totals were close, but its parts were not: on 10 machines the mean owner alone computed for 2.1 s, and the model had 1.9 for the busiest. The constants are now 100 ns and 0.33 round trips, set by hand.
With `q` = 3% and 2 ms they give 4.8, 4.3, 4.3, 4.7 and 5.3 for those five counts. The last two runs included noisier machines.

[Halos](transmitter-halos.md) that divide the waiting by 1.65 multiply the computing by 1.35, which gives gains of 1.10 and 1.24 on 16 and 24 machines, where single runs measured 1.18 and 1.24. The lesser of the times with and without that halo has two minima,
so the count jumped up as the round trip grew. The model therefore interpolates between them. It now takes 15 typical machines.

A second cluster did not confirm the gain of halos: forced ones lost. There the model took 11 machines, for 3.66 s, where 16 without halos took 3.12 s in one run. So its halo term is unproven, and in effect only favors more machines.

On [a third cluster](subscribers-baseline.md#halos-divided-routers-and-checkpoints-within-an-epoch), 12 to 14 machines were no faster than 8 or 9. So the halo term is gone, and the constants are 90 ns and 0.4 round trips:
the earlier fit, scaled for six workers per machine instead of seven. The model again takes 8 or 9 quiet machines.

## Why the default resized

This is reconstructed from the code, since the log does not have the round trip.

- The count came from a greedy search that accepted each step that gained 5% over the last accepted one. That is erratic: round trips of 2.1, 2.0, 1.5 and 1.0 ms gave 12, 10, 12 and 18 machines.
- The round trip was the least of all polls, so it fell with time.
- Any predicted speedup above 1 paid for a restart that was taken to cost 2 s, and an unknown remaining time counted as infinite.

Now the count is the least within 5% of the best time. A resize needs a forecast, a predicted speedup of 1.25, and a saving of twice the measured start-up. The speedup is also bounded by the run's measured waiting for
machines, which more machines cannot shorten. The prediction adds idle nodes to the present ones. Comparing with the best set instead would move a run whenever the noise moves.

## Measuring a node

| option | verdict |
|---|---|
| spin on idle nodes all the time | rejected: an idle cluster must be cheap |
| the kernel's steal time | not tried: an idle core has none, and not every hypervisor reports it |
| only the profiles of earlier runs | kept, but a new cluster has none, and a node that is never chosen is never measured |
| probe before every start | rejected: a light run takes less than the probe |
| probe for 3% of the predicted time, from 0.5 to 3 s | chosen. On the 32 machines, a stand-alone probe of 3 s separated half of them, with some core stalled for 1 to 4% of the time, from seven with 36 to 79% |

The probe reports the mean share per core, because the profiles have that too. It runs only while no run waits, so it changes neither the order of the queue nor the counts of passes. A run whose last generation failed
without progress gets none, or a full disk would keep the cluster spinning. If most nodes answer late, the leader was probably paused, and the late answers count against nobody.

On a node with fewer than 8 cores no core is spare, so the probe also sees etcd and the daemon. They took 2 to 6 points more on emulated nodes of one core.

## With injected stalls

`bench/emulated-cluster` with four nodes of one core, 1 ms apart, on a busy machine: 30 s of `reference` with `--machines 2 --halo-ms 0`. Wall seconds from `submit`, with the probe of about 0.6 s, in three alternated rounds with equal digests.
Both programs had a cluster on those cores, so the three etcd members lost 8 to 29% in the probe even without injection.

| the node without etcd, which the earlier scheduler prefers | earlier | now |
|---|---|---|
| is quiet | 17.5, 16.8, 17.2 | 15.9, 16.9, 20.6 |
| has one stall injector, so is no worse than the others | 18.3, 17.6, 18.8 | 17.3, 19.8, 19.4 |
| has four, and loses 43 to 54% | 28.7, 27.5, 34.0 | 16.2, 20.0, 24.9 |
