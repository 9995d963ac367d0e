# The vector engine

The event loop of 0.2.0 followed a pointer from each event to its packet, its route and its transmitter, and did sources and output between
hops. Tuning it had stopped paying ([event-loop.md](event-loop.md), [source-routes.md](source-routes.md)). A prototype for the reference alone,
without planning or a disk, ran 2.3 to 2.9 times as fast, and the aim was 2.5 times for whole runs. **The result is 1.7 to 2.0 times.**
`docs/architecture.md` describes the engine. This file has the options and their numbers, and [engine-tuning.md](engine-tuning.md) the later ones.

Figures are for the reference in the partitioned mode on 8 cores, unless stated. *ns* means core-nanoseconds per packet event.

## The machines

All are shared virtual machines, whose cores are hyperthreads with a busy sibling. That decided several options.

| measurement | result |
|---|---|
| a short loop of dependent loads | 3.3 ns per iteration, or 1.5 with an idle sibling |
| load latency by working set | 5 ns up to 512 KiB, 20 ns at 2 MiB, 170 ns from 4 to 8 MiB on |
| independent random updates | 2 ns up to 4 MiB, 15 to 20 ns beyond 16 MiB |
| time in which a core does not run | 1.3 to 11%, and in lockstep each gap stops all workers |
| first touch of memory | about 200 MB/s |
| the prototype, one worker | 20 to 45 ns, of which the loop takes 14 to 31 and typically 21 |
| the prototype, eight workers | 49 to 56 ns |

## The design

| question | options | choice |
|---|---|---|
| size of an event | 32 bytes, with an index into a table of the source's worker, as in the prototype; 64 bytes that hold everything | 64. The documented limits need 213 bits before any route. TCP needs a header, and a packet may end on a machine that lacks the source's table |
| order of the output | the source's table; a radix pass by flow at the destination | the radix pass, for the same reason |
| buckets | | lists of 4 KiB chunks, and a bitonic sort of the keys |
| queue rule | vector lanes with conflict detection; a scalar pass over transposed columns | scalar. Several packets for one transmitter need no special case, and a per-packet scheme reads exact queues. Conflict detection was not built |
| delay, digest and next bucket | | vector lanes, from one source for AVX-512, AVX2 and SSE2 |
| sources | | 8 bytes per packet, drawn flow by flow before the lockstep, and expanded from a template when due |
| UDP deliveries and drops | | no events: they change no later packet |
| routes | | in the event: 48 hops for UDP, and 16 for TCP and echoes |

Checkpoints keep their format.

## Steps, and what each gained

| step | before | after |
|---|---|---|
| events by value, with sources and output outside the lockstep; scalar route decoding | 7.6 to 8.0 s for 150 s | 5.3 to 5.8 s |
| transposed columns, and vector route decoding | loop 28 ns | 21 to 23 ns |
| prefetch all transmitters of a bucket before sorting it | | about 1 ns less |
| rings between workers, instead of inboxes | events 60 ns | 52 ns |
| all workers step to the same bucket boundaries | 36,000 rounds per epoch, events 47 ns | 19,000 rounds, 39 ns |
| prefetch the next bucket (`heavy`) | indexing 6.7 ns | 1.9 ns |
| buckets of about 800 events (`heavy`) | 43 ns | 40 ns |
| pin the workers, and balance them by measured time | waiting 26 ns | 21 ns, about 5% of the run |
| sites that keep their worker are not serialized at a hand-off (`epoch_s = 0.1`) | hand-off 296 ns | 166 ns |
| persistent threads for link planning and link output (`kuiper-k1`, 2,000 epochs) | 1.8 to 2.1 s, slower than 0.2.0 at 1.6 to 2.0 | 1.3 to 1.75 s |

These gained nothing measurable:

- Buckets of 2^19 instead of 2^20 ns, and other step sizes.
- Three threads per core for sources and output: 8.7 s against 8.2. The planner already uses the idle time.
- Balancing by measured time without pinning, probably because a slow core does not stay with one worker.
- Touching fresh pages during long waits, and weighting packet ends in the predicted load. Both were kept.

## The replicated mode

With the new kernel alone, 256 and 1,000 processes on 8 machines took 67 and 79 s. Replicas then began to hold back the events of the small
owners, which otherwise wake for a few events each. For 450 s of the reference, that gave 20.3 and 31.6 s. Six replicas per machine instead of
seven, and long buckets for the owners, gave 19.2 and 22.2 s. The slowest machine sets the time: with one stalled host, the same runs took 45 and 55 s.
Alternated with 0.2.0 on the same 8 machines, the whole run took 47.5 s against 81.4 with 256 processes, and 53.1 against 89.4 with 1,000.

## Results

Whole runs against 0.2.0, alternated on one machine per row, on seeds 701 to 703, with equal digests except for TCP, whose model changed.

| run | 0.2.0 | vector engine | median ratio | aim |
|---|---|---|---|---|
| `reference` | 51.5, 42.3, 47.7 s | 25.1, 23.9, 25.8 s | 1.85 | 2.5 |
| the same, one pair on each of two slower machines | 57.2, 55.8 s | 32.6, 32.6 s | 1.73 | |
| eight one-process runs of 120 s side by side | 39.3, 45.9, 44.7 s | 26.3, 26.1, 26.8 s | 1.67 | 3 |
| `heavy`, 8 s | 22.3, 21.6, 23.9 s | 12.8, 11.9, 10.4 s | 1.82 | 2 |
| `terabit`, 0.6 s | 23.2, 22.2, 21.8 s | 13.3, 13.2, 13.6 s | 1.69 | 2 |
| `mega`, 60 s | 41.2, 32.5, 33.0 s | 25.9, 25.8, 25.9 s | 1.27 | 2 |
| `storm`, 600 s | 36.2, 35.4, 39.1 s | 22.1, 24.6, 19.2 s | 1.64 | 2 |
| `hotspot` | 25.0, 25.8, 26.1 s | 15.3, 16.2, 14.8 s | 1.64 | 2 |
| `polar` | 10.4, 10.5, 10.2 s | 7.4, 8.2, 7.4 s | 1.38 | 2 |
| `feedback`, 300 s | 202, 203, 197 ns | 159, 177, 155 ns | 1.27 | 2 |
| `video`, 6 s, on a host that slowed down halfway | 415, 384, 800 ns | 321, 576, 559 ns | 1.29 | 2.5 |
| `queue_aware`, 300 s | 18.7, 17.4, 18.0 s | 15.6, 11.3, 15.8 s | 1.20 | 1.5 |
| `elb`, 300 s | 18.0, 19.1, 19.4 s | 12.0, 12.7, 14.5 s | 1.50 | 1.5 |
| `geographic`, 210 s | 23.9, 22.8, 20.3 s | 22.4, 21.5, 18.2 s | 1.06 | 1.5 |
| 2% of the lasers fail, 450 s | 22.9, 22.3, 24.2 s | 14.1, 13.5, 13.7 s | 1.64 | 1.5 |
| `hop_sample = 1`, 300 s | 26.9, 28.0, 26.8 s | 21.9, 20.8, 20.5 s | 1.31 | 1.5 |
| `epoch_s = 0.1`, 10 s | 7.1, 7.0, 7.0 s | 4.9, 5.0, 5.2 s | 1.41 | |
| `small` | 0.30, 0.26, 0.26 s | 0.20, 0.20, 0.16 s | 1.5 | 1 |

The largest process of the reference grew from about 330 to 560 MB.

## What limits it

The loop is as fast as the prototype's on the same machine. A whole run takes 55 to 75 CPU ns on eight cores, planning and the disk included,
where the prototype takes 49 to 56 without them. So 2.5 times was not available from this design on these machines.

Of an epoch's 370 ms, the lockstep takes about 270, with 30% of that spent waiting for a neighbor. Output takes 55 ms, sources 15 and planning 30.
The profile is flat: completing hops takes 9.6 ns, the sort 2.7, the queue rule 2.7 and indexing 2.4. One process alone takes 41 to 45 ns.

- With `hop_sample = 1`, sorting and encoding the rows dominate.
- A per-packet scheme is still one virtual call per hop.
- TCP endpoints still miss the cache despite prefetching, and the send jitter adds a calendar entry per packet, which is not counted as an event.
- On 32 cores, 300 s take 4.6 to 7.5 s with 12 to 26 processes, against 6.7 and 8.0 s before. More than 12 processes gain nothing.

Not built: writing the previous epoch's output during waits. The busiest worker waits only about 35 ms per epoch, so the estimated gain is 8 to 11%.

## Checks

`release_comparison.py` compares every export with that of 0.2.0. All 600 random scenarios agreed. On the same build, 400 local ones with crashes,
60 on a loopback cluster and 100 in time ranges agreed with the sequential simulator, which shares no code with the kernel.

Two faults were found on the way. The window protocol did not advance the clock to the end of the epoch, so the last packet ends went
unrecorded; the tests found that. And recording deliveries overwrote the measured load of each TCP flow with 0. That changed only the
placement, so no digest showed it; a review found it.
