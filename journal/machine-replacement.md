# Replacing slow machines

**Problem.** One machine was [31 to 60% of the critical path](critical-path.md), and not always the same. A run kept the machines of its first probe, so one that was stopped 90% of the time slowed it 11 times until its end.
Moving a run meant a suspension and a start-up of 5 to 11 s. [The manual](../docs/replacement.md) describes the result.

## The switch

| option | verdict |
|---|---|
| suspend and start again | kept for nodes that lack the memory for a standby |
| a second process on each machine that loads, plans and places ahead | chosen. The takeover is a second job for the same process, so the leader treats it like an adoption, and the record and its fence are unchanged |
| the staying processes keep their scenario and plan, and only connect to the spare | not built. It would save the second scenario and the repeated planning, but the bus, the relay and the workers are all sized for fixed peers |
| a standby at the least CPU priority | not tried: a process cannot raise its priority again, and on saturated cores it would never be ready |
| a permanent standby against failures | rejected: it cannot know which machine will fail. One starts after 1.2 s of silence instead |

A standby that meets another epoch gets a new planner, because a plugin's scheme may assume that it restores its state into a new instance. It compares the planner's saved state, not only the epoch.

**Reading the checkpoint.** Every machine copied and decompressed all objects. Now one machine reads each, and sends the others their records. That also shortens ordinary restarts.

The full `subscribers` without the steady start, 11 simulated seconds, on eight nodes with four cores of one idle machine. Seven run three workers each. After 14 s, one is stopped for 80 ms of every 100
(`bench/replacement.py`, case `paused`, with a hold time of 12 s). Three alternated rounds with one digest:

| | every machine reads all | one reader per object |
|---|---|---|
| preparation, while the run continues | 5.8, 3.5, 2.8 s | 3.1, 3.3, 2.7 s |
| from the request for the checkpoint to the first report of new events | 5.8, 4.8, 3.6 s | 4.2, 4.1, 3.4 s |
| from the fault until the rate is within 1.2 times of normal | 28.5, 24.2, 27.0 s | 24.2, 23.2, 23.4 s |

The second column also has half an hour of other changes. These nodes have no limit on their bandwidth, which favors the first.
**The aim of a pause under 3 s is missed here.** The figure includes 1 to 2 s in which the stopped machine reaches the cut and writes its checkpoint, and up to 0.5 s until the leader sees events.
The remaining 2 s have not been profiled. Likely parts are the copy of the statistics, the single thread that routes the records, and the workers' first page faults. With a tenth of the terminals, the pause is 0.9 to 1.8 s.

## When to switch

The prediction is the [model of the wall time](machine-choice.md), with the measured conditions. It ranks well, but overstates pauses of a whole machine: 22 to 32 times for a measured 4.1 to 6.5. So each switch is
evaluated afterwards, and a budget bounds those that fail.

- **A spare is assumed to stall as much as the run's typical machine.** The run's own threads preempt its workers, by 1 to 2% on four cores and 10% on one. A probe does not see that, so every spare would look better.
- **The hold time follows the noise.** A fixed one cannot suit both noise that moves every few seconds and a machine that has become slow for good. Phases that ended by themselves show which it is.
- **Spares are probed on demand.** Probing them all the time would take the cores of an idle cluster, and the result would be stale when needed.
- **The tail of the round trips** comes from the leader's polls, so it adds no traffic. It counts only from three times the median, since healthy machines differed by two. Its weight in the model is a guess.

**A long run must still react to a severe episode.** On real machines, one machine became noisy in about every second run of 30 s, and a switch for a predicted 1.11 times measured 0.98. That failure doubled the hold time for all machines. Reading the code showed
two more delays: a very slow machine waited for the trial of an earlier switch, and for up to 4 minutes after a probe that had found no spare for a mildly slow one. Very slow machines now have a hold time of their own, and skip both.
My first version discarded an interrupted trial, and made 7 switches instead of 2 under noise that moves every 16 s: the probe of the removed machines must still count. The gain has not been timed on real machines.

### Noise in bursts

In [the full run](full-run.md), the first four switches all counted as failures. After 10 minutes the hold time was 192 s, and slow machines stayed.

| fault | change |
|---|---|
| a noisy machine stalls in repeated phases, and each one that ended raised the required duration | three phases of one machine add up, as far as they exceed twice those of the median machine |
| a probe of 1 s found two removed machines quiet, although the rate had risen 1.15 and 1.83 times | such a probe does not count against a machine that had several phases. It still does after one phase, where the rise may be the end of the noise |
| another machine became noisy during a trial, which measured 0.88 | that trial has no result, and the earlier rate covers only the slow time |
| the hold time never fell without a success | it halves each minute. The budget of 3% is unchanged |
| a lucky or an expired probe chose spares that had lost 9 to 15% before | an idle node keeps 0.3 of its worst stalls, up to 5%, with a half-life of 20 minutes |

A seeded simulation gives one of a run's four machines bursts of 20% stalls every 100 s, which last 300 s. The run had such a machine for all of 1,200 s before, with 2 switches. With the first four changes it had one for 366 of 700 s,
with 9 switches, and with all five for 316 s, with 8. Over 3,400 s it was 47% of the time, with 37 switches for 34 episodes.
Noise that follows the run still causes at most two switches in 400 s. **None of this has been timed on real machines.**

The standby for a silent machine had taken its spare without a probe, and got one of the three noisiest nodes: the rate went from 2.5 to 4.4. A long run now probes for 1 s first.

## Results at reduced size

`bench/replacement.py` with four nodes of one core on a busy machine. The run is `subscribers` with 100,000 terminals and 45,000 flows, on three machines. One run each, so differences of 10% are noise. Runs of one length have one digest.

| case | simulated s | wall s | compared with | switches |
|---|---|---|---|---|
| one machine shares its core with four busy processes | 60 | 103.5; recovered after 27 s | 91.7 without a fault | 1 |
| one machine vanishes | 60 | 108.3 | 91.7 without a fault | 1 takeover after the failure |
| one vanishes every 60 s | 100 | 205.1, with 4 failures | 156.7 without a fault | 4 takeovers |
| pauses of 30% move to another machine every 18 s | 60 | 147.3 | 149.2 without replacement | 1, recognized as needless |
| all nodes pause for 30% of the time | 35 | 93.0 | 94.8 without replacement | 0 |
| one machine is stopped for 80% of the time | 30 | 69.2; recovered after 14 s | | 1 |

The run of 100 s without a fault also switched once, for a predicted 1.2 times. That gained nothing, and cost 2 s. The first four rows had a hold time of 12 s for all machines.

On 32 real machines, a node that became slow by itself took the rate to 8 s per simulated second. It was replaced 25 s later, for a predicted 3.6 times, and the rate was then 2.3. Since then, a very slow machine needs half of the hold time.

## Failures and wrong guesses

- **With all nodes equally paused, the policy dropped two of three machines,** for a predicted 1.43 times, and measured 0.70. The model adds the stalls of machines in quadrature, but these were simultaneous. A dropped machine must now be
  clearly worse than one that stays, and a change of the count that proves slower is undone. In the simulation, the undone drop was at once made again, so the next needs twice its predicted gain.
- **A greedy choice dropped nothing when four of eight machines were slow,** since removing one of them gains nothing. The plan now tries each prefix of the slow machines.
- **An abandoned standby blocked an urgent switch for 40 s,** because any waste ended the exception from the budget.

## Not done

- A switch that begins just before an epoch boundary plans again in its pause. Waiting for the boundary would save about 3 s in one switch of five.
- The new generation starts without the [measured speeds](machine-speeds.md) of its machines.
- After a failure that closes connections there is no silence, so no standby, and the restart waits for its probe. Most of a failure's cost is the replay since the last checkpoint.
- Measured speeds now shift load on runs down to 2 million events per simulated second and core, instead of 8 million. That is not timed.
