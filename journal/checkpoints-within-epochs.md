# Checkpoints within an epoch

**Problem.** Checkpoints, commits and placements existed only at epoch boundaries. An epoch of `subscribers` takes about 70 s on 32 cores and minutes on fewer, and the second
epoch of a generation had no checkpoint. A crash lost all of that, a preemption waited for it, and a run with a failure in every epoch never ended.
[The manual](../docs/checkpoints.md) describes the result.

## Options

| question | chosen | rejected |
|---|---|---|
| when the time of a cut is fixed | while the workers run, through claims and a limit | in advance, from the predicted rate. A surge or a slow machine then breaks the bound, and a preemption cannot ask for one |
| how the state is saved | by the hand-off of a boundary, which empties the workers and restores them | a copy that leaves the state in place, or a forked process. That is a second mechanism for every stateful feature, it cannot move work, and a busy machine has no spare core for it |
| where it is compressed | in all workers at once | on a background thread, which takes a core from one worker and so stalls all |
| what readers see | the partial epoch, without link counters | only whole epochs, so that committed time could not be read. Counters as addends in the trace would cost their disk space at every cut |
| time ranges and episodes | no cuts | ranges compare states at common times, which wall time does not give. An episode saves no checkpoints at all |
| plugin agents | cuts only if they declare all their state | always: an agent may legally keep undeclared state within an epoch |

Writing, syncing and copying happen in the machine process and the node, as for a boundary.

## Cost

A checkpoint of `subscribers` has 153 MB after 2.5 simulated seconds. A cut pauses 4 workers for 1.05 to 1.6 s: 0.1 s to interrupt and add totals, 0.4 to 0.6 s to save,
0.3 to 0.45 s to compress, and 0.2 to 0.4 s to restore. At a fixed interval of 10 s that was 12%, so the interval now follows the pause, up to 24 s. That leaves about 5% on 4 cores,
and more on fewer, where the bound on lost work takes precedence.

**The first rule for a new placement made `subscribers` 16% slower:** 80.8 s instead of 69.6 s for one epoch on 32 cores (medians of three alternating runs). Epochs of 0.1 s were unaffected.
It placed anew above an imbalance of 1.15, which a good placement of this scenario also shows (1.13 to 1.27 in
computing time). The cuts themselves took 2% of those runs. But the imbalance in events rose from 1.19 to between 1.28 and 1.57. Two faults of the measurement are the likely cause:

- The rates of a first stage of 0.4 simulated seconds weighed as much as those of a later, longer stage. They now weigh by their duration.
- An error of the first prediction was corrected twice, by the measured rates and again as the owners' speeds. The first stage no longer measures speeds.

The threshold is now 1.5. `subscribers` has not been timed on 32 cores since these three changes.

A new placement still corrects a bad prediction. For TCP flows whose receive windows put the load in the other hemisphere, the imbalance in events over one epoch on 4 workers
fell from 3.44 to between 1.30 and 1.56 (three alternating runs on a busy machine).

## Faults

`heavy.toml` on two nodes with one core each, as processes on one machine. One trial each; the earlier crashes were on three nodes.

| | before | after |
|---|---|---|
| a run with a higher priority finishes after | 348 s | 1.7 s |
| a killed node loses | 164 s of work | the time since the last cut: at most 24 s and a commit |
| a node is killed every 11 s, and then a worker every 6 s | no progress | each of 12 generations committed |

## Bugs that the random cuts found

- With windows, a worker's claims could decrease, so a cut fell before events that had run. The transfer balance showed it.
- Steps are aligned across workers, and a cut is not. A worker with an input of zero delay waited for a time beyond the cut.
- Packets that an access link stores were counted twice, or not saved, in the last epoch.
- An arena per stage exceeded a limit of 4 GiB of address space. Stages now reuse arenas.

**Not done.** A site that stays on its worker is still saved and restored at a checkpoint. Skipping the restoration could save about a quarter of the pause.

With the threshold of 1.5, 8 s of `subscribers` without the steady start took 39.2, 38.2 and 38.0 s on 32 idle cores, alternated with 42.0, 38.9 and 38.8 s for bf0b58f, with equal digests. That includes the cheaper events.
Hand-offs and checkpoints took 24 to 30 of about 1,150 worker seconds, against 4 to 12.

**The cuts by themselves.** One program ran those 8 s on 32 idle cores, alternately with `--checkpoint-interval-s 1000` and with the default, which made three or four cuts. The digests are equal.

| wall seconds | without cuts | with cuts | medians |
|---|---|---|---|
| the whole command | 37.6, 35.9, 35.1 | 37.2, 36.9, 36.4 | +2.7% |
| the epoch's execution | 33.5, 32.2, 31.6 | 34.2, 33.8, 33.5 | +4.9% |

The second row overstates the cost: after the epoch, the run without cuts takes 0.8 s to finish its output, and the other 0.2 s. The cut after 2 s also weighs more than in a long run.

## Flow rates after a restart

On real machines, `subscribers` took about 3.2 instead of 2.3 s per simulated second after a restart or a switch, until the next placement. The guess was that a new generation had
lost the measured rates of the TCP flows. They now travel in the first machine's checkpoint object, at 2 bytes per flow. A standby reads that object anyway, and both copies of a mirrored machine get the same one.

The imbalance of the first stage after a restart, in one run each. *Predicted* evaluates each placement with the measured rates. The reduced `subscribers` has a twentieth of the terminals, flows and
core links' rates, and resumes for 2 s after 10 s. Its 32 workers were placed as on 32 cores, but shared four, so their times are not shown. The digests are equal.

| run | predicted, without and with the rates | events, without and with |
|---|---|---|
| reduced `subscribers` | 1.036, 1.031 | 1.21, 1.23 |
| the same during the live event | 1.055, 1.025 | 1.24, 1.19 |
| receive windows that put the load in the other hemisphere, on 4 workers | | 2.43, 1.19 |

**So the guess was wrong for `subscribers`.** Its pauses determine its flows' rates, and the scenario predicts those. The rates matter where windows or congestion decide. A restart also loses the machines'
speeds, which a loop of 0.15 s replaces and a standby takes as equal, and the timings that choose the halos. Neither has been examined as the cause.

## Time ranges

An epoch of `heavy.toml` takes about 50 s on 8 cores, and time ranges committed only at boundaries. At first, `check` only warned of that.

| option | outcome |
|---|---|
| no ranges for such epochs | rejected: they divide the time of a whole run by the machine count, and a user has asked for them |
| every range cuts by its own clock | rejected: a later range's cuts cannot be committed or compared, and each would hold a checkpoint on its disk until the join |
| **the front is cut on request** | chosen. A cut is a commit of its own. The one new rule: a range that holds a committed cut cannot join at a boundary before it, since its successor has other cuts |

A later range can still lose all its output. Saving that would need proofs that outlast a leader, and the front recomputes it anyway.

On four nodes with one core each, `heavy.toml` in four ranges now commits every 10.9 to 12.2 s, where an epoch takes about 100 s. A preemption took 1.9 s and saved the front's work.
Ranges now prepare for cuts in every epoch. 450 s of the reference in two ranges on 4 cores took 17.4, 17.0 and 15.7 s, alternated with 17.0, 16.8 and 15.6 s before.

## Mirrors

Both copies of the first machine must choose the same cuts, so they plan them from a predicted pace. A slow plugin or machine then made the stages arbitrarily long.

| option | outcome |
|---|---|
| the leader sends a measured pace with each commit | not built. A copy may be 8 segments ahead of the commits, so a new pace could act only 80 s later, and the next leader would have to repeat the same values |
| a two-phase commit of each change between the leader and both copies | not built. It still acts only on stages that are not yet planned, and adds a way to block at a change of the leader |
| **a new generation with the measured ratio** | chosen. The job is the only input that all copies share already. It costs one start-up, and only if stages exceed 24 s |

The first version counted the hand-off, and the first machine's wait for the disks and planners of the others, as measured time. With a fixed cost of 6 s per cut, the two early stages of every generation then looked too slow:
in a unit test, the factor reached 5e9 after 20 generations. The measured time now leaves out the longest such pause of any machine, and is at most eight times the work, which shrinks with the stages.

`heavy.toml` on two machines with mirrors, in one trial each:

| cores for the four nodes | wall time between commits | preemption |
|---|---|---|
| 4 | 3.3 to 5.3 s after the early ones, so the model was 2.5 times too slow | 4.4 s |
| 1, shared with a busy loop | the two early stages showed a ratio of 3.5, or 35 s for a regular one. In the next generation, 10.1 to 11.4 s | 10.3 s |

## Runs without cuts

An agent's undeclared members cannot be saved, and resetting them at a cut would make results depend on wall time. So such a plugin still loses up to an epoch. `plugin test` says so, and the manual's example allows cuts.
A preemption stops such a run after 10 s.
