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

On 125 machines, `auto` stopped at one machine per two segments, and so put 1,000 processes on 40 machines: 19.5 and 16.9 s, against 13.1 s with 80 ranges. A given process count now gets a core for each process, on at most one machine per segment.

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

## Placing ranges by the load

Epochs until a range that starts empty has the state digest of an earlier one (one process, one run each):

| scenario | surge | start epoch: overlap |
|---|---|---|
| `hotspot.toml` | 2.5 times the events, in epochs 3 to 9 and 10 to 16 | 4: 7, 6: 6, 11: 6, 13: 4 |
| `reference.toml` | 1.1 times, in epochs 20 to 27 | 20: 4, 23: 2 |

All four ranges of `hotspot.toml` joined within two epochs of the end of their surge. So a surge costs twice: its epochs are slower, and
more of them are repeated. The client now sends the scheduled packets by slice of time, which needs no plan. `RangeForecast` weights
the segments by them, and lets a range converge more slowly in proportion to the load above the lower quartile, by at most a factor of 2. My first
version used the median, which in `hotspot.toml` is the surge itself. A bisection finds the least work per range that covers the run.

In the simulated scheduler, with 80 epochs of which 16 have 3.1 times the load, the run takes 29.2, 24.3 and 15.5 segment times on 4, 8 and 32 machines,
against 31.2, 28.3 and 19.0 with even spacing. This was not measured on machines.
No placement shortens the longest overlap: if a surge never forgets, one range must execute all of it.

## The bound when ranges stop joining

Ranges that share a machine evenly all join at the end of the run. If they fail then, the front has spent the whole time on a share of
the cores, and no limit on the overlap can repair that.

| option | outcome |
|---|---|
| start a second range one segment after each, as an early test | not built: two empty starts can agree where neither agrees with the true state |
| pause the later ranges whenever the front has lost too much | not built: the front collects their gain only as it reaches them, so it would run alone most of the time |
| **waves, each as long as the remaining slack allows** | the slack is 15% of the run, less what the front has lost, plus what joins have gained. It grows with each wave |

Time over that of one machine, in the simulated scheduler, where a start costs 1.5 segments and a machine has 4 cores. The simulation
uses the scheduler's own model of the slowdown, so it checks the accounting and not that model.

| epochs, machines, ranges | only the trial joins: before, after | all join: before, after |
|---|---|---|
| 80, 1, 2 | 1.64, 1.05 | 0.95, 1.05 |
| 80, 1, 4 | 2.72, 1.05 | 0.95, 1.05 |
| 80, 2, 8 | 2.47, 0.98 | 0.60, 0.58 |
| 400, 1, 4 | 1.76, 1.14 | 0.81, 0.89 |
| 400, 2, 8 | 1.51, 1.14 | 0.43, 0.48 |

The bound costs the good case about 10%. Where no wave is affordable, the trial is pure loss, so `auto` no longer shares machines there.
With one range per machine nothing changes.

## A cheaper fast-forward

Advancing the reference's sources to 1,100 s passes 353 million packets. Summing whole blocks of gaps, instead of listing send times, cut that from 1.45, 1.44 and 1.14
CPU seconds to 1.17, 1.17 and 0.98, with both builds sharing a core. Drawing the random numbers alone takes 0.82 to 0.99, and the send times depend on every one of them.
The planner now guesses the state before the range's first epoch, not the one before, which spares one of four choices of links.

## Ranges that never join, with the vector engine

With `handover.scheme=nearest`, the reference took 58 s with time ranges on three machines, against 36 and 47 s on one of them, and elsewhere 41 s against 28 s for `run`.
Most of that was the comparison: machines differ by 1.6 times, and `run` makes no second copy, which a slow partner delays by up to 6 s. With the front on the machine of
the normal run, the times until saved were 36.3 and 31.1 s against 34.9 and 33.2 s. But the front executed 1.11 times as slowly with seven processes, and 1.16 times with eight.
Two causes: a checkpoint at every epoch (8 and 21% more CPU time than none, in two pairs with two processes), and the daemon's merge for each commit, which stalls all workers in lockstep.

| option | outcome |
|---|---|
| continue as a normal run once the others are abandoned | not built: that is after 34 to 62 of 80 epochs, and costs a restart |
| every range omits boundaries outside its overlaps | not built: a commit or another join can pass a join's epoch, so a slice would start where its range has no boundary |
| **only a range that starts at the proved time omits them** | nothing joins such a range, and it is removed if it leaves the front's chain. A front that started empty restarts once the others are abandoned, if 30 segments remain |
| **merge into one total on all cores** | one `Statistics` instead of four. Only the ends of the delays need the order of time. Not timed alone |

Afterwards, until saved, alternated with one machine: 42.0, 41.9 and 37.1 s against 43.0, 37.3 and 41.8 s on eight machines, and 41.7 and 42.8 s against 42.6 and 43.1 s on two.
The noise between hours exceeds the gain of these changes, so only the simulated scheduler shows it.

## The timeline on 32 machines

The reference with 256 processes, from temporary timestamps in all processes. Seconds after `submit` starts, for a fast machine:

| until | step |
|---|---|
| 0.04, 0.12, 0.16 | the client has loaded the scenario, planned an epoch, and solved the fluid model |
| 0.21 | the run is uploaded and recorded, and the ranges are placed |
| 0.25, 0.29, 0.32 | the machine process runs, has loaded the scenario, and has forked |
| 0.38, 0.43, 0.46 | the planner's state is guessed; the first epoch is planned and placed |
| 0.52 | the sources are ready. The median machine needs 0.6 to 0.8, and the earliest of a run 0.36 to 0.69 |
| 1.02 | the first segment is written. The median is 1.4, and the slowest 1.7 to 2.6 |
| about 4.9 | the last range has joined, after seven or eight epochs. An epoch takes 0.37 s, plus 0.16 s for each trace received and 0.10 s for each sent |
| about 5.6 | the last trace is copied (34 MB in 0.15 to 1.5 s, by pair of machines), and committed |

With 1,000 processes, an epoch takes 0.73 s, of which about 40% is in the kernel, and the first segment ends at 2.1 s.
The upload takes 0.02 s, so moving it beside the estimate gains nothing. Only admission without an estimate could save the client's 0.12 s.

| tried | result |
|---|---|
| each worker touches and frees 96 MB while it waits for the first plan | the first segment ends at 1.07 to 1.23 s against 1.12 to 1.34 s, and the first event is later. A first touch costs 3.5 ms per MB, a second one 0.05. Dropped |
| no pinning | an epoch takes 0.41 to 0.46 s against 0.38 to 0.42 s |
| no copies until all ranges have joined | an epoch takes 0.35 s instead of 0.45 s, and the end 1.5 to 3.4 s instead of 0.5 to 1.7 s. Dropped |
| copy and merge during the comparison, compare in place, and do not read the copies again at the commit | a comparison takes 0.03 to 0.07 s instead of 0.19 s after its transfer. With the next row, whole runs were no faster: 5.6 to 6.7 s against 5.7 to 6.6 s |
| move an overdue range to a faster machine at its next boundary | 6.03 s against 5.99 s, as means of five. A move costs a start, and the idle machine's speed was measured before the copies began. One run with 1,000 processes lost 2.5 s. Dropped |
| **copy to machines that have finished, two objects at a time** | 5.8, 6.4, 5.6, 5.7 and 6.7 s against 6.0, 7.1, 6.3, 5.9 and 6.9 s |
| **commit a short run every 6 s** | commits made the front's epochs take 0.6 to 1.0 s, so that it sometimes ended last. Not timed alone |

The first three rows are from 23 epochs on eight machines, which gives each range the same length. Copies outside the fixed pairs make it likelier that two
failures lose an object, which is then recomputed. So only runs with at most four segments per machine make them.

On another 32 machines, the final build took 5.4 to 7.2 s (median 6.1) and 8.1 to 10.4 s (median 9.4), where the build before these changes and some of the engine's took
6.1 to 6.7 s and 9.2 to 10.7 s. The aims were 5 and 7 s. The limit is the longest overlap, of five or six epochs, on whichever machine gets it.

In the surge of docs/performance.md, an epoch takes 1.2 s and every epoch already starts a range on 32 machines. The longest range executes eight or nine of those epochs, whatever the placement.
