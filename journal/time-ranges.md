# Time ranges

## Problem

On a network with 2 ms round trips, no partition of the reference beats one machine: its 550,000 lookaheads each cost a round trip.
But a network that is started empty reaches the true state within a few epochs, so machines can take different stretches of time.
The difficulty is to keep every byte, and to keep the end of the run short: with 32 machines the whole budget is 9 s.

## Who proves a join, and who merges the statistics

| option | outcome |
|---|---|
| the later range adopts its predecessor's checkpoint and cumulative statistics, as a restart does | not built. The predecessor's values are final only after its own join, so 32 steps of about 0.3 s would run in series |
| the manifest lists one statistics object per segment | not built. Each is 6 MB, so six hours would store 9 GB and merge it at every `fetch` |
| **neighbors are compared while both are provisional; each machine merges only the slice that counts** | equality is transitive, so all comparisons and merges run at once. The manifest gets one object per range |

A comparison takes 0.1 to 0.3 s with its transfer, and a merge of one to four segments 0.11 to 0.33 s. A range does not merge its workers' statistics
while it runs, because on 32 machines half of its segments are discarded.

Every fault and every scheduling decision is one operation on a graph of ranges and joins: stop the heads that an older chain has overtaken, continue
the others from their checkpoints, and split the longest gap. The committed state is a range without segments, so losing the front is no special case.

## The two values that never converge

I first planned to correct the later range's jitter at the join. That needs its first delivery after the join, which may come after a crash and a
restart. Instead, a range detaches the last delay at every boundary, and the statistics carry the first and last delay of each stretch. Normal runs
emit neither unless they resume from such a checkpoint, so the modes can alternate.

Requiring equal highest packet ids for flows with a packet in flight would never join sparse traffic. Only the outcome for the packets in flight is
compared, and then the reordering count needs no correction.

## Fast-forwarding

- **Planner.** At 28 ms per epoch, the last of 32 ranges would spend 2.2 s, and 40 s in a six-hour run. The planner's state is part of the comparison,
  so it can be guessed too: plan one and two epochs from nothing, and accept if they agree. That takes 0.10 s. Acquisition times in the past had to be
  normalized for this. A scheme with a declared state may rely on epoch 0, so it is replayed.
- **Sources.** The gaps of one flow are independent, so they are drawn 128 at a time. This still grows with the start time, but the six-hour run
  took 47 s on 32 machines with a work ratio of 1.09.

## Where the time goes

One range of the reference on 8 cores, in seconds after the leader starts it:

| process runs | scenario loaded | planner guessed | first plan | sources ready | first segment written | each later segment |
|---|---|---|---|---|---|---|
| 0.05 to 0.13 | 0.16 to 0.28 | 0.26 to 0.40 | 0.34 to 0.49 | 0.46 to 0.61 | 1.3 to 1.6 | 0.5 to 1.0, by machine |

The overlap was 2 to 4 epochs in the traced runs. After the last join come the copy of the last trace, which took 0.15 to 0.8 s depending on the pair of
machines, and a commit of 0.2 s. So the slowest machine with the longest overlap sets the time, and machines differ by 1.6 times.

With 256 processes on 32 machines, three seeds first took 8.3, 7.5 and 9.5 s. The final build took 9.7 to 10.8 s, on machines of which half were others. About 0.6 s of the difference is
the estimate, which now plans an epoch in the client; fewer iterations of its fluid model gained nothing measurable. Submitting with a rough estimate and correcting it afterwards was not built.
In two traced runs, two thirds of the machines had finished after 6 s, and a single range ran for the last 1.3 and 3 s. The commit then took 0.6 s.

On 125 machines, `auto` stopped at one machine per two segments, and so put 1,000 processes on 40 machines: 19.5 and 16.9 s, against 13.1 s with 80 ranges. A given layout now gets one machine per segment.

## Slow machines

In the simulated scheduler, with 804 epochs on eight machines of which one is four times slower (416 ticks alone, 111 at best without overlap):

| policy | ticks |
|---|---|
| split the longest gap in half | 152 |
| split by measured speeds | 132 |
| also move a chain to a much faster idle machine | under 130 |

## Ranges that share a machine

If they never join, a front with an eighth of the cores has lost more than the whole run's time before the first comparison. So two ranges first test
convergence with half the machine each. That costs the good case about five epochs and a restart. I chose the bound on the bad case over that.

On a 32-core machine the reference then takes 22 to 24 s, no better than without ranges. The profile shows why: 32 workers need 94 to 100 ns per event
where six need 65 to 70 on `heavy`, as if two virtual cores shared one physical core, and the work ratio is 1.35. Events and waiting alone come to 18 s.
Auto could not be made to win there without a faster event loop.

## More processes than cores

1,000 processes on 32 machines are 31 per 8 cores. Wall time of 45 s of the reference, as the mean over eight machines:

| tried | seconds | control |
|---|---|---|
| wait until 0.6 lookaheads are available | 6.16 | 5.90 |
| `SCHED_BATCH` | 5.62 | 5.90 |
| smaller groups of short links | 5.37 | 5.90 |
| pin each process to a core | 5.31 | 5.90 |
| **pin, and partition first by core and then by process** | 5.14 | 5.83 |

With one process per core (90 s; control 4.89 s), lowering the workers' priority gave 4.78 s, `SCHED_IDLE` 4.64 s, shorter spinning 4.86 s and pinning 4.96 s.
`SCHED_IDLE` would starve a run beside any other program, so none was kept. With seven processes (control 4.90 s), one or two planner threads gave 5.02 and 4.97 s.
