# Export and verify

## Problem

Workers write sorted blocks in any distribution. Export must give one order in bounded memory at 5 million rows per second, and
verify must check 5 million hops per second per core, including paths that cross epochs.

## Options

Only the chosen designs were built.

- **Export.** Reading an epoch in ranges of flows and sorting each is bounded, but decodes small blocks many times: about
  nine times with 1,000 workers, by estimate. A k-way merge decodes each page once and holds one page per block. It was chosen,
  with a spill to temporary files beyond 128 MiB. Page directories let a flow filter skip nearly all data.
- **Verify.** Tasks by epoch would have to join path fragments afterwards. A task per range of flows keeps each path in one task,
  at the cost of reading the links in each. Link bytes span tasks, so they are compared through a hash that is linear in the bytes.

## First figures

From `bench/export_verify.py` on the first 60 s of the reference from 8 workers. These are CPU times of two runs on a shared
8-core AMD EPYC virtual machine with a load average above 50. They include about 0.04 s of start-up, which weighs on the small tables.

| table | rows | M rows per CPU second |
|---|---|---|
| packets | 19.2 M | 7.6, 9.7 |
| hops | 1.6 M | 5.9, 6.8 |
| links | 346,000 | 5.1, 3.7 |
| positions | 289,000 | 1.9, 2.1 |
| series | 131,000 | 1.8, 2.0 |
| handovers | 104,000 | 1.5, 1.7 |

Each export stayed within 32 MiB. The busiest flow's 45,000 packets took 0.04 s.

Verifying 15 s with `hop_sample = 1` (39.5 M hops and 4.8 M packets) took 7.1 CPU seconds on one core, or 5.6 M hops per second.
On eight threads, with a load average above 100, it took 9.4 to 11.3 (3.5 to 4.2 M per CPU second).

Hop decoding was 23% of that profile, and exact positions about 29%. The guess was that copying rows stalled the decoder. Decoding
into a local row, together with 64-bit instead of 128-bit shifts, only brought it to 20% (10.8 to 12.3 CPU seconds before).
The hottest instruction is now the look-up in the per-page table of last transmissions.

## Making verify faster

Later runs gave 3.6 to 5.1 M hops per CPU second, depending on the load of the host. One binary varied by 40% between runs,
which hid every gain below. Running all variants at once, pinned to one core, exposes them to the same conditions: two copies
of one binary then agreed within 0.1%. The gains are from two such rounds on 30 s of the reference (79 M hops).

| change, each on top of those above | CPU time | kept |
|---|---|---|
| a direct-mapped cache of 1,024 links, for existence, rate and queue limit | -3% | yes |
| a cubic through four exact positions, from a link's third hop on | -20% | yes |
| 32,768 links in the cache | -3% | 4,096 |
| decoding 128 rows ahead in each stream | 0% | no |
| an x86-64-v3 clone of the decoder | -1% | no |
| comparing squared distances, without a square root | -2% | yes |
| copying a stream's consecutive rows without touching the heap, and validating ids per batch | -4% | yes |
| returning at once for a value of width 0 | -5% | yes |
| caching the serialization time, inlining the checks, vectorizing the sum of the widths | -3% | yes |

In alternating runs on a loaded machine, the rate went from 3.5 to 5.1 M hops per CPU second to 6.1 to 9.6 M on one core, and from
3.7 to 5.1 M to 5.3 to 7.0 M on eight threads. What remains is spread over decoding, merging, hashing and the checks.

The cubic changes no verdict. Its error has a bound of 0.1 ns that follows from the limits on altitude and speed. It accepts a
hop only within 9.9 ns, and every other hop goes to the exact check with its 10 ns.

Two guesses were wrong. The link look-up was 10% of the profile, but the cache alone costs nearly as much as it saves. And the
hot instruction of the decoder did not respond to better locality. Instruction counts were more useful: the decoder took 247
per hop, and 144 once the zeros, which most columns mostly hold, skipped the bit extraction.

## Making the positions faster

Five in six rows are stationary sites, whose three numbers were converted to text again in every epoch. Formatting them once
took 600 s of the reference (2.9 M rows) from 0.84 to 0.36 CPU seconds, or from 3.5 to 8.0 M rows per second, with the same bytes.
Later runs gave 6.5 to 9.0 M, and 5.0 to 6.3 M including a pipe and its reader. Start-up limits a run of two epochs to 1.6 M.
