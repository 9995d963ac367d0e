# Tuning the vector engine

The [vector engine](vector-engine.md) was 1.7 to 1.85 times as fast as 0.2.0, against an aim of 2.5. This entry has the attempts to close that gap.
All runs are partitioned. *ns* means core-nanoseconds per packet event.

## Method

One run on a shared virtual machine varies by 10%, which hides most steps. Three instruments helped:

- Alternating three runs of each variant on four or five machines, for what depends on eight workers.
- Running two builds at once on one core, under `perf`, on an eighth of a scenario. That is one worker's working set. Two copies of one build
  differed by 1.5%. With real-time slices of 100 ms instead of the normal scheduler they differed by 17%.
- A timeline of `perf` samples for each core, and a list of the hottest single instructions. The list found stalls that no profile by function showed.

## Where the time went

In a profile of the reference, events took 33% of the core time, output 7%, sources 2%, the machine process 9%, and page faults and other kernel work of
the workers 6%. The rest was waiting and start-up. In the timeline, one worker is busy without a break for 100 ms or more while the others wait
half of the time, and then another takes that role. So the lockstep follows whichever core is slowest, probably because its sibling hyperthread is busy.
One step of slack, 14 microseconds, cannot average that out.

On an idle core and with all data in the cache, indexing takes 1.8 ns, the sort 1.9, loading 0.7 and completing the hops 5.1, of which the digest is 1.
With a busy sibling each takes 1.6 times as long. Huge pages hardly help: one line on each of 2,048 pages costs 7 ns with and without them,
so the hosts seem to map small pages. Many samples land on prefetch instructions, which wait for the page walk.

## Scheduling

Mean wall seconds for 300 s of the reference, over three runs on each of four machines:

| variant | time | decision |
|---|---|---|
| planning starts after the last hand-off | 9.17 | |
| planning starts when the last worker has executed the epoch, beside the output | 8.96 | kept; the next rows build on it |
| the machine process at nice 10 | 9.22 | no |
| pinned workers, without balancing by measured time | 9.04 | |
| no pinning | 9.08 | kept, see below |
| 26 microseconds more lookahead, the serialization of the smallest packet: 20% fewer rounds | 9.09 | no |
| larger contracted groups, for a lookahead of two whole buckets: 25% fewer rounds | 8.84 | no: within the noise, and a risk to the balance |
| 7 and 6 processes | 9.06 and 9.40 | |

**Pinning was a mistake.** It had seemed to gain 5%. Beside one busy process, 90 s of the reference took 8.7 s pinned, 4.7 s unpinned, and 7.8 s with 0.2.0.
Beside three, they took 17.6, 5.9 and 9.2 s. The collector has the same effect on `mega`: 90 s took 32 to 35 s pinned, and 27 to 28 s unpinned.

A later comparison suggested that pinning had gained after all, so an adaptive form was built: a worker leaves its core when it gets under 75% of it for 30 ms,
and returns with exponential backoff. It did no harm beside busy processes (6.8 against 6.6 s with one, and 8.5 s for both with three), but it gained nothing, and was dropped.
Median seconds of three or four alternated runs:

| run | before this entry | unpinned | unpinned, balanced by time | adaptive | adaptive, balanced |
|---|---|---|---|---|---|
| `reference`, 450 s, on a quiet machine | 11.7 | 11.7 | 12.2 | 12.2 | 12.6 |
| the same on a noisy one | 13.8 | 15.5 | 14.5 | 12.9 | 13.2 |
| `feedback`, 200 s | 8.9 | 8.6 | 8.8 | 8.8 | 8.6 |
| `elb`, 150 s | 6.6 | 6.3 | 6.7 | 6.4 | 6.8 |
| `hop_sample = 1`, 105 s | 9.1 | 8.7 | 8.7 | 8.6 | 8.3 |

The first two columns also show that **all of this entry's steps together do not measurably speed up the reference on eight idle cores.**

Six workers are almost as fast as eight, which suggests giving two cores to the output. From these phase times, that would gain 10 to 14%, and output during
waits about 7%. Neither was built. The output of an epoch updates the receivers' histories, which its checkpoint needs, and the replicated mode
already has its output in other processes. [An earlier attempt](waiting.md) at output during waits was slower.

## Instructions and cache misses

| step | scenario | before | after |
|---|---|---|---|
| prefetch node indices while indexing, transmitters during the sort, and shared queues while loading | an eighth of `reference`, those functions | 16.2 ns | 14.8 ns; not visible in whole runs |
| sort the packet ends straight from their chunks | the same | 3.3 ns | 2.7 ns |
| append sampled hops to one array, compare rows without a store-forwarding stall, and reserve each block | the same, in all | 40.8 ns | 39.0 ns |
| the same | `hop_sample = 1` | 120 ns | 121 ns: the partitioning pass costs what the append saves |
| the kind of a bypass limit in the transmitter, and a repeated transmitter as a predictor of a decision | `queue_aware` | 69 ns | 61 ns |
| the same, with a further prefetch stage and an inlined distance | `geographic` | 261 ns | 214 ns |
| TCP batches: jitter in vector lanes, a sliding prefetch, and cheap ties for bursts | `video`, `feedback`, whole runs on five machines | | a median of 4% and 7% less |
| three prefetch stages instead of a table of addresses | an eighth of each | 185, 141 ns | 183, 140 ns; kept because it is simpler |
| non-temporal stores of arrivals once the calendar exceeds 4 MiB | `heavy`, `terabit`, four machines | | 3 to 6% less, and from 1% more to 16% less |
| no records for the packets in flight at the end of the run | 0.3 s of `terabit`, with the unpinning | 10.5 s | 9.6 s |

These gained nothing, or at most 2%:

- Separate loops for finding an arrival's slot and for copying it; other prefetch distances.
- Non-temporal stores for imported events too, and a threshold of 2 MiB.
- Buckets of half and of twice the size; lists of 4,096 and 65,536 packet ends instead of 16,384.
- Huge pages for all of `malloc`.
- No checkpoints, on the reference. On `mega` and with `hop_sample = 1`, they cost 4 to 10%.

## 32 cores

| run | wall seconds |
|---|---|
| 300 s with 26 processes, the default | 5.0, 4.4, 4.8 |
| with 16 | 4.5, 4.5, 4.8 |
| with 8, 10 and 16, whose sources and output use the other cores (medians) | 6.2, 5.2, 4.6 |
| the whole reference, alternated with 0.2.0 at 23.4, 24.4 and 30.0 | 12.4, 18.4, 17.2 |
| with `--time-ranges auto` and 32 processes | 18.2, 20.2, 33.7, 17.5 |
| with 24 processes, which is now the default for ranges | 13.9, 13.8 |

With 26 workers a step has 100 events, an event costs 62 ns instead of 36, and waiting costs as much again. More threads for sources and output save 2 ns of those, so they stay off.
Confining each of four runs to eight cores gained nothing (11.3 and 9.9 s, against 12.4 and 10.2 s). The aims of 9 s, and 12 s with ranges, are missed.

## The result

Version 0.3.0 against 0.2.0, alternated on seeds 801 to 803, which no tuning had used. The ratio is that of the medians. Digests are equal, except with TCP, whose
model changed; those rows compare core-ns per event.

| run | 0.3.0 | 0.2.0 | ratio | aim |
|---|---|---|---|---|
| `reference` | 31.9, 31.3, 32.6 s | 58.3, 55.6, 54.8 s | 1.74 | 2.5 |
| the same on another machine | 34.4, 36.4, 34.6 s | 61.0, 58.7, 56.8 s | 1.70 | 2.5 |
| eight one-process runs of 120 s | 19.7, 21.2, 20.5 s | 34.3, 33.6, 32.2 s | 1.64 | 3 |
| `heavy`, 8 s | 10.9, 11.1, 13.3 s | 22.3, 23.7, 22.0 s | 2.01 | 2 |
| `terabit`, 0.6 s | 9.2, 9.2, 9.0 s | 16.3, 16.8, 17.8 s | 1.83 | 2 |
| `mega`, 90 s | 34.9, 34.8, 37.3 s | 62.5, 60.8, 61.9 s | 1.77 | 2 |
| `storm`, 600 s | 19.7, 18.6, 21.7 s | 35.6, 28.3, 35.7 s | 1.81 | 2 |
| `hotspot` | 18.4, 18.6, 19.7 s | 30.1, 31.9, 32.9 s | 1.72 | 2 |
| `polar` | 6.9, 6.8, 7.7 s | 9.6, 9.4, 9.3 s | 1.36 | 2 |
| `feedback`, 300 s | 150, 187, 182 ns | 188, 230, 233 ns | 1.26 | 2 |
| `video`, 8 s | 192, 186, 163 ns | 270, 279, 211 ns | 1.45 | 2.5 |
| `queue_aware`, 300 s | 11.5, 10.0, 13.4 s | 15.2, 14.1, 17.9 s | 1.32 | 1.5 |
| `elb`, 300 s | 9.4, 9.0, 14.1 s | 14.7, 13.7, 19.2 s | 1.56 | 1.5 |
| `geographic`, 210 s | 19.3, 20.0, 24.9 s | 20.3, 20.0, 27.1 s | 1.02 | 1.5 |
| 2% of the lasers fail, detected at a boundary, 450 s | 10.4, 10.9, 12.4 s | 19.2, 17.8, 20.1 s | 1.76 | 1.5 |
| `hop_sample = 1`, 300 s | 22.0, 21.3, 21.7 s | 27.5, 26.6, 26.5 s | 1.23 | 1.5 |
| `epoch_s = 0.1`, 10 s | 3.6, 3.9, 3.6 s | 7.5, 7.2, 7.0 s | 2.0 | 4 |

[The baseline](baseline.md#version-030) has the runs on clusters.

## Faults found afterwards

- Each pass over the packet ends adds a row for every active flow to the epoch's statistics, which went to the collector as one frame. With 1.8 million
  flows in one process, that exceeded the inbox and failed the run. Frames now travel in parts. The rows of each flow are now [summed](bugs/080-estimates.md).
- The faster [event encoder](many-machines.md) predicted the next packet id with a carry into bit 32, and the decoder without. A review found it.

## TCP

A TCP batch still calls its endpoints in time order, between the hops. Calling them all first would execute events out of order. Calling them all later is
wrong, because a timer that one call sets may send before that call's own jitter has passed. A call touches four random pages, and each of its packets enters the calendar
once more than it has hops. No function but the state machine itself, at 15%, has more than 8% of the samples of `video`.
