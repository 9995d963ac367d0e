# What an event costs on 32 cores

## Problem

An event of `subscribers` took about 100 ns on 32 cores and 35 to 46 ns in a worker with few flows. An hour for the whole run needs 68 ns, with 19% of waiting. The guess was that cache and TLB
misses make the difference. **They make a part of it. A lone worker follows its instruction count, which these steps cut from 535 to 485, for 6% with AVX2 and 2% with AVX-512.
On 32 cores no gain in wall time could be measured, and the hour is missed.**

## The limit

*The thirty-second* is `subscribers` with a thirty-second of its terminals and flows: the load of one worker among 32, with dense tables and without hand-offs. These runs are on an idle virtual
machine with 32 Zen 3 cores and AVX2, before any step below. Independent copies never wait, so they show what the hardware allows.

| run | ns per event, median (range of the copies) |
|---|---|
| the thirty-second, alone | 58 |
| a quarter of that load, alone | 55 |
| the thirty-second, 8 and 16 copies | 59 (59 to 60), 62 (59 to 70) |
| the thirty-second, 32 copies, twice | 85 (65 to 96), 75 (67 to 90) |
| a quarter of that load, 32 copies | 67 (60 to 83) |
| `subscribers` with 16 and with 32 workers | 68, 97 |

- **Alone, the working set hardly matters.** A quarter of the flows saves 3 ns. An event had 535 instructions, so the core executed 9 per nanosecond, which is about three per cycle.
- **The step from 16 to 32 cores costs more than all misses of one core.** Identical copies then differ by up to 48%. That fits virtual cores that share physical ones, though the guest cannot see its topology.
  The 32 copies of the smaller load gain 8 to 18 ns, so the shared cache or the memory adds to it.
- **So the limit of this code on that machine is 75 to 85 ns,** or 2.7 to 3.1 s per simulated second without any waiting. Hand-offs, sparse tables and the lockstep add 12 to 22 ns.

Seven switches on `subscribers` with 32 workers, in three alternated rounds on a busier host of the same kind, agree with that. None changes the cost of an event, apart from the last:

| switch | ns per event | waiting, % of the run |
|---|---|---|
| none | 113, 104, 102 | 16.9, 13.3, 13.1 |
| 8 steps per lookahead instead of 2 | 108, 106, 100 | 11.0, 11.0, 10.1 |
| buckets half as long | 108, 109, 102 | 11.2, 11.9, 11.9 |
| `prefetchnta` for the next bucket | 108, 105, 106 | 11.9, 11.3, 11.6 |
| pinned workers | 107, 104, 106 | 10.8, 10.7, 11.9 |
| `pause` instead of `sched_yield` | 107, 102, 99 | 11.6, 12.4, 11.8 |
| no non-temporal stores | 113, 111, 107 | 12.5, 11.8, 13.0 |

The 8 steps were adopted for runs with at least 8 million events per simulated second and core. They gain little, and cost the reference 14% per event.

## Method

There are no hardware counters. Callgrind counted the instructions of the AVX2 kernel, for 0.5 s of the thirty-second on two processes. Times are from a shared Zen 5, with the variants side by side
as in [tcp-engine](tcp-engine.md#method), as the median ratio of three or four rounds. Two copies of one build differ by up to 2%.
The variant that started last was 3 to 5% slower, probably from page faults of the host. The total and the first three failures were measured again with a rotating order; the times of single steps were not.

## Steps

| step | instructions per event | time |
|---|---|---|
| decoding a bucket in 32-bit lanes, with the endpoint ids | 44 to 35, and 5 fewer later | these three: 5% less with AVX2, 1% with AVX-512 |
| separating calls from hops by vector compression of the sorted keys | 21 to 15 | |
| merging two vectors at once in the sorting network, so that no lane of a minimum is wasted | 34 to 30 | |
| the digest in a loop of its own, with its constants in memory; rounding and maxima in one instruction | 89 to 81 | these two: about 1% less |
| one comparison of the wait per hop, with the stop flags as a mask | 62 to 55 | |
| looking for late calls only if a short link reaches a site | 11 to 0 in a worker with two close satellites | not timed |
| no hash for an empty sample, whose test GCC had dropped; fewer checks in a histogram | 170 to 163, with the applications' checks | within the noise |
| prefetching and streaming imported events; one entry for equal receivers; prefetching a transmitter's receivers | | the hand-off's functions, with 32 workers on 5 cores: 9.2 to 7.7 ns |

GCC 12 twice undid the intent. It rebuilt each vector constant with three instructions in each iteration, and it turned the maximum of the queue rule into a branch that went either way.

These failed:

| attempt | result |
|---|---|
| counting deliveries in batches, with the digest and the sample in vector lanes (commit 8cb002b5) | 484 instructions instead of 485, and 2 to 3% slower. The estimate was 15 fewer: the lists cost what the lanes saved |
| one indirect jump on the number of hops and the kind of the next call, to put both into the branch history and have one misprediction instead of two | 4% slower, and 2% with a guess of whether an ACK follows |
| a direct-mapped cache of addresses before the two tables by node and by endpoint, read in vector lanes (commit 43cab480) | 9 instructions fewer, and 1% slower on the thirty-second. On 32 cores 101, 103 and 91 ns against 107, 116 and 83: undecided |
| a gather instruction for the route codes with AVX-512 | no gain |

Spreading the two lookup tables over 32 times the pages, as in a full run, cost the thirty-second 1 to 3% on Zen 5. That bounds the gain of a compact table there.

## Stalls in `mega`

A timeline of `perf` samples showed single workers that ran for 25 to 500 ms while all others waited.

- **Summing the statistics rows of a flow** used a hash map with a node per flow, and ran after 65,536 rows even if no flow repeated. It took the slowest of five workers over a second at one boundary.
  It now runs only at 8 rows per flow, and has left the profile.
- **The copy of a worker's routes** was made once the lookups had cost as much as the copy. In lockstep, each worker's copy stalls all of them, and `mega` has only 0.5 to 3 times that many lookups. Without any copy,
  its events took 43 ns instead of 45, and the waiting 29 instead of 32 (one run each). The threshold is now 8 times as high, and a worker that passed it copies at the start of the next epoch, when all others do.

## Result

Three alternated rounds on 32 Zen 3 cores of a host with other tenants, in wall seconds, with equal digests. *After* also has the other changes of that time, such as checkpoints within an epoch and split routers.

| run | before (bf0b58f) | after | waiting before, % | after |
|---|---|---|---|---|
| `subscribers`, 2 s, without the steady start | 15.6, 11.2, 11.7 | 12.2, 14.2, 12.0 | 20, 12, 15 | 10, 17, 29 |
| `video`, 12 s | 3.3, 3.4, 3.4 | 3.6, 3.4, 3.4 | 30, 30, 28 | 35, 31, 29 |
| `heavy-tcp`, 3 s | 3.2, 3.4, 3.2 | 2.9, 3.0, 3.2 | 29, 32, 27 | 25, 27, 24 |
| `mega`, 90 s | 23.8, 12.7, 12.9 | 17.4, 18.8, 11.3 | 63, 41, 40 | 50, 56, 41 |
| the same with huge pages for all of `malloc` | | 12.7, 14.2, 10.7 | | 38, 41, 43 |
| `reference` | 16.4, 14.7, 12.8 | 19.0, 14.6, 13.2 | 33, 30, 32 | 36, 26, 31 |
| `reference`, 150 s on 8 cores | 4.2, 4.7, 3.7 | 3.8, 4.7, 3.8 | 27, 27, 26 | 25, 29, 25 |

One run of 20 s of `subscribers` took 4.8 s per simulated second, at 92 ns per event and 25% of waiting. Huge pages were faster on `mega` in all three rounds, always as the last variant; they are not adopted yet.

In one process on Zen 5, side by side with 0.4.0 (three rounds, AVX-512), an eighth of `subscribers` is 1.7 times as fast, `video` 1.6, `heavy-tcp` 1.2, `tcp-100k` 1.2, `feedback` 1.1 and `reference` 0.95.

**What stands in the way:** the profile is flat, with a third in the TCP calls and no line above 1%. Independent copies already need nearly all of the hour's 3.0 s per simulated second on this machine.

## The live event, and the whole program

In 2.5 s of `subscribers` with its live event from time 0, on 8 workers with AVX2, 0.2% of the packets are lost. The general ACK path and the out-of-order receiver take 0.4% of the samples, so the
live event costs its additional events and nothing more. The profile is otherwise that of the steady state. These variants ran [at once](many-workers.md#method) on an eighth of that scenario:

| variant | time over that of the release build, by round | kept |
|---|---|---|
| the engine with `-march=x86-64-v3 -O3 -flto` | 1.00, 0.99 | no |
| profile-guided optimization, trained on the same scenario | 0.95, 0.98 | no, as before. The TCP calls gain nothing from it, so they wait for misses and mispredictions that no layout removes |
| CUBIC called without its virtual table, and inlined | 0.99, 1.02, 1.005 | no |
| that, and the calls inlined into the loop over the hops | 1.04, 1.01, 1.03 | no |

**The load sampler was the one gain.** With more than 32 workers it attributes every 128th event to its router, and each sample waited for two dependent cache misses. No profile of 32 or fewer workers could show that.
It now resolves 128 samples in one loop. On 36 workers, its caller fell from 2.8 to 0.9 ns per event, and the total by 1.7% in both rounds.
