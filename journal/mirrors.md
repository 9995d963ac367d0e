# Mirrors: the data plane

**Problem.** On real machines the workers of `subscribers.toml` computed for 45% of their time and waited for other machines for 40%: for the tail of the round trips, and for
[whichever machine was slow at the moment](critical-path.md). If two machines execute each partition, a receiver can use whichever is first. That needs two things: events must be used exactly once without
waiting for either *twin*, and the twins must never differ in a decision that others see. [Commits and scheduling](mirror-commits.md) have their own entry.

## Using each event once

The encoder of a stream keeps the last packet of each flow, so a frame can be decoded only after all earlier ones. And a worker's steps, which were the frames' boundaries, end wherever its inputs happen to be.

| option | result |
|---|---|
| decode both streams, and drop the events that the other twin has delivered | not built. It needs nothing of the sender, but decodes every event twice and looks each up twice |
| decode both, and take each interval of arrival times from the twin that first covers it | not built. It also holds events until their interval is safe, which in a full queue is long |
| an encoder without state | not built. It gives up the differences that make an event 8 bytes instead of 64 |
| number the events of a stream | impossible. The engine emits a batch and the events that left it in an order that depends on the steps |
| **end frames at fixed simulated times, and sort them** | chosen. The relay counts frames per stream and drops the later copy. The wire needs no sequence number |

In a profile of a tenth of `subscribers` on four partitions, the sort took 0.5% of all samples, beside 1.2% for encoding and 1.0% for decoding. It is a counting sort by the flow's hash.

Snapshots are not sorted. They are rare and large, so the relay takes those of a stage from the twin that finishes first.

**The price is an invariant of the engine:** all 64 bytes of an event must be independent of timing, not only the bytes that affect results. Two violations were found.

- The index of an attachment comes from a free list. The sorter clears it.
- A bucket that contained the convergence of the routes removed the source routes of all its packets, but not of those that arrived after it had opened. Over 200 random scenarios missed that before one failed. The tests now give
  the twins different bucket sizes and instruction sets, and a test of this case then failed at once.

The timers of queue disciplines depend on the length of a bucket, and so do the results of reductions. That length comes from event counts, so it must stay independent of measured times.

A twin can overtake the other only after their hashes have been compared, so a worker never decodes a mixture of different streams.

## Deciding alike

| option | result |
|---|---|
| the twins of the first machine agree on measured values | rejected. One would wait for the other, or for the leader to declare it dead |
| **no measured time enters a decision** | chosen. Planner messages are then equal, and are merged like events |

So a job with mirrors has no automatic halo, does not shrink the share of a slow machine, and cannot take a checkpoint on request. Its cuts use the path of the tests' seeded cuts, at times from the model of the wall time.

A barrier orders the relays' new placements before the first snapshots of a cut. A lagging twin is not part of any barrier, and would have routed snapshots by the placement of the next epoch, which had the same stage number.
So that placement is not published while a cut is planned before it.

## Bounding the lag

A slow twin has all its input. As events it would take eight times the memory, so its relay holds the frames. The first idea was to stop reading, but that also stops pings, planner messages and hand-offs. The second was to let the twin end
itself, but both twins of a machine hold input if a neighbor does not depend on them. Only the sender sees both, so it compares their backlogs.

## Emulated machines

`bench/emulated-cluster` on 32 virtual cores, with a round trip of 2 ms and 3 s of a tenth of `subscribers`. Wall seconds per simulated second, after 1.2 s of start-up. Nodes have 4 cores and 3 workers, which leaves one core for the
relay and the tunnel. The first row has three runs, which differed by under 5%. The others have one.

| conditions | partitions | no mirrors | mirrors, 8 promises per lookahead | mirrors, 4 promises |
|---|---|---|---|---|
| tunnels pause for 5% of the time, 2 of 8 nodes noisy | 4 | 2.06 (2.66 with 8 partitions) | 1.98 | 1.85 |
| tunnels pause, quiet nodes, but the host itself was contended | 4 | 2.10 | 3.15 | 1.99 |
| no pauses, no stalls | 4 | 1.58 (1.39 with 4 promises) | 1.96 | 1.75 |
| all nodes noisy | 4 | 3.12 | 2.26 | |
| tunnels pause, nodes with 2 cores and 1 worker | 8 | 2.99 | 2.36 | |

- **Mirrors remove most of the dependence on noise,** but start a quarter behind. They double the packets, and busy twins probably took the sibling threads of the host's cores.
- **Packets cost more than lookahead.** Four promises instead of eight gained 7 to 11%, so jobs with mirrors send four.
- The first export interval was a power of two, which could lose a quarter of the lookahead to rounding. It is now a quarter of the lookahead itself. The table predates that.

## After the runs on real machines

There, a run without load was limited by the threads that waited. With six polling workers per machine it took 1.3 to 1.9 s per simulated second, and 2.0 to 2.2 if they never slept. Workers that slept after their 20 µs of spinning took 1.0 to 1.1,
and 0.83 to 1.02 with a relay that did not spin either. At full load that gave 2.48, 2.26 and 2.66 against 3.09, 2.68 and 2.54. Runs without mirrors became slower, so only jobs with mirrors sleep that way.

The guess from the emulation, that packets set the pace, was wrong there: 2, 4 and 8 promises per lookahead took equally long. So these were not pursued:

| idea | why not |
|---|---|
| send to the second twin only what it has not acknowledged after a round trip | it saves bytes, and adds latency, which is the limit |
| write only every 5 ms to and from a twin that lags | built, but never timed, and discarded. A run whose twins all kept up was no faster than one in which four lagged |
| a finer export interval | four intervals are 2.097 of the 2.10 ms of lookahead, so only channels with longer delays lose to rounding, and eight promises gained nothing |

What remains is slack. A promise has one lookahead, about 3 ms of wall time at the pace of the busiest worker, for a crossing of about 1.9 ms and the receiver's next step of 0.8 ms. Any longer delay in both twins is lost.
Untried: promises per pair of workers, which would let a receiver mix the twins by worker and use each pair's own lookahead, and a worker that wakes the relay instead of its poll every 100 µs.
