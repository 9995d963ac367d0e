# The halo: the deepest one won

## Problem

Without a halo, 256 processes on 8 machines need 2.2 s per simulated second, or 43 minutes for the reference. The lookahead between
machines is 2.16 ms, and each takes 4.5 ms of wall time, although a frame needs only 1.1 ms: a round waits for the slowest of 56
connections, through tunnels that compete with the workers for the cores.

## Design

A layer is an ordinary worker under the null-message protocol, so the protocol has no code for halos. Only placement differs. That made
one more option free: a *complete* halo, in which no machine depends on another within an epoch.

## Measurements

Wall seconds per simulated second on 8 machines, one short run each.

| depth | `reference`, 256 processes | `heavy`, 64 processes | replicas' share of `heavy`'s events |
|---|---|---|---|
| 0 | 2.16 | 5.3 to 6.5 | 0 |
| 3 ms | | 7.5 | 24% |
| 4 ms | | 7.7 | 41% |
| 5 ms | | 7.8 | 54% |
| 12 ms | 1.07 | | |
| complete | 0.19 | 7.0 | 88% |
| one machine alone | 0.053 | 4.3 to 5.5 | |

- **Layers disappointed.** My model predicted 0.16 for 12 ms. A promise crosses the layers one process at a time, and those share
  cores, so each layer adds about 0.6 ms of latency for its 1 ms of lookahead. At 12 ms the replicas were already 83% of all events,
  because gateways join the shells and keep the graph's diameter small.
- **The complete halo wins by five times,** because executing the whole reference costs a machine less than waiting for the others. It
  meets the targets for many machines, but it is redundancy and not parallel speed-up: 32 machines do 32 times the work.
- **Idle halo processes were not free.** Starting 23 per machine, in case layers were chosen, drove the load average of the fault
  tests to 400. Runs under 10 million events per simulated second now start none for layers.

## Heavy traffic misses its target

Eight machines should be three times as fast as one. They are slower. A machine sends about 4.7 million events per simulated second. While
it moved 72 MB/s, the tunnel's processes took a whole core, and the event loop had 11% of the machine's profile.

| tried | wall seconds per simulated second |
|---|---|
| layers | worse (above) |
| 40 processes, which leaves three cores to the network | 4.2, against 5.3 |
| 40-byte events, without the empty payload | 6.2, against 5.3 to 6.5; kept for its smaller frames |

Fewer bytes gained nothing, so the limit is the latency of a loaded tunnel rather than its bandwidth. The model's `sending` term fits
these runs, but I have not shown that it is the cause.

## Second round: the network's own limit

I had tuned without measuring the roofline. A program that only exchanges messages between all pairs of 8 machines needs, per round:

| bytes per pair | 64 | 16,000 | 54,000 |
|---|---|---|---|
| idle machines | 2.9 ms | 3.5 ms | 7.0 ms |
| six busy cores | 4.2 ms | 5.0 ms | 5.8 ms |

Without waiting, a machine moves 165 MB/s and spends a core on it. `heavy` needs 460 rounds per simulated second, so empty rounds alone take 1.3 s. One machine
takes about 3.2 s, and three times as fast would be 1.07 s. The plain protocol cannot meet the target on this network.

The first 3 s of `heavy`, start-up included, one run each:

| 8 machines | 64 processes | 48 | 40 | 32 |
|---|---|---|---|---|
| events of 64 bytes | 17.6 s | 14.7 s | | 12.7 s |
| **bit fields relative to each frame's least values, about 24 bytes** | 13.9 s | 12.1 s | 10.0 s | 11.7 s |
| and steps of a quarter of the lookahead | 13.6 s | 12.6 s | | 11.5 s |
| and sleeping instead of polling | 13.9 s | 12.8 s | | 12.5 s |
| the second row with the system's BBR; the three before it used Reno | | | 10.5 s | 9.0 s |

One machine took 10.9 and 12.5 s, and the complete halo 13.5 s. Halos of 3, 4 and 6 ms, with few enough owners to leave the layers their cores, took 13.0, 14.7 and 16.4 s
and executed 1.3, 1.7 and 2.4 times the events. Reno had looked 20% better in the test program, and was dropped. The default is now five processes on each 8-core machine.

A lookahead takes about 6.5 ms against the 4 to 5 of the test program. The relay thread is 45% busy, a third of that unpacking and dispatching. Even a perfect
6 ms halo would need about 1.2 s of computing, so only replicating far less (just the transmitters that lead inward) could reach the target. That was not built.

The refitted model then chose 5 ms on one cluster, and took 70 s for 15 s of `heavy` where the complete halo took 52 s. Layers have never won, so they are no longer a candidate
(commit 56174db has that model). That also removed 16 idle processes per machine.

## Layers deleted

On the new transport ([event-streams.md](event-streams.md)), with 8 machines and one run each:

| depth | `heavy`, 2 s | `terabit`, 0.5 s | `reference`, 2 s |
|---|---|---|---|
| 0 | 5.25 s | 5.20 s | 4.1 s |
| 3 ms | 5.23 s | 8.19 s | |
| 4 ms | 6.17 s | | |
| 6 ms | 8.05 s | | |
| 12 ms | | | 2.0 s |
| complete | 8.19 s | | 1.1 s |

Layers tied once and never won, so they are gone; commit 36b6931 has them. The complete halo is now called the replicated mode, and its feeders replicas.
