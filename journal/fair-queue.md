# A fair queue that packs its runs

**Problem.** Three faults had one cause: a run's layout was chosen once, from that run alone.

- A sweep of two runs waited 97 s behind one of 30.
- `--processes 1` skipped the test for free cores, and put 20 runs on three.
- Each reference took a whole machine at 56% efficiency: 61 to 78 s, where eight one-process runs side by side need 38 s
  each. So 24 references took 3.9 min on 8 machines.

**The limit.** 24 references are three per machine. At 38 s each that is 1.9 min, so packing alone cannot reach 1.6 min.
The rest has to come from the event loop.

**One mechanism.** The result does not depend on the layout, so a run can stop at a commit and continue on other cores.
That serves priorities, fair shares, packing and widening alike. The run stops directly after a commit, so it loses only
what it executed during that commit.

## Options

| option | outcome |
|---|---|
| choose the width at the start, from the backlog, as the local sweep does | rejected on paper. Submissions arrive singly, so the first eight runs see an idle cluster and take it all |
| delay every start until submissions pause | rejected on paper. It slows each single run, and does nothing for the last runs |
| order the queue by user, without preemption | rejected on paper. Packing makes runs four times longer, so the second user would wait longer than before |
| order by cores held, then by submission | starves the second user if one run fills the cluster, since both hold nothing whenever it ends. Ties now go against the user whose run ended last |
| the old backfill rule: fit beside all runs that were submitted later | with two users, earlier runs pass too, and are not counted. A blocked run now reserves what the oldest running runs will release |
| compute a target allocation from one core per run upward, and move toward it | chosen |

## Allocations that never settle

The hand-written cases all passed at once. A property test did not: while no run arrives or ends, suspensions must cease.
These are the random queues (2 to 4 nodes, 3 users, 2 priorities) that still suspended runs after 30 simulated seconds:

| version | queues that never settled | cause |
|---|---|---|
| a suspended run is an ordinary waiting run | 77 of 1,500 | a run stopped to get a third core, and then lost the tie for it to a running one, which stopped in turn |
| a resized run keeps its target | 1 of 3,000 | see below |
| the age for reservations survives a resize | 3 of 8,000 | a wrong guess: the same queue still failed. The change stays, since the argument against starvation needs it |
| every run that waits for a suspension keeps its target | 0 of 8,000 | once the victims had left, a blocked run reserved the emptied node, and the victims came back |

So a decision has to be remembered until it has taken effect. Recomputing it from the state in between is not enough.

## Constants

A restart is taken to cost 2 s, and further cores to give 60% of their ideal gain. A generation is not resized in its first
2 s, which merges a burst of submissions. These are judgments, and were not tuned on real machines.

In the simulated queue of `queue_policy_test.cpp` (200 s per run on one core, 59% efficiency on eight, 1.5 s per start), 24
runs on 8 machines end within 100 s. By arithmetic, whole machines would take 132 s, and packing without widening 112 s.
