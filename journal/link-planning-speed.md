# The speed of link planning

## Problem

Every machine plans every epoch. In the reference, 60,000 terminals each choose among about 60 of 12,000
satellites, and 86,400 links need a delay curve. The budget for everything but routes was 40 ms of CPU per
epoch, of which 3 ms serial. The first version took about 90 ms.

All figures are from `bench_link_planner SCENARIO 1` on an 8-core AMD EPYC virtual machine with AVX-512, at
load averages between 5 and 256. CPU times of one binary varied by a factor of two with that load.

## Design

Sites are clustered once into regions (the parallel tasks) and groups. Each epoch culls the satellites for a
region, culls that list for a group, and tests the rest for each site. Indexing the sites instead of the
satellites keeps every list in id order without sorting, needs no trigonometry, and treats all altitudes
alike. A grid of satellites was rejected on those grounds, and not built. Single precision only discards or
accepts pairs that are far from a limit; the [exact test](link-conditions.md) decides the others.

## Each change by itself

Median CPU ms per reference epoch over 14 epochs, for seeds 11, 12 and 13, with the versions run alternately.
Each row adds one change to the row above. All versions give the same link hash.

| version | steadier pass | noisier pass |
|---|---|---|
| scalar culling, SIMD margins, scalar list building, exact elevation of every candidate | 93, 98, 62 | 100, 89, 73 |
| culling in SIMD too, with bit masks as the kernels' results | 56, 56, 55 | 62, 73, 72 |
| the kernel marks the candidates that may be highest, and only those get an exact elevation | 39, 40, 40 | 64, 42, 54 |
| curve fitting prefetches the sites, and reads a static site's position once | 32, 29, 31 | 52, 33, 46 |
| candidate lists by AVX-512 compression instead of a loop over mask bits | 28, 27, 28 | 34, 28, 43 |
| not kept: 3 times the limit on a group's site count times radius | 28, 27, 28 | 31, 32, 53 |
| not kept: 0.3 times that limit | 29, 28, 29 | 31, 36, 51 |

Saving the planner's state fell from 2.1 to 0.4 ms when link lists became one binary write. cereal had made a
stream call for each id.

Wrong guesses:
- The first version was estimated at 20 ms, with the margin kernel as the part that needed SIMD. That kernel
  was 4% of the profile. The three scalar loops around it were 17 to 19% each.
- Curve fitting was estimated at 2 ms from its arithmetic, and took about 10. Links are in satellite order, so
  their sites are scattered over 5 MB.
- The group size was expected to matter. It is flat over a factor of ten.

## Where it stands

Single runs of 80 epochs unless a range is given. Serial is the time outside `run_in_parallel`.

| scenario | mean CPU ms per epoch | serial |
|---|---|---|
| reference (four runs) | 28 to 56 | 3.3 to 6.1 |
| storm | 84 | 10.5 |
| feedback (`least_loaded`) | 55 | 18 |
| reference with `longest_visibility` | 66 (605 in epoch 0) | 3.2 |
| reference with `nearest` lasers | 53 | 8.2 |
| mega, first 4 epochs (two runs) | 1,130 to 1,180 | about 260, with the index construction |
| kuiper-k1, 2,000 epochs (six runs) | 0.36 to 0.60 | |
| 66 satellites and 10 terminals | 0.04 | |

The serial budget is missed, narrowly for the reference. `least_loaded` and `max_terminals_per_satellite` choose
in id order by definition, so only their candidate search is parallel. Mega has 17 times the terminals and takes
20 to 40 times as long, because each terminal also sees more satellites.

## Distance to the roofline

An estimate from operation counts, at 3 GHz: about 7 million site tests and 3 million culling tests at 1 cycle
each (3 ms), 84,000 positions at 45 cycles (1.3 ms), 86,400 fits at 70 cycles (2 ms), and 60,000 scheme calls at
100 cycles (2 ms). That is 8 ms, against 28. What remains is spread over many functions, and the whole gap is 1.6
core-seconds per reference run. Not tried: sampling circular orbits by angle addition, which would change the
last bits of positions; building the full candidate list only when a scheme asks for it; merging the link lists
of consecutive epochs in parallel.

## Two stalls

From a profile of both builds sharing one busy core, in ms per reference epoch:

| change | before | after |
|---|---|---|
| the kernel takes its test by reference; the copy read 16 bytes that had just been stored as 4 | 13.6 | about 10 |
| culling tests all blocks in one call, and sizes its result once | 11.3 | 6.4 |

Reusing the culled lists for several short epochs could save at most that 6.4, and was not built.
