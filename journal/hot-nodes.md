# Hot nodes

## Problem

A router ran in one worker. On 32 machines with 7 workers each, the busiest worker of `subscribers.toml` had 2.5 times the mean load, and that of `backbone.toml` 13 times.
Halos also needed to copy single transmitters instead of routers.

The predicted loads of the first epoch, with the live event, in shares of one of 224 workers:

| router | whole | heaviest port | TCP senders behind that port | its link |
|---|---|---|---|---|
| busiest gateway of `subscribers` | 2.5 | 0.15 | 0.41 | 2.1 ms |
| busiest satellite of `subscribers` | 0.5 | 0.15 | | 2.1 ms |
| busiest server of `backbone` | 12.3 | 0.91 | 3.64 | **1 µs** |
| the gateway beside that server | 1.4 | 0.45 | | 1 µs |

I had expected the endpoints' zero delay to be the hard part. It was the link of 1 µs: each server stands in the city of a gateway, which takes a third of its traffic.

## The unit of an endpoint

| option | result |
|---|---|
| groups by a hash of the flow | not built. Every group feeds every port with no delay, so a halo of one port needs all senders of the site |
| **with the port of its first hop** | no edge without a delay, and a halo copies only the senders that use its port. It is enough for `subscribers` |
| **and hashed groups within a heavy port** | each has exactly one edge without a delay, to that port. `backbone` needs them |

The first hop is known only if the routes last the whole epoch. Otherwise a site keeps its ports together, and only the groups leave.

A segment without send jitter is routed inside the event that causes it, not in the order of its own key. That also happens with jitter, in the last 3 ns of an epoch.
Sending it as an ordinary event would be wrong when two packets of a flow meet in one nanosecond, which random tests hardly ever produce. It therefore carries the key of its cause.

A worker builds all transmitters of a router of which it runs any unit, and the others stay idle. That left the hop kernel unchanged. Packets at an epoch boundary go to all workers of a
divided router, each of which keeps its own, because the sender would otherwise need the next epoch's routes. Endpoints are too many for that, so each has a record of its own.

## Short links

Contracting the short link leaves 5.9 shares in one worker. But the edges between units form no cycle: gateway's port, senders, server's port, gateway's uplinks. So workers can follow each other
in that order, and only the cycle through the satellites needs lookahead. The bound without routes has one cycle, from the server's port back to the gateway's port. A site that does not relay never gets
its own packets back, so that edge is left out.

**A failure:** a gateway's heavy port got endpoint groups, although it had no endpoints. The empty groups closed that cycle again, and 4.9 shares stayed together.

A hop whose packet arrives in the same calendar bucket leaves the fast path, and by a profile costs about three ordinary hops. The first packing put a short link's transmitter with some of
its receivers, so its worker took 1.5 times the mean although the predicted loads were even. Cutting every short link of a split router fixed that, and lowered the total work too.

One server with 20,000 senders beside one of 6 gateways, 6 s on 4 workers, one run each on a busy machine, with equal digests:

| | wall time | computing per epoch | busiest worker's time over the mean |
|---|---|---|---|
| whole routers, with an earlier and slightly slower event loop | 12.7 s | 3.4 s | |
| split | 9.6 s | 3.6 s | 1.45 to 1.73 |
| **and every short link cut** | **5.6 s** | 2.8 s | 1.05 to 1.16 |

In a profile of the second row, with most hops crossing between workers, looking ahead took 1.4% of the time, and exporting and importing 5.4%.

## Placement

Units are packed into bundles, which the partitioner treats as routers. The busiest worker's predicted load over the mean on 32 machines with 7 workers, from `bench_placement` with the live event from 30 s on,
as the mean and the worst of 6 or 8 epochs:

| step | `subscribers` | `backbone` |
|---|---|---|
| whole routers | 2.47, 2.65 | 13.0, 15.3 |
| bundles | 1.16, 1.24 | 1.44, 1.59 |
| and leveling by single vertices | 1.06, 1.13 | 1.14, 1.20 |
| and ordered bundles of 0.98 instead of 0.9, whose gaps no satellite fitted | | 1.13, 1.20 |
| and every short link cut | | 1.11, 1.15 |

The refinement moves whole groups, and only to neighbors, so a machine with a few heavy bundles stayed uneven. Leveling first balances the heavy vertices alone, and lets the light ones fill the gaps.

Those few epochs flattered it. Over all 80 epochs of the unchanged scenarios:

| step | `subscribers` | `backbone` |
|---|---|---|
| as above | 1.06, 1.20 | 1.17, 1.36 |
| and leveling between machines that share a router, and 2.5 more hops for each over an uncut short link | | 1.14, 1.39 |
| and later passes that cannot undo heavy moves, ordered bundles that may move, and grow to 1.5 rather than leave a short link uncut | **1.04, 1.12** | **1.12, 1.19** |

The heaviest transmitter of `backbone` alone has up to 1.12. Bundles of 0.2 or 0.3 of a machine, instead of 0.5, gained nothing.

The busiest machine of `backbone` fell from 2.0 to 1.01 times the mean. The price is lookahead: its least delay between machines fell from 1.70 to 1.25 ms, because a server's machine has no room for all
satellites of its gateway, and contraction stops at the first link that it must cut. Continuing past those links raised the tenth percentile of the peers' delays from 1.36 to 1.57 ms, but the worst
imbalance from 1.15 to 1.22, so it was dropped.

## A failure: counting the crossings of hot ports

The tables above omit [the work of crossings](many-workers.md#crossings-in-the-placement). With it, the busiest of 224 workers of `backbone` had 1.93 times the mean over 30 epochs, and 2.54 in the worst. It held a gateway's ports, whose own load was
0.65 and whose packets all crossed. Such crossings move with their port, but only reduced the target size of a part, by at most 20%. Predictions as the mean and the worst of six epochs:

| attempt | 32 x 7 | 16 x 6 | 1 x 32 |
|---|---|---|---|
| before | 1.83, 2.16 | 1.25, 1.26 | 1.07, 1.08 |
| leveling that charges each vertex its crossings, alone | 1.83, 2.16 | | |
| bundles that count the crossings between machines, alone | 1.58, 1.73 | | |
| and those of a divided router's links between workers | 1.47, 1.59 | 1.25, 1.31 | 1.07, 1.09 |
| and that leveling | 1.24, 1.28 | | |
| in three rounds | 1.21, 1.23 | 1.11, 1.12 | 1.03, 1.03 |

The same leveling between machines gained nothing. `subscribers` did not change in those epochs. With two servers, one of which has 11.6% of the load, the busiest of 84 workers fell from 3.0 to 1.63 times the mean, which is one transmitter.

To check the model, a fifth of `backbone` with five servers ran on 96 workers that shared four cores, once each and with one digest.

| | the six greatest CPU times over the mean |
|---|---|
| before | 1.44, 1.43, 1.38, 1.34, 1.33, 1.32 |
| the last row above | 1.63, 1.28, 1.24, 1.18, 1.17, 1.16 |
| and a fifth more load for groups of TCP senders, whose packets cross too (54183d56) | 1.93, 1.35, 1.22, 1.19, 1.19, 1.16 |

**All but the busiest improved, and the busiest sets the pace, so it was reverted.** In the second row, that worker held two of a server's ports, and was predicted at 1.02. In a profile of the third, it spent 11% in the route table, and about 28% in looking ahead, exporting and importing.
So a hop between divided routers costs far more than the model's, and a better balance needs those costs fitted first, on workers with cores of their own.

**The aim of 1.2 on 224 workers is missed for `backbone`.** Even that commit predicts 1.32 over the 80 epochs, and 1.21 to 1.61 by epoch. The heaviest transmitter has up to 1.12 times the mean load before its crossings, and the machines of the servers have about 1.14 times
the mean work, since the partition between machines does not count the crossings within one. For `subscribers`, [the prediction](machine-speeds.md#the-live-event) is 1.08, and exceeds 1.2 in one epoch of the live event.

## On 32 cores

Wall times of commit 08a55c87, against the same without splits and without the speeds of the next section. Three alternated runs with equal digests and `handover.steady_start = false`.
The host took much CPU time during the first pair, and some during the others.

| scenario | without | with | busiest worker's time over the mean |
|---|---|---|---|
| `backbone`, 4 s | 59.7, 42.5, 41.5 s | **30.3, 28.3, 31.7 s** | 1.70 to 1.76, and 1.15 to 1.27 |
| `subscribers`, 6 s | 78.0, 35.6, 35.8 s | 47.3, 35.0, 38.3 s | 1.05 to 1.25, and 1.08 to 1.31 |
| `heavy-tcp`, 15 s | 51.5, 16.7, 18.1 s | 46.9, 18.8, 22.4 s | 1.07 to 1.10, and 1.34 to 1.72 |
| `video`, 90 s | 86.7, 30.7, 37.9 s | 47.4, 31.3, 50.7 s | 1.09 to 1.22, and 1.11 to 1.25 |

Only `backbone` has a router to split among 32 workers.

## A failure: measured speeds of workers

Each worker's share followed its predicted load over its measured time, to cover both a slow core and an error of the prediction. As the table shows, that gained nowhere, and harmed `heavy-tcp`.
The likely causes: measured TCP rates correct the same errors, so they were corrected twice, and workers are not pinned, so a slow core says little about the next seconds. Commit 08a55c87 has it.

There is also little to correct. With the costs of endpoints set to 0, I compared the predicted and the executed hops of 64 workers in 3 s of `subscribers`. In the first 0.24 s, while connections start,
their ratio ranged from 0.68 to 1.49 of its mean. In each later interval it deviated by 2.4 to 3.0%, and was at most 1.07. The `load_imbalance` of 1.29 on 16 real machines is no error: it counts only hops, and a worker
with many TCP senders gets fewer on purpose. In such a run an event took 75 to 108 ns by machine, which is a large part of the `time_imbalance` of 1.37.
