# Why eight workers wait a quarter of the time

## Problem

The lookahead of 2 ms is 60 microseconds of a worker's time. Anything that holds one worker for longer holds all eight. A faster event loop made that
worse: with the batches of [source-routes.md](source-routes.md), one core was 1.5 times as fast and eight were slower than before.

## Options

The first 240 s of the reference. Each figure is the mean of one run on each of eight machines.

| design | wall time | waiting |
|---|---|---|
| the previous engine (six machines) | 13.7 s | 28% |
| batches (six machines) | 15.0 s | 47% |
| **a waiting worker creates packets ahead, and records the ended ones** (six machines) | **11.1 s** | 29% |
| it also encodes the previous epoch's rows, as coroutines (six machines; commit 9a428c5) | 11.6 s | 29% |
| steps of a whole lookahead instead of half, on top of that | 11.6 s | 32% |

Deferred encoding was my main idea, and it lost. The backlog is spent at the start of an epoch and doubles the row buffers. With every hop saved it took
10.6 s against 8.4 s for the previous engine.

Each row below has its own control, since the machines drift.

| tried | wall time | control |
|---|---|---|
| balancing with a creation and a delivery counted as 2.5 or 4 events | 10.1 s, 10.3 s | 10.3 s |
| pinning each worker to a core (195 s) | 8.7 s | 8.7 s |
| seven pinned workers, with the planner and the collector on the eighth core (300 s, seven machines) | 12.7 s | 13.3 s |
| encoding links and counters beside the next plan instead of before it (six machines, two runs) | 10.7 s | 10.5 s |

Taking the inboxes' cache lines for all receivers at once cut the sending from 4.3 to about 1.7 ns per hop.

## Where the rest goes

Waiting per worker and epoch of about 500 ms, by the length of the wait:

| length | ms | cause |
|---|---|---|
| under 30 microseconds | 20 | the variation between rounds |
| 30 to 300 microseconds | 60 | two workers share a core while the planner or the collector runs: pinning moves 35 ms of this to waits of 3 to 10 ms |
| 0.3 to 10 ms | 35 | planning on all cores, which is useful work, and pauses of a virtual core |
| longer | 25 | uneven output at the boundary |

With 60 s epochs, and so little planning, the workers still waited 25 to 30%. A loop that only reads the clock loses 1.4 to 17% of a virtual core in
gaps of over 2 microseconds, and in lockstep the gaps of eight cores add up. I have not measured a dedicated machine.

A free core does pay once the network is involved. On a cluster, seven workers took 11.3 and 11.0 s where eight took 13.5 and 11.5 s, so that is the default there.
