# A thousand processes on eight cores

## Problem

The first 60 s of the reference took 198 s on 1,000 processes, which scales to 66 minutes. Each process has three events per
round. An event then costs 2.4 microseconds, because a context switch leaves nothing in the cache or the TLB. A switch costs
about 9 microseconds, and 70% of the switches found nothing to do.

## What failed

One run each, of 5 or 6 simulated seconds, start-up included. Compare only within a row: the machines differed.

| idea | wall time | without it |
|---|---|---|
| always sleep on the futex, with `SCHED_BATCH` | 21.5 s | 15.7 s, on another machine |
| always sleep on the futex, pinned | 40.0 s | 22.0 s |
| yield once, then sleep | 21.9 s | 13.6 to 15.7 s |
| sleep for 1.5 ms instead of yielding | over 45 s | about 20 s |
| never sleep | 24.1 s | 22.0 s |
| pin the processes, interleaved or in blocks | 27.9 s, 29.1 s | 24.1 s |
| wait until a whole lookahead is available | 17.9 s, with half the rounds | 15.7 s |
| larger groups, for 2.0 ms of lookahead instead of 1.3 | 21.5 s, with a load of 3.9 times the least possible | 22.3 s |
| nice values by predicted load | 13.7 s | 14.5 to 15.1 s |

I was sure that the last one would work: I thought that the fair scheduler starved the busiest worker. It did not.

## What worked: feeders

Every attempt above kept about 500 switches per process and simulated second, which the lookahead demands as long as owners
depend on each other. The halo removes a dependence by recomputing, and that works within a machine too. Eight more processes
run the whole network, and send each owner its incoming packets. An owner wakes twice a second and executes thousands of events.

| first 60 s | without | with feeders |
|---|---|---|
| 1,000 processes | 198 s | 19.1 s |
| 256 processes | 38.3 s | 18.1 s |
| 100 processes (30 s) | 8.7 s | 8.1 s |

So feeders start above 16 owners per core. Every event is executed twice, and the layout is still four times slower than eight
processes. It makes a poor choice of layout affordable; it does not make it a good one.

With the vector engine, 150 s took 15.9 s with 64 processes, 40.3 s with 128, and 19.0 s with 256 and feeders. The threshold is now 10 owners per core.

## Feeders on many machines

1,000 processes on 8 machines took 8.5 to 17 minutes, and lost to the baseline. The complete halo ran only the *other* machines' nodes, so a machine's 125 owners
and 8 replicas still waited for each other in every round. Every complete halo is now a set of feeders, which also removed a variant from the placement.

| 8 machines, scaled to the whole reference | 256 processes | 1,000 processes |
|---|---|---|
| replicas beside the owners (previous engine, full runs) | 3.7 min | 8.5 min |
| feeders, refreshed by the owners of all machines at each boundary (from 150 s) | 2.3 min | 2.2 min |
| feeders that hand off among themselves (from 300 s) | 1.4 min | 1.7 min |

The second row includes the faster event loop, and two changes that were not timed alone: the owners are woken together about every 3 million events, and their
packets wait in coarse buckets instead of a heap. Seven feeders instead of eight gained 5 and 12% in two runs, and six less.

After the third row, the network carries only plans' hashes, migrating nodes and copies of the output. The owners still check the feeders: the hashes of what they send
and of what they are fed must cancel before each commit. On one machine, feeders lose at 16 and 32 processes and tie at 64, so that threshold stays.
