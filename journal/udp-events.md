# Why a UDP event was slower than in 0.4.0

## Problem

The aim was that `reference`, `heavy` and `terabit` are no slower per event. `heavy` was at 0.94 to 0.98 times the speed of 0.4.0, and `terabit` at 0.95 to 1.07.

## Causes

Both versions ran at once on the same cores of a busy Zen 5, [under `perf`](many-workers.md#method). The figures are ns per event of the whole run.

| cause | scenario | 0.4.0 | 238641ac |
|---|---|---|---|
| After a cut, no restored packet had its source route, so it looked up each remaining hop | 0.12 s of `terabit`, AVX2 | 0 | 6.0 |
| A cut discarded the drawn send times, and repeated all draws since the previous cut | `heavy` and `terabit`, AVX2 | 0.8 to 0.9 | 1.3 to 1.5 |
| The queue rule keeps fractions of a nanosecond and the longest wait: model version 5 | `heavy`, AVX-512 | 2.8 | 3.5 |
| Indexing decodes the endpoint ids of TCP calls too | `heavy`, AVX-512 | 1.8 | 2.5 |

The first cut comes after 2 s, so it weighs most in the short runs that benchmarks use. With AVX2, the faster sort and exports outweigh the last two rows.

## Attempts

| attempt | result | kept |
|---|---|---|
| A cut stores the first 32 route codes of a packet, in two unused fields of its record | The lookups of `terabit` fell from 5.35 to 0.05 ns. Its checkpoint at a cut grew from 137 to 179 MB, and that of `subscribers` by 6% | yes |
| The sources keep their state at the start of each interval, and a cut repeats only that interval | In a worker of `subscribers`, the draws had been a tenth of a cut's pause. No gain is visible in a run with one cut after 2 s | yes |
| The queue rule checks the clock and the limit once per run of hops, instead of per hop | 0.2 ns less | no: the check per hop is what detects a wrong order |
| Diagnostic: indexing without the columns for TCP | 0.15 ns less | no: a second form of the kernel for 0.5% |
| Indexing selects the route code by shuffles, instead of a scalar load per event | 0.2 ns less with AVX-512, and none with AVX2 | no: each TCP timer would take a branch |

The last three rows are relative to the unchanged `complete_hops`, since the totals of two builds differed by up to 7%.
[The final table](many-workers.md#result-after-the-later-steps) has the result. **What remains with AVX-512 is about 1 ns of 27, most of it the price of the exact serialization times.**
