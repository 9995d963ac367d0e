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
| and every short link cut | | **1.11, 1.15** |

The refinement moves whole groups, and only to neighbors, so a machine with a few heavy bundles stayed uneven. Leveling first balances the heavy vertices alone, and lets the light ones fill the gaps.

The busiest machine of `backbone` fell from 2.0 to 1.01 times the mean. The price is lookahead: its least delay between machines fell from 1.70 to 1.25 ms, because a server's machine has no room for all
satellites of its gateway, and contraction stops at the first link that it must cut. Continuing past those links raised the tenth percentile of the peers' delays from 1.36 to 1.57 ms, but the worst
imbalance from 1.15 to 1.22, so it was dropped.
