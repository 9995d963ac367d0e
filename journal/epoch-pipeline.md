# Planning and output beside the workers

## Problem

Eight workers on eight cores synchronize every 2 ms of simulated time, about every 100 microseconds. Any ninth thread takes
turns with one worker and so delays all eight: a millisecond of serial work costs eight.

## Options for planning

| option | outcome |
|---|---|
| waiting workers run planning tasks | not built: a wait lasts microseconds and a batch of routes half a millisecond. Scheme objects would also have to live in shared memory |
| planner threads at idle priority | not built: they would starve beside any other program |
| planner threads in the machine process, one epoch ahead, on all cores | chosen. Planning takes 0.09 s of wall time per epoch |
| route trees sharded over machines | not needed: all routes cost about 0.1 core-seconds per epoch, so each machine computes them |

## The collector

A profile by thread showed 220 ms of serial CPU time per epoch in the thread that writes objects, against 900 ms of wall time.

| cause | CPU per epoch | fix |
|---|---|---|
| allocating page-cache pages for 33 MB | 76 ms | `O_DIRECT` from a 1 MiB buffer |
| cache misses while merging flow statistics | 76 ms | prefetch eight rows ahead |

Together they cut the workers' waiting in 120 simulated seconds from 19.0 to 17.2 s on one machine, and from 19.1 to 13.0 s on
another. They were not timed apart. Dropping written pages with `POSIX_FADV_DONTNEED`, so that they are reused, gained
nothing (8.51 s against 8.36 s).

## Pauses must coincide

With every hop saved, a worker paused to encode a million rows whenever its own buffer filled, and all the others waited. 60 s took
14.5 s. I blamed the disk, but it wrote 1.3 GB/s and a larger write buffer changed nothing (13.8 s). Now the first worker whose buffer
is nearly full makes all of them encode: 6.1 s.

## Step length

A worker that uses its whole allowance before promising makes neighbors take turns, so I capped a step at half the lookahead.
On 8 processes that hardly matters: 8.86 s with half, 8.95 s with the whole and 9.06 s with a quarter. A minimum step of 0.7
lookaheads cut the rounds by two thirds and left the wall time as it was.

## The inbox

A ring cycles through all its memory, so it must be small to stay in the cache, yet a hand-off needs megabytes. Two buffers that
the receiver swaps are refilled from their start, so only their high-water mark is ever touched. No ring was built.

## What was left

[waiting.md](waiting.md) continues from here.

Core-seconds for the whole reference on 8 processes, of about 510:

| phase | measured | roofline | basis of the roofline |
|---|---|---|---|
| events, with packet creation | 330 | 130 to 220 | [event-loop.md](event-loop.md) |
| encoding the output | 23 | 3 | reading 17 GB of rows twice at 10 GB/s |
| hand-off | 11 | 2 | about a million cache misses per epoch |
| waiting, planning included | 135 | 14 | routes and links alone ([shortest-paths.md](shortest-paths.md), [link-planning-speed.md](link-planning-speed.md)) |

Spinning 20 times longer, and never falling back to the futex, changed nothing (7.0 to 7.7 s for 120 s, against 6.6 to 8.0 s).

Workers still wait about a quarter of the time. The planner's threads account for at most half of that; the rest is the
variation of the load between rounds, and between virtual cores.

## Overlapping the stages

With a faster event loop, the machine process matters again. Its CPU ms per epoch, in 120 s of the reference (partitioned, 3 processes,
a checkpoint after most epochs, start-up included), were 299:

| routes | links | merging statistics | encoding them and the links | placement | hashes | kernel and copying |
|---|---|---|---|---|---|---|
| 93 | about 40 | 31 | about 25 | about 17 | 7 | 55 |

Their rooflines add up to about 40: 17 for routes, 8 for links, and one pass each over 30 MB of statistics and 33 MB of output. But the serial share mattered more than the sum.
One thread merged, encoded and wrote under the lock that the planner needed, and the planner ran links, routes, placement and its own output in sequence.

| change | effect on the structure |
|---|---|
| the links of the next epoch are planned beside the routes of this one | they leave the planner's critical path. They need arenas of their own: two more of 11 MB |
| the link blocks are encoded on another thread | the same |
| statistics are merged by a thread per worker report, and encoded in parts of 8,192 flows | 56 serial ms become parallel. Threads decode 512 rows, and lock only to add them |
| the collector's lock is never held during I/O | the planner no longer waits for the disk |
| not built: routes ahead too | a third route table is 600 MB for `mega.toml`, and one search already fills the cores |

Links are not planned ahead with feedback, or with plugins, whose schemes may share data. These changes save little CPU time. Their effect on the wall time
needs idle cores, and was not measured apart.

CPU ms of the machine process per epoch, start-up included, with both builds sharing one core (partitioned, 2 processes, one run each, equal digests).
The later build has these changes and those of the other planning entries, except the route search's prefetching.

| reference, 6 epochs | with `epoch_s = 0.1`: reference, 40 | storm, 10 | polar, 10 | mega, 3 |
|---|---|---|---|---|
| 320, 312 | 154, 146 | 422, 406 | 111, 91 | 7,020, 6,840 |
