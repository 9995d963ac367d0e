# The cost of an event in one worker among many

## Problem

On 54 to 96 workers, an event of `subscribers` costs 55 to 118 ns, and with mirrors computing is the largest part of the wall time. Earlier tuning measured one large worker, or a small
network. **One worker among many had three costs that those hid: its hot state was on small pages, its codec missed the cache, and no placement counted its crossings.** The hop
pipeline itself is at a local optimum, and the targets of [the TCP engine](tcp-engine.md) and of [the large machine](large-machine.md) are mostly still missed.

## Method

Separate runs differ by 5 to 40% on these hosts, which hid every effect below. So all variants run *at once on the same cores*, each under `perf record` and with several workers per core. A worker's turn lasts about 3 ms,
so refilling its caches costs little. The figure is the samples in user mode per event, in all and by function. Two copies of one build agree within 0.6%, and unchanged functions show the noise.
It includes about 7 ns of start-up. With a core for each worker the method fails: identical code then differed by 18%.

*The quarter* is `subscribers` with a quarter of its terminals and flows, for 1 s on 12 or 16 workers, on 6 cores of a busy Zen 5 with the AVX2 kernel. A worker then has the load of one among 48 to 64.
*Zen 3* is the full scenario for 1 s on 40 or 48 workers, on 32 idle cores. All variants had equal digests.

## Where the time went

The full scenario for 4 s on 32 Zen 3 cores, before any step, at 106 ns per event. The instructions are from callgrind, for a thirty-second of the scenario.

| part | % of all samples | instructions per event | largest stall |
|---|---|---|---|
| TCP calls and their prefetching | 23 | 135 | two histograms, 10% of the calls |
| delay, digest and arrival | 14 | 81 | the non-temporal store, 23% |
| indexing and sorting a bucket | 16 | 91 | prefetching the two tables, 52% of the indexing |
| queue rule, and loading its operands | 13 | 75 | |
| exports and imports | 6 | 5 with two workers | the non-temporal store |
| polling | 14 | | |
| clearing fresh pages | 3 | | |

**The limit.** An event has about 395 instructions. Each core shares its pipeline with another thread: a loop of `nop` ran at 14 per ns on the Zen 5, which makes 28 ns. The parts without a stall run at 7 to 8 per ns,
which makes 50 to 55, and the quarter now takes 57 to 65 without its start-up. The calendar writes and reads 1.3 lines per event, 50 GB/s on 32 cores.

Only the *first* prefetch of a transfer's seven lines stalled, which pointed to the TLB. An earlier probe had concluded that huge pages do not help in these virtual machines. They do: a random prefetch within
64 MB took 0.65 ns on huge pages and 3.7 on small ones.

## Steps

Each is against the one before.

| step | the quarter | elsewhere |
|---|---|---|
| the tables by node and by endpoint on aligned huge pages | 2.4% | |
| the first 2 MiB of the calendar on a huge page | 2.1% | |
| the same for the pool of TCP transfers | 2.1% | |
| all three, for a worker with 250,000 events per simulated second | 5.8 and 7.4% | |
| one loop for exports over a link with one receiver, instead of five; no prefetch of the links of a small calendar | 1.0%; the export from 2.6 to 1.5 ns | `reference`: the export from 3.0 to about 2 ns |
| the plans in shared memory on huge pages, by `MADV_COLLAPSE` | 3.0%, mostly in start-up and route tracing | `mega`: 38% fewer page faults. With the first three: 2 to 4% on Zen 3, and 7 to 10% per event of `mega` |
| the heap of the machine process on huge pages, by glibc's tunable | none | Zen 3: 1 to 2%; the first event after 1.2 to 1.3 s instead of 1.5; `mega` 4 to 11% in wall time |
| the codec prefetches a whole frame, and its contexts share the pool's huge pages | | 4 machines with mirrors: encoding and decoding from 4.3 to 2.7 ns per event and copy |

A frame between machines was usually shorter than the prefetch distance of 12 events. An event that crosses still costs about 95 ns with mirrors.
The features of this release, such as ECN and queue disciplines, cost the quarter 0.6% (four rounds).

## Crossings in the placement

With the workers shuffled among the cores every 100 ms, the CPU time of each of 32 workers repeats within 1.5%. It deviated by 5.5% between workers, and the hand-off took 4 to 16% of a worker's time.
In a regression over 64 workers, the predicted load left a residual of 3.7%. Adding 0.5 hops for each end of a crossing left 2.4%, and refitting the cost of the endpoints too 1.9%, which was not adopted.
A first guess of 1 hop overshot, and left one worker with 0.78 of the mean. The 1.5 hops between machines follow from the codec's time, and were not fitted.

The crossings reduce a part's target size, and are not attached to its border vertices: moving such a vertex only moves the border. The busiest worker's predicted work over the mean, crossings included, from
`bench_placement` as the mean of 6 or 8 epochs:

| scenario | machines and workers | before | between workers only | also between machines | and three rounds |
|---|---|---|---|---|---|
| `subscribers` | 1 x 32 | 1.04 | 1.02 | | 1.01 |
| | 9 x 6 | 1.14 | 1.06 | 1.04 | 1.03 |
| | 16 x 6 | 1.15 | 1.10 | 1.06 | 1.03 |
| | 32 x 6 | 1.26 | | 1.09 | 1.07 |
| `backbone` | 16 x 6 | 1.62 | | 1.26 | 1.25 |
| `heavy-tcp` | 1 x 32 | 1.05 | 1.02 | | 1.01 |

A refinement changes the crossings. With one round of resizing and refining, a unit test with few, moving hot spots kept up to 1.28, with two 1.13, and with three 1.08. Allowing a correction of 40% instead of 20% oscillated.
The cut grew by at most 0.5 points, the lookahead between machines stayed, and an epoch takes 15 to 40 ms more to place. **These are predictions: the gain has not been timed on several machines.**
On 32 cores of one machine, where 3% were predicted, nothing was gained: 3 s of `subscribers` took 14.5, 14.6 and 14.7 s with it, and 14.3, 14.3 and 14.7 without. 1.5 s of `backbone` took 10.2, 10.0 and 9.9 s against 9.9, 9.9 and 10.2.
Leveling single routers where none is divided gained nothing more.

## Failures

| attempt | result |
|---|---|
| buckets of a half, a quarter and an eighth of the length, now that their tails cost no TLB misses | 5, 13 and 29% slower; a half 3 to 4% slower on Zen 3. Each bucket exposes five dependent misses |
| buckets twice and four times as long | equal, and 3% slower; twice is 1% faster on Zen 3 |
| ordinary instead of non-temporal stores | 6% slower |
| those stores spread over the digest's loop, which hides 1.2 ns each in a microbenchmark | no gain, as once before |
| no prefetch of the two tables; of the next chunk; of the next bucket; of the next batch's transmitters | 4.7% slower; equal; 4.7% slower; equal |
| `prefetchnta` for the next bucket; prefetching the next batch's packets | 1% slower; equal |
| diagnostic: the histograms count into one line | 1.5% faster, which bounds any batching of them |
| the engine compiled with `-O3`; with Clang 22 | 0.7% faster; 5% slower |
| profile-guided optimization, trained on the same scenario | 3.2% faster. It needs a training run in every build, or a profile that every edit outdates |
| 48 and 64 workers on 32 cores, so that a core always has work; sleeping or yielding | 14 to 28% slower in the one quiet round, and no better in two noisy ones |
| `pause` between polls, or sleeping at once | equal in the quiet round: 10.5 s each |

Link-time optimization was not tried, since the hot loops are flattened and call across files once per batch. Larger rings would save at most the 3% that the copies through the inboxes take. The pauses of cuts
take 1 to 2% of a long run, so not restoring the sites that stay would save under 0.5%. Smaller calendar entries would need partial lines, which non-temporal stores cannot write efficiently.

Scenarios that save every TCP packet got four attempts, which commit 41dcda22 has. None moved the total beyond the noise of 1 to 2%.

| cause | attempt | ns per event of that function, before and after |
|---|---|---|
| encoding the rows | two short mantissas per append | `heavy-tcp` 2.6, 2.3 |
| listing the header rows | copying by field, against a stall of store forwarding | 1.1, 1.2 |
| routes beyond the 16th hop | one more stage of prefetching | `tcp-100k` 12.0, 11.9 |
| sends within the open bucket | a heap with one 128-bit rank, and no branch per level | `feedback` 3.6, 3.0 |

## Result against 0.4.0

Commit 3dc78fa1 against e7844c9, in ns of `events_s` per event, with each scenario's own sampling. On an idle Zen 3, the versions alternated three times with 8 processes, two scenarios at a time. On a busy Zen 5, they ran three times side by side with 3
processes each, and exchanged their cores every 200 ms. The first three rows cross a boundary after 1 s and 0.5 s, respectively, so they include the ramp-up. On Zen 5 they use `highest_elevation`.

| scenario | Zen 3, AVX2: 0.4.0 | now | ratio of the medians | Zen 5, AVX-512: median ratio (range) | required |
|---|---|---|---|---|---|
| `subscribers` | 110, 101, 105 | 86, 75, 74 | 1.40 | 1.98 (1.91 to 2.07) | 2: missed |
| `backbone` | 147, 131, 132 | 90, 85, 82 | 1.57 | 1.95 (1.67 to 2.04) | 2: missed |
| `subscribers` with failures and loss | 194, 178, 182 | 108, 96, 94 | 1.90 | 3.06 (2.68 to 3.21) | 1.7: met |
| `video` | 98, 98, 97 | 67, 66, 64 | 1.47 | 1.73 (1.60 to 1.81) | 1.8: missed |
| `heavy-tcp` | 70, 71, 69 | 61, 57, 56 | 1.23 | 1.21 (1.13 to 1.31) | 1.8: missed |
| `feedback` | 82, 77, 85 | 74, 65, 64 | 1.26 | 1.15 (1.12 to 1.17) | 1.3: missed |
| `tcp-100k` | 115, 110, 105 | 89, 82, 77 | 1.35 | 1.40 (1.36 to 1.41) | 1.3: met |
| `reference` | 38, 37, 37 | 38, 37, 37 | 1.01 | 0.99 (0.96 to 0.99) | 1: equal within the noise |
| `heavy` | 41, 39, 38 | 43, 41, 38 | 0.94 | 0.98 (0.98 to 1.06) | 1: missed |
| `terabit` | 44, 45, 44 | 44, 41, 41 | 1.07 | 0.95 (0.90 to 0.96) | 1: missed on Zen 5 |

On all 32 Zen 3 cores, in wall seconds of `run`, alternated three times. `subscribers` is without the steady start, and the waiting is that of `profile`.

| run | 0.4.0 | now | waiting | target |
|---|---|---|---|---|
| `subscribers`, 3 s | 24.3, 24.2, 23.4 | 14.5, 14.6, 14.7 | 17 to 19% | waiting of at most 20%: met |
| `subscribers`, 8 s | | 36.1, 34.9, 36.0 | 16 to 21% | an hour in all: missed, with 4.1 to 4.2 s per simulated second, or 81 to 84 minutes scaled |
| `video`, 12 s | 4.4, 4.6, 4.5 | 3.2, 3.1, 3.2 | 33 to 34% | waiting: missed |
| `heavy-tcp`, 3 s | 3.3, 3.2, 3.2 | 2.8, 2.8, 2.8 | 23 to 29% | waiting: missed |
| `mega`, 90 s | 14.4, 14.3, 13.5 | 11.6, 11.4, 11.1 | 41% | half the time: missed |
| `reference` | 15.7, 15.5, 14.8 | 14.0, 13.9, 14.1 | 28% | 9 s: missed |
| `reference`, 150 s on 8 cores | 4.0, 4.0, 3.8 | 4.0, 3.8, 3.8 | | no slower: met |

In the 8 s of `subscribers`, loading ended after 0.6 s, planning after 1.3 s and the execution after 33.7 to 34.9 s. The workers computed for 74 to 78% of the time, at 83 to 91 ns per event, and hand-offs and output took 3%.

**What stands in the way.** Without any waiting, `subscribers` would need 3.1 to 3.4 s per simulated second, so the hour needs fewer instructions, and no stall that remains exceeds about 6%. The busiest worker takes 1.08 to 1.23 times the mean time,
where 1.01 is predicted. Identical work [differs by more between these cores](event-instructions.md#the-limit), and more workers than cores did not even that out. `heavy-tcp` would need 39 ns, which a UDP hop costs with 8 processes,
although it also has the calls and two rows per packet. The UDP rows pay about 1 ns for model version 5. They got the huge pages, the export loop and the attempts at the hop pipeline, but nothing of their own.

## Result after the later steps

Commit b2232251 has the steps of [udp-events](udp-events.md) and [large-machine](large-machine.md#threads-beside-the-workers). It ran three times side by side with e7844c9 on a busy Zen 5 with AVX-512, with 2 processes each, which exchanged
their cores every 200 ms. The first three rows cross a boundary after 0.4 s of 0.5, with `highest_elevation`. The figures are ns of `events_s` per event.

| scenario | 0.4.0 | now | median ratio (range) | required |
|---|---|---|---|---|
| `subscribers` | 153, 164, 167 | 72, 80, 81 | 2.07 (2.07 to 2.13) | 2: met |
| `backbone` | 195, 206, 164 | 98, 92, 73 | 2.23 (2.00 to 2.24) | 2: met |
| `subscribers` with failures and loss | 281, 258, 305 | 98, 92, 106 | 2.88 (2.81 to 2.89) | 1.7: met |
| `video` | 74, 82, 85 | 48, 51, 52 | 1.60 (1.54 to 1.62) | 1.8: missed |
| `heavy-tcp` | 63, 58, 53 | 54, 51, 43 | 1.16 (1.12 to 1.23) | 1.8: missed |
| `feedback` | 52, 64, 68 | 43, 54, 56 | 1.21 (1.18 to 1.22) | 1.3: missed |
| `tcp-100k` | 89, 85, 87 | 66, 65, 64 | 1.35 (1.32 to 1.36) | 1.3: met |
| `reference` | 23, 23, 19 | 25, 23, 20 | 0.97 (0.94 to 0.97) | 1: missed |
| `heavy` | 24, 21, 26 | 25, 22, 27 | 0.98 (0.96 to 0.99) | 1: missed |
| `terabit` | 32, 31, 29 | 29, 25, 28 | 1.11 (1.05 to 1.26) | 1: met |

Fewer workers favor the TCP rows, so this does not replace the figures for 8 processes above. In wall seconds with default options on 32 idle Zen 3 cores, 238641ac alternated with e7844c9 before those steps:

| run | 0.4.0 | 238641ac |
|---|---|---|
| `video`, 12 s | 4.75, 4.42, 4.58 | 3.05, 3.10, 3.13 |
| `heavy-tcp`, 3 s | 3.42, 3.18, 3.27 | 2.77, 2.77, 2.77 |
| `terabit`, 1 s | 8.05, 7.42, 7.42 | 7.18, 6.88, 7.13 |
| `heavy`, 10 s | 6.92, 6.41, 6.33 | 6.35, 6.36, 6.37 |
| `mega`, 90 s | 15.41, 13.93, 13.59 | 13.08, 11.43, 11.16 |
| `reference`, 450 s | 7.27, 6.43, 6.20 | 5.59, 5.85, 5.48 |

With the steady start, which takes 0.4.0 minutes, 0.6 s of `backbone` on 4 busy cores took 155, 141 and 119 s with 0.4.0, and 19, 21 and 19 s after those steps.
On 1 and on 8 real machines, 0.4.0 took 3.5 and 3.1 s per simulated second of `heavy-tcp`, and 0.9 to 1.3 and 1.4 to 2.1 s of `video`. Neither has been measured there since.

## Four million terminals

`subscribers` with its terminals and flows multiplied, on 6 busy cores, one run each. All grow about linearly.

| | 1 million | 4 million |
|---|---|---|
| `check` | 5.0 CPU s, 1.0 GB | 22 CPU s, 3.4 GB |
| the first epoch's links, with the steady start | 21 CPU s | 92 CPU s |
| a later epoch's links; the planner's memory | 0.6 CPU s, 0.8 GB | 3.0 CPU s, 2.6 GB |
| `run` until the first event, without the steady start; its largest process | 1.6 s, 1.4 GB | 7.3 s, 4.8 GB |

With 16 million terminals and few flows, two epochs gave one digest on 3 and 5 processes, and the largest process had 11.8 GB.

## The release against 0.4.0

One virtual machine with 32 cores (AMD EPYC), e7844c9 and b2232251 alternated three times. The ns are `events_s` over `executed_events`, with 8 processes and default sampling.

| scenario | 0.4.0, ns | b2232251, ns | ratio of the medians | required |
|---|---|---|---|---|
| `subscribers` | 150, 142, 124 | 91, 80, 90 | 1.58 | 2 |
| `backbone` | 153, 164, 142 | 109, 89, 99 | 1.55 | 2 |
| `subscribers` with failures and loss | 210, 183, 223 | 98, 85, 86 | 2.45 | 1.7 |
| `video` | 132, 119, 122 | 80, 68, 74 | 1.66 | 1.8 |
| `heavy-tcp` | 89, 79, 82 | 69, 61, 67 | 1.23 | 1.8 |
| `feedback` | 98, 94, 99 | 80, 73, 77 | 1.27 | 1.3 |
| `tcp-100k` | 134, 111, 122 | 82, 78, 88 | 1.49 | 1.3 |
| `reference` | 43.3, 40.5, 47.9 | 38.0, 37.5, 37.8 | 1.15 | 1 |
| `heavy` | 38.4, 37.6, 41.2 | 38.6, 35.5, 36.4 | 1.05 | 1 |
| `terabit` | 41.5, 41.9, 47.6 | 38.6, 37.8, 39.4 | 1.09 | 1 |

By a mistake in the script, only the new program skipped the steady start in the first three rows, so their first epochs have other links. Those rows cover 1.3 s with a boundary at 1 s.

| wall seconds on all cores | 0.4.0 | b2232251 |
|---|---|---|
| `video`, 12 s | 5.28, 4.72, 4.56 | 3.28, 3.18, 3.43 |
| `heavy-tcp`, 3 s | 4.25, 3.43, 3.40 | 2.95, 2.83, 2.98 |
| `terabit`, 1 s | 8.81, 8.20, 7.54 | 7.20, 7.17, 7.31 |
| `mega`, 90 s | 16.7, 14.3, 13.7 | 11.3, 10.2, 11.5 |
| `reference` | 17.4, 15.6, 14.7 | 16.6, 15.0, 16.7 |
| its first 150 s, on 8 cores | 5.08, 4.12, 3.85 | 4.55, 3.68, 4.61 |

The third pair puts the reference's median 6% above that of 0.4.0, so it was timed again, with 567c9c38 on another machine. The first pair took 15.9 and 14.7 s, and 3.92 and 3.88 s on 8 cores.
Without the steady start in both programs, 1 s of `subscribers` took 11.9 and 6.5 s, and 0.5 s of `backbone` 9.2 and 4.2 s. Then other guests took that machine's cores, and four of the next seven runs reached their timeout.
In those, the reference took 49.8 and 38.3 s with 0.4.0, and 45.2, 38.5 and 31.9 s with the new program. So the two probably tie on the reference, but three clean pairs do not show it.
