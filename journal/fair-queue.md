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

## A run on several machines starved

Under a stream of small runs, a run on two machines waited 1,376 s while 673 others passed it. The properties tested only finite queues, in which everything
ends. The new one keeps up to three streams going, and bounds the time until a run of any layout has ended.

| cause | change |
|---|---|
| a run that is forced to be partitioned held the cores of the replicated mode | it holds its processes and the spare cores |
| only the first blocked run of the whole queue had a reservation | that of each user and priority has one |
| a reservation binds only the users who come later, so those with fewer cores took the emptied node, which they even preferred | after eight passes, the run takes the first step of its priority |
| a run that cannot shrink again widened into reserved cores | only resizable runs borrow them |
| the reservation waited for the oldest runs, even for an endless one. The new property found this after 20 cases | runs that last an order of magnitude longer come last |

With all of them, 5,000 random cases pass. Two designs were rejected on paper. Reserving for the oldest waiting run is first come, first served, and so puts
a second user behind a whole sweep. Aging by time would make every run of a plain backlog overdue, and so immune to a fair preemption. Counting passes changes nothing
while no run starts, so suspensions still cease.

## Time ranges

An uncommitted segment keeps its checkpoint and statistics: 7.7 MB for the reference and 28.4 MB for `heavy`, which have the same 182,000 flows. Admission takes that as 45 bytes per flow
and 0.08 per event per second, a fit to these two points, and adds eight segments of overlap per range. Packets in long queues are not counted.

A suspension discards all ranges but the first. So only a greater priority preempts such a run, and prefers other victims.

## Why packing gained nothing on real machines

24 references took 64 s of a machine each, where eight one-process runs of `orbitwarp run` need 38 s. This is from reading, not from a profile.

- 24 runs on 64 cores cannot be one-process runs. They get 3, 3 and 2 workers, in lockstep.
- The spare core went only to a run that had a whole machine, so packed runs had eight workers on eight cores. For one run, that cost 12%
  ([replication-cost.md](replication-cost.md)). Packed runs now have seven workers together, unless each has only one. The gain is not measured yet.
- The 38 s include no copies. Sending a reference costs about 22 CPU s on those machines, and in a backlog each also receives one.
- The backlog ends with its slowest machine.

With the vector engine and the spare core for packed runs, 24 references on 8 machines were saved after 135 s, against 192 s. That is 45 s of a machine
each, where one alone takes 28 s, so packing still loses. The first finished after 78 s and the median after 107 s. Eight workers per node were not compared.

## The backlog's roofline

Eight one-process runs of 150 s side by side are the work of one reference. With `run`, so without copies, they took 19 to 28 s on the eight machines, and 23 s on average.

| part | seconds for three references per machine |
|---|---|
| events, planning and output, without lockstep | 69 |
| sending and receiving 8.25 GB, at 10 core seconds per GB in the machines' tunnel and 5 in the daemon | 15 |
| 24 clients estimate their runs on four cores, while the cluster is idle | 5 |
| sum | 89 |

The link to the partner alone needs 63 s at 130 MB/s. So **the target of 66 s is below the roofline of these machines.** Of the remaining 25 s, about 10 lie between the median run's end and the last one's. In profiles
of the packed nodes, 10 to 13% of the time was idle, and 4% was spent reading the clock in waiting loops.

| version | last run saved, in s | median run |
|---|---|---|
| before | 124, 113 | 112, 106 |
| [stripes](replication-cost.md#one-connection-was-slower-than-the-run) | 117 | 106 |
| stripes, and a checkpoint every 4 s | 122 | 97 |
| stripes and disk probes | 116 | 102 |
| also small send buffers | 109 | 97 |
| the same with eight workers per node | 122 | 106 |
| the same with one run of seven workers per machine at a time | stopped at 139, with five left | 108 |
| final, with seven workers | 120, 115 | 111, 106 |

The hosts' load changed by as much as these rows differ, so the faster copies gained nothing measurable here. They only ended the delays of commits and of etcd. Packing beats whole machines, and eight workers
do not beat seven, so the default stays. The earlier comparison with one run alone was misleading: that run's machine receives no copies.

## A migration that never settled

A random seed of the property that suspensions cease found one more cycle. A run migrated to a node on which another user's run then preempted it, started on its first node again, and made two runs there shrink each time.
An allocation that both migrates and preempts is now computed again without the migration. 10,000 further cases pass.
