# Planning short epochs

## Problem

10 s of the reference with `epoch_s = 0.1` took 5.0 s on 8 cores, and release 0.2.0 took 7.0 s. The goal was 1.75 s. **It is missed.**
All runs are partitioned, on one virtual machine with 8 AMD EPYC hyperthreads, whose speed drifts by up to 1.5 times. Only figures in one row or table were alternated.

## Roofline

Processor seconds of that run, of 30.7 in all:

| route search | links | other routing, placement | workers | workers' polling | page allocation | output, start and end |
|---|---|---|---|---|---|---|
| 8.3 | about 3.3 | about 1.2 | about 7 | about 4.3 | 2.6 | about 4 |

Without any planning or polling, 13.6 s remain, or 1.7 s on each core. So the planner alone cannot reach the goal: the workers' cost per epoch must fall too.
I had also expected planning to dominate `mega.toml`. It is about 11% of its processor time, while 2 s at the start and 4 s at the end ran on one or two cores.

## The search

From one epoch to the next, 0.02 to 0.4% of the next hops change, and up to five of 2,850 targets are new. So the order in which a search scanned
its routers is nearly right for the next epoch. The pass that writes the next hops reads every arc anyway, and finds the 1 to 3% of the labels that are still too high.
The usual rounds then correct those, so any order gives exact routes.

Processor ms per epoch on the reference's real graphs:

| option | new search | with it | kept |
|---|---|---|---|
| log the arcs that lowered a label, under ids that last as long as the link | 110 | 184 | no |
| the same, decoded in chunks and prefetched | about 110 | 112 | no |
| **log the scanned routers; a step reads all neighbors and writes one label** | 81, 91, 90 | 57, 63, 61 | yes |
| the same with 16 targets per search | 114, 130, 116 | 80, 91, 81 | no |
| with 48 | 112, 104, 109 | 88, 83, 86 | no |
| with 64 (32 took 89 to 100, and 61 to 68, beside these two) | 86, 99, 97 | 64, 72, 70 | no |
| labels on huge pages | 86, 90, 98 | 60, 62, 67 | no |
| and ports narrowed by `vpmovdb` | 84, 96, 95 | 56, 63, 62 | no: within the noise, and scalar without AVX-512 |

I guessed 2 ns for each logged arc and 2.5 arcs per router. It was 11 ns and 3.6 to 5 arcs, and a log of arcs misses every new link, which lengthens the corrections.
Dropping the steps that make no lane final shortens a log only from 1.96 to 1.75 steps per router. Sorting each round by degree, for the branch predictor, raised the corrections from 0.03 to 0.44 scans per router.

A log needs a stable batch. Each batch starts with one spare column, and a new target joins the nearest batch with room, which is then searched anew. This also saves the landmark searches.

| time with replays over time without | first version | with the two limits |
|---|---|---|
| reference, epochs of 0.1, 0.3 and 1 s | 0.70, 0.74, 0.87 | 0.69, 0.79, 0.87 |
| polar, 0.1 s | 0.71 | |
| storm, 0.1 s: 450 new targets per epoch | 1.34 | 1.04 |
| reference with `random` lasers, 0.1 s | 1.28 | 1.06 |

One limit forms all batches anew if many targets are new. The other abandons a replay that leaves a quarter of the labels too high, and pauses that log for 16 epochs.
Epochs above 1 s keep no logs, and their search is as fast as before: 150, 130 and 129 ms against 151, 135 and 133, sharing one core.

Not built: contraction hierarchies, whose preprocessing I estimate at several whole searches per epoch; and searching only the targets and routers
that an epoch needs, which [saves under 20%](shortest-paths.md#a-second-round).

## Links

No function has more than 15% of the link planner's 33 ms. Culling by AVX-512 compression, one horizontal maximum per site instead of one per block, and prefetching
the new assignment gained 3.5% together. They were not kept.

## Whole runs

Seconds until the command ends. Each row adds one change, and the 8 workers were pinned to cores.

| change | three runs |
|---|---|
| none | 5.87, 5.45, 5.21 |
| replays | 4.73, 4.74, 4.87 |
| routes one epoch ahead of the placement, with a third table | 4.59, 4.90, 4.50 |
| `flows.csv` and the link summaries on all cores; placement skips terminals that keep their host | 4.18, 4.38, 4.37 |

| all three changes | before | after |
|---|---|---|
| reference, 240 s | 6.83, 6.30, 5.92 | 6.28, 5.52, 5.65 |
| mega, 60 s | 25.6, 26.1, 24.2 | 25.1, 23.4, 22.4 |
| storm, 3 s in epochs of 0.1 s | 3.36, 3.08, 3.12 | 2.98, 2.84, 2.73 |
| kuiper-k1 | 2.01, 2.08, 2.09 | 2.08, 2.05, 2.23 |

Workers are no longer pinned if each has a core. That costs short epochs most of this gain, probably because they then take turns with each other as well as with the planner:

| layout | with routes ahead | without |
|---|---|---|
| 8 processes, the default | 4.75, 4.76, 4.75 | 4.79, 4.70, 4.69 |
| 4 processes | 3.80, 4.02, 3.78 | 4.07, 4.51, 4.46 |
| 8, pinned (the default took 5.03, 4.81 and 4.66 beside these two) | 4.42, 3.64, 4.26 | |
| 8, with the planner's threads at nice 10 | 5.10, 4.57, 5.00 | |

Against release 0.2.0 (7.98, 7.49, 7.10 s), the default takes 4.97, 4.76 and 4.78 s, which is 1.57 times as fast. The bottleneck is now the workers' own work at each boundary.
Since these measurements, such runs get 4 processes by default.
