# Shortest paths

## Problem

Each reference epoch needs exact next hops from 12,300 routers to 2,900 targets: 36 million entries over 52,800
directed links. Binary-heap Dijkstra took 6,300 ms per epoch, or 500 core-seconds per run, against a budget of 120 for
everything. The goal was 80 ms.

All times are processor milliseconds per epoch on one thread of a shared 8-vCPU AMD EPYC machine with other builds
running. **The same binary varies by a factor of 1.6 from second to second there**, so the scan counts and the paired
ratios are more reliable than the times. The experiments ran on graphs that a script generated from the scenarios'
shells and cities, because the link planner did not exist yet. Every variant gave the same checksum of all distances.
The prototypes were not kept.

## Roofline

With 16 targets in an AVX-512 register, one pass over all routers for all targets is 2.2 million scans. Measured costs
of a pass: 1.6 ms to store the labels, and 7.7 ms to relax four links per router in sequence without a dependency
between routers. An exact method that initializes, relaxes each link once and derives the next hops therefore needs
about 17 ms. Writing the 36 MB table is small beside that.

## Which order

"Scans" are scans per router and batch. Times exclude the next-hop pass. All use batches of 16 targets.

| method | reference: scans | ms | storm: scans | ms | polar: scans | ms |
|---|---|---|---|---|---|---|
| Dijkstra, one target at a time | | 6,332 | | 5,297 | | 3,394 |
| sweeps up and down the ids | 13.5 | 177 | 38.8 | 594 | 12.8 | 134 |
| the same, given the exact distances of all gateways | 9.5 | | 37.4 | | 8.2 | |
| sweeps in order of distance from 64 nearby targets | 12.8 | 133 | 14.1 | 128 | 14.4 | 86 |
| FIFO queue, batches of consecutive ids | 7.6 | 328 | 13.1 | 772 | 12.6 | 334 |
| FIFO queue, batches of nearby targets | 4.1 | 213 | 7.0 | 413 | 9.4 | 290 |
| bitmap of changed routers, in id order | 3.5 | 126 | 3.9 | 112 | 6.9 | 161 |
| bucket queue on the least changed lane | 2.6 | 341 | 2.4 | 368 | 2.9 | 252 |
| bucket queue on the least of all lanes | 1.65 | 215 | 1.44 | 222 | 1.46 | 115 |
| bitmap, graph renumbered by distance per 16 targets | 1.68 | 60 + 39 | 1.48 | 43 + 36 | 2.1 | 50 + 24 |
| the same per 64 targets | 2.25 | 78 + 12 | 1.70 | 51 + 13 | 2.5 | 43 + 5 |
| threshold rounds, flags collected by a SIMD pass | 1.67 | 44 | 1.40 | 38 | 2.2 | 43 |
| **threshold rounds on a list** | 1.70 | 82 | 1.47 | 41 | 2.3 | 49 |

The second term is the renumbering, without the search that finds the order.

- My first guess was that dense sweeps would win, at 1.3 ns per scan. They take 3.5 to 6 ns, since a router waits for
  the one before it, and random lasers have no good fixed order.
- The bucket queue showed that a good order needs only 1.5 scans, but its branches and horizontal minimum cost 58 ns per
  scan. Threshold rounds get the same order with one vector comparison and no branch.
- Collecting flags is as fast as the list or faster up to 12,300 routers (the list's 82 fell in a slow phase of the
  machine). It visits every router in every round, though: 999 against 669 ms on `mega.toml`, and quadratic on a chain.
  It also needs a compress instruction. I chose the list.

## Each change by itself

On the reference graph, with the product's kernel. A ratio is the median of 9 to 31 pairs, alternated in one process.

| change | effect | kept |
|---|---|---|
| batches of nearby targets instead of consecutive ids | 8.0 to 1.74 scans; 311 to 78 ms | yes |
| batches grown by delay instead of by hops | 1.74 to 1.66 scans, but 8.7 instead of 1.5 ms of serial time | no |
| unconditional stores instead of a branch when queueing | 0.53x | yes |
| prefetching the labels six routers ahead | 0.94x; twelve ahead is no better | yes |
| a threshold that advances with the share of waiting routers | 1.70 to 1.81 scans for factors of 0.7 to 1.5. A fixed step gave 1.70 at half the mean weight, and 3.3 at the mean | yes |
| 32 targets per batch instead of 16 | 0.86x; AVX2 0.90x; SSE2 1.17x; 64-bit weights 0.78x; `mega.toml` 0.99x | yes |
| 64 targets instead of 16 | 0.97x | no |
| huge pages for the labels | 1.00x | no |
| rows of arcs aligned to 32 bytes | 1.00x | no |
| an AVX-512 mask comparison instead of the portable xor and test | 0.98x | no |

The next-hop pass is 17% of the time. Relative to AVX-512, AVX2 takes about 1.2 times as long and SSE2 3.6 times.

Distances are 32-bit. The next-hop pass also finds the greatest one, and if that comes within a link of the limit the
epoch is searched again in 64 bits, which takes 1.8 times as long. `min_hop` always uses 64 bits.

## Not built

- **Starting from the previous epoch's trees.** Every weight changes, so every label must be computed again and every
  link checked: at least one scan, where the cold search needs 1.7. Each lane would also follow its own tree, which
  takes gathers, and the trees would have to be stored.
- **Only the part of a tree that packets reach.** Packets in flight at a boundary can be at any router, so workers would
  need a search of their own as a fallback.

## Result

`bench_routing SCENARIO shortest_delay` on the real link plans, with the targets, weights and hash included. Medians of
seven epochs at a load average of 6 to 8:

| scenario | targets | scans with 32 targets | ms |
|---|---|---|---|
| `reference.toml` | 2,834 | 2.5 | 130 |
| `storm.toml` | 4,911 | 1.8 | 180 |
| `polar.toml` | 4,185 | 3.3 | 107 |
| `mega.toml` | | | 1,842 |
| 24 satellites and 4 gateways | | | 0.010 |

The search alone took 75 ms on the reference in the machine's fastest phases. So the goal of 80 ms is at best just met
on an idle core, and missed on a busy machine. `load_aware` took 130 ms and `min_hop` 207 ms.

The remaining distance to the roofline is repeated scans, the threshold tests (3.7 per router), and random
access to labels that exceed the 1 MiB second-level cache. The profile within the kernel is flat.

## A second round

Times are processor milliseconds for one real reference epoch, on a machine at a load average of 15.

**The kernel did not yield.** I guessed that it waits for the addresses of its queue stores, which depend on vector results. Each prototype gave the same next hops.
The product's kernel took 67 to 108 ms meanwhile, by the phase of the machine.

| prototype | least ms |
|---|---|
| marks at fixed positions that SIMD compresses, and a scalar key per router | 86; 70 with prefetching |
| a flag per router, so that each round scans in id order | 64; 65 with prefetching; 68 with masked stores |
| the same with the new batches, sharing one core with the product's kernel | 67 against 64 |
| huge pages for the labels, sharing one core | 1.00x; 0.97 to 1.00x on `mega.toml` |

A scan moves ten cache lines from the second-level cache or beyond, and that seems to set its time.

**Better batches did.** Most batches needed 1.9 scans per router, but those of leftover targets needed 4 to 7.

| batches | reference | storm | polar | mega |
|---|---|---|---|---|
| grown by hops | 2.44 | 1.87 | 3.34 | 2.03 |
| grown within one shell | 4.50 | 1.97 | | 3.14 |
| bisected by 2-means on the hop counts to 8 landmarks | 2.03 | 1.89 | 2.83 | |
| **on the distances to 8 landmarks** | 1.90 | 1.56 | 2.44 | 1.67 with 16 |
| to 32 landmarks | 1.84 | 1.54 | 2.32 | |
| the same, then exchanging targets between batches | 1.81 | 1.51 | 2.25 | |

I had expected one shell's targets to have similar trees. The gateways are such good shortcuts that the position matters and the shell does not.
The eight scalar searches took 4.2 ms, and 2.3 without branches. The plan hash now covers the weights instead of the 36 MB of next hops, which saves about 3 ms.

**More prefetching did too**, probably because other programs had taken the shared cache, as the workers do. Prefetching labels and output in the next-hop pass gave 0.95x, and
a router's own row twelve scans ahead 0.97x. Streaming stores (1.01x), prefetching the gateways' arcs (1.02x) and the queue (1.07x) were not kept.

| median ms, the builds sharing one core | reference | storm | polar | mega |
|---|---|---|---|---|
| before | 89 | 146 | 65 | 3,870 |
| new batches and hash | 71 | 122 | 51 | |
| and prefetching | 65 | 114 | 48 | 2,850 |

Mega's are medians of three, whose minima were equal. The roofline of 17 ms is still far.

**Searching only what short epochs need** was measured and not built. With `epoch_s = 0.1`, 81% of the targets receive a packet in one epoch,
and 93% in the three that could be in flight. A batch that stops at its farthest source still visits 92 to 94% of the routers, because
peer flows come from everywhere.
