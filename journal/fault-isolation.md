# A fault delays only the runs that it touches

## Problem

A campaign of 39 faults on six machines found no wrong byte, but one fault often stalled every run. Reading the commit path showed why.

| fault | stall | cause |
|---|---|---|
| the leader is lost | all runs, 14 s | a lease of 7 s, 3 s of waiting for the dead node, and then a replay of every run |
| its partner's disk has 10 IOPS | all runs, 17 to 36 s | every manifest and marker went to the leader and its partner, one after the other, and a node synced all markers under one mutex |
| both are in a minority | all runs, until it healed | they held every manifest |
| a cut link | one run, until it healed | the scheduler knew nodes, not links |
| a machine is lost | its runs, 12 to 16 s | one timeout of 10 s for a silent daemon and for a starved worker |
| `cancel` without a second node | until one returned | the record stayed locked while its markers were retried |

## Decisions

Only the chosen options were built, so the last column is reasoning.

| question | chosen | rejected, and why |
|---|---|---|
| how to replace a leader sooner | a node that cannot reach it writes a *challenge* to etcd, and takes over if that is still there after 1.5 s | a lease of 3 s: etcd extends leases after its own election, which the loss of the same machine often causes. Taking over after a failed probe alone: one cut link would move the leadership back and forth. A heartbeat key: two synced writes a second on an idle cluster |
| what happens to running generations | the new leader adopts them. A node keeps each report until its segment is committed, so the successor just polls from the start | a coordinator on the run's own machine: a second writer to etcd, and a second fence |
| who may stop a process | only the leader that claimed it last | anyone: a paused leader that resumes would stop what its successor has adopted |
| where manifests go | to the run's first machine and its partner | to five nodes: more disks on every commit's path |
| a slow disk | a write is hedged: after 300 ms, plus twice the last copy's duration, the next node gets it too. A node that is overtaken ranks last for 60 s | a timeout: no value suits both a marker and a gigabyte. Always three copies: half as much traffic again |
| a cut link | a silent peer makes the leader ask one node to probe the other. After two failures, one end takes no runs on several machines until a probe succeeds | a list of bad nodes per run: every run would find the cut for itself, and none would notice the repair. Probing all pairs all the time: quadratic |
| when a machine is lost | after 4 s without an answer of its daemon. A silent process under a daemon that answers keeps 10 s | 4 s for both: workers run at a lower priority, so they are the ones that load delays |
| which failures count toward the limit of five | every one that no change of a node, link or disk explains | a list of fatal errors: the unknown ones would still loop |

The earlier objection to adoption was that it would be a second way to start a generation, without a fence. It needs none: the generation
stays the same, and commits were always fenced by the leader's revision.

## Results

Six nodes in network namespaces on one 8-core machine with a load average of 25 to 50, an unoptimized Clang build, a tiny workload that
commits once a second, and one trial each (`tools/audit/measure_stalls.py --fault`). The earlier figures are from real machines, so they
are not a like-for-like baseline. Each row depends on one change, apart from the third, which needs two.

| fault | change | longest time without a commit |
|---|---|---|
| the leader is lost | challenge and adoption | 5.1 to 5.8 s, with no replay |
| slow partner | hedged writes | 1.2 to 1.3 s |
| minority | manifests near the run, and adoption | 7.4 to 7.7 s. The new leader waits 1.5 s for the old one's partner |
| cut link | link probes | 7.3 s; other runs 1.2 s |
| lost machine | 4 s timeout | 6.2 s; other runs 1.5 s |
| `cancel` | markers outside the lock | 0.14 s |

A first attempt measured 11 to 27 s for everything. It ran two clusters at once and started one `status` process per run five times a
second, at a load average of 75 to 100, and etcd timed out. The tool now polls all runs with one process.

The local slow disk delays the program's `fsync`, but not etcd's. The transfer of etcd's leadership away from a slow disk is
therefore reasoned, and its gain was not measured.

## Both copies lost

A coordinator counted a restart before it looked for its checkpoint, so a run without one restarted twice a second. The replicator found the
loss only between its copies, on the same thread, which is why the stall could last minutes. Now the lookup comes first, and checks have a thread
of their own. In the minority trial, the two runs whose copies were all on the other side began to recompute 17 s after the cut, with one
restart for that and one to continue. A last commit checks the whole manifest if any node has changed since the generation started, so
the common case costs nothing.

## Simulating the leader

The leader is blocking code on many threads. Rewriting it as state machines would have made it simulable and unreadable. Instead it uses
four primitives (`run/concurrency.h`), which the test program replaces at link time by coroutines and a virtual clock. Interposing the
pthread functions would have needed no such header, but AddressSanitizer interposes them too. Real threads that pass a baton would
cost a context switch of the kernel per message.

1,000 schedules take 30 CPU seconds with GCC and `-O2`, which misses the aim of thousands in seconds on one core. Every request is still built as
JSON, and every idle poll is executed.

Schedule 237 found a fault that was already in version 0.1.0. A forwarded `submit` waited behind a cut link, the client retried elsewhere,
the user deleted the run, and the healed link then delivered the first request, which created a new run. A key that the client generated
is now never reused. With `--key`, such a request cannot be told from a deliberate resubmission.

## Where the remaining seconds went

On eight real machines, version 0.2.0 missed four targets: a lost leader once took 8.8 s (8), a slow partner up to 3.6 s (2), a minority 9.1 to
11.7 s (10), and a lost machine 8.2 and 12.2 s (8). The simulated tests met all four, for two reasons. They read the commits from etcd, while the real
measurement asks `status`. And they injected each fault at one instant of the commit cycle.

The table has virtual times on eight simulated nodes with one run each, as the median and the maximum of 40 seeds. An epoch takes 1 s there, a process
starts at once, and etcd has no election of its own. No run restarted without a cause, before or after.

| fault | measure | before | after | cause, and change |
|---|---|---|---|---|
| the leader is lost | until `status` answers | 10.1, 10.3 s | 4.1, 5.4 s | a node forwards a request to the leader with a timeout of 10 s. It now cancels such requests when it sees another leader |
| the same | no commit | 4.15, 5.5 s | 4.2, 4.45 s | a candidate whose transaction had an unknown outcome gave up its lease, and probed again. It now reads the key back |
| minority | until `status` answers | 10.1, 16.7 s | 5.1, 16.7 s | as in the first row. The maximum is the simulated client's, which unlike the real one asks one node at a time, also in the minority |
| the same | no commit | 5.6, 7.3 s | 4.1, 4.5 s | the new leader waited 1.5 s for the old one's partner. The candidate now probes all nodes during its challenge |
| a machine is lost | no commit | 6.95, 7.55 s | 5.65, 6.45 s | after the timeout of 4 s, 0.7 s passed in waiting for a better cause, and 0.5 s for the node directory, which already knew |
| the same, during a commit | no commit | 9.7, 9.75 s | 6.3, 6.5 s | the copy was hedged to further nodes, each of which waited 5 s for the lost source, and the coordinator waited for all. A copy now ends when its source is down |
| slow partner | no commit | 1.2, 1.35 s | 1.1, 1.35 s | nothing in the leader |

A client asks a further node after 0.25, 0.75, 1.5, 2.5, 3.75, 5.25, 7 and 9 s, and each earlier request hung. That would explain the real 8.8 s and the
minority's 9.1 to 11.7 s, and the lost commit the 12.2 s. These attributions are inferences: the logs of those trials are gone.

With real processes (`measure_stalls.py --fault`: six local nodes, the small workload, a load average of 8 to 20, one alternated trial each), `status` showed these
stalls before and after: a lost leader 4.4 and 4.8 s, the majority 8.7 and 5.1 s, a lost machine 6.2 and 5.8 s, and beside a slow partner 1.7 and 1.6 s.

Three changes cannot show in the simulation, and their gains were not measured:

- After an adoption, the first commit takes one segment, instead of copying all that accumulated meanwhile.
- A slow answer of etcd made the client prefer the next member, which could be the lost one, at up to 1.6 s a time. It now skips the member that last timed out.
- etcd's leader tested its disk by a write, and handed over only once that write had *finished*. It now does so after 300 ms.

The slow partner's 3.6 s also occurred without a fault. A segment ends at the first epoch boundary after a second, so its length depends on the
speed of the slowest machine, and no change here shortens it.

The timeout of 4 s stays. Using the node directory's verdict, after 3 s, would save up to a second, but nothing shows that load never silences a daemon for that long.

A recomputation that ends at the committed time is now no failure, so a run that loses both copies counts one restart, not two.

## From a submission to the machine process

`strace` of four local nodes, at a load average of 10, showed no polling interval on this path or in the last commit. The first write of the inputs came 92 ms before
the machine process's `execve`, and the last segment's sync 62 ms before `submit --wait` returned (one trial). On the run's node, 13 of 19 syncs, spread over 17 ms, were
for the unpacked inputs and for directories that were already durable. They are gone, since every start compares those files with the bundle. The rest is about 20 serial round
trips, by reading the code.

## The trials on real machines, repeated

`docs/guarantees.md` has the current figures. Those of 0.2.0 were 4.7 to 8.8 s for a lost leader, 9.1 to 11.7 s in the majority, 8.7 s for a cut link, and
8.2 and 12.2 s for a lost machine. All four are now shorter. **The slow partner is worse: 4.7 to 6.6 s in two trials, against 1.9 to 3.6 s.** In the first,
the partner led etcd. All three members reported no quorum, the partner asked for a transfer 1.2 s later, and the other two had a quorum again after a further 2.5 s.
Whether the partner led etcd in the other trials is unknown, so this may or may not be a regression.

In three trials, the run on one untouched machine went 7 to 15 s without a commit. That machine had eight times the steal time of its neighbor,
which is the likely cause. A run with one machine in the minority showed `recovering` until the trial ended.

The simulated 5.4 s for `status` had a cause: a member that lost the challenge probed the old leader for another 1.5 s before it read the new one's name.
A change of timing exposed that in `RequestsDoNotWaitForALeaderThatHasBeenReplaced`. The member now reads the name at once.

## The slow partner

Logging the duration of every commit and every request to etcd, on eight machines with a full queue, separated three causes.

- **The copies were as slow as the runs**, with or without a fault. The longest gap of the first trial, 6.1 s, was a batch of three segments that also met etcd's election. Before the fault, one commit had taken 4.9 s.
  [replication-cost.md](replication-cost.md#one-connection-was-slower-than-the-run) has the remedy.
- **etcd's leader sends nothing during an `fsync`.** In 3.4.23, one goroutine (`raftNode.start` in `etcdserver/raft.go`) ticks, sends and saves the log. A transfer of the leadership needs that same loop, so at 10 IOPS
  it cannot beat the followers' election. The transfer still serves a disk that is slow, but faster than the election timeout.
- **The client waited after the election.** A proposal that was forwarded to the old leader is never repeated, and the next attempt could go to the slow member. One write waited 1.3 s longer than etcd was unavailable.

One trial per figure. The runs on one machine are partitioned, and the one on two chooses its mode.

| the slow node is | version, cumulative | longest write to etcd | longest gap of each other run |
|---|---|---|---|
| etcd's leader | before | 2.9 s | 3.1 to 6.1 s |
| | stripes, disk probes, and a further attempt every 150 ms | 1.5 s | 2.0 to 2.9 s |
| | an election timeout of 0.5 s instead of 1 s | 0.5 to 0.7 s | 1.8 to 2.4 s, and 1.8 to 2.6 s |
| | `--checkpoint-interval-s 0.5` | 0.6 s | 1.1 to 1.9 s |
| a follower | before | | 1.8 to 3.6 s |
| | after | | 1.7 to 3.1 s |
| | `--checkpoint-interval-s 0.5` | | 1.3 to 2.5 s |
| no member | before | | 2.5 to 4.0 s |
| | after | | 1.9 to 3.0 s |
| none | after | | 1.4 to 2.5 s |

**The target of 2 s is still missed, but it is also missed without a fault.** A segment lasts a second plus up to an epoch, its copy takes 0.5 to 1.4 s, and `status` is polled every 0.16 s. Many of the longest gaps came before the fault.
The 3.1 s belongs to the slow node's partner, which had to copy a segment twice. Halving the default interval would cost the reference about 1% (two alternated pairs of eight runs, within their noise). It stays, since that did
not reach 2 s either, and its cost for larger checkpoints is unknown.

The shorter election timeout could have kept slow disks from ever electing a leader. With all three members at 10 IOPS for 43 s, a run on another node still committed at least every 6 s, without a restart.
`--unsafe-no-fsync` was not tried: it would give up acknowledged writes in a power loss of all members.

Hedging a copy after twice the last one's duration was wrong on a full network. It marked every node as slow, and each hedge added load. The leader now asks the target of a copy every 300 ms to time a small
write on its own disk, which the network cannot distort, and hedges as soon as that is slow or unanswered.

## `recovering` in a minority

That state was true. The run had been `halted` for about 12 s, and was then being recomputed in the majority, because the minority held both copies of one machine's output. Reading the code found two other
cases that showed `recovering` while nothing could commit: a machine that falls silent before its workers start, and a silent leader during a recomputation. Both are now `halted`.

## A lost machine, again

Three trials gave 9.0, 9.3 and 9.6 s, and the program before these changes 9.9 s on the same machines. So **the target of 8 s is missed**, and the earlier 7.5 s was a fortunate trial. In the one with timings, 0.8 s had passed since the last
commit, the failure was declared after 4.5 s, and the replay needed 3.5 to 4 s for its first commit, on cores that it shared with another run. The lost machine's partner stalled for 2.4 to 5.0 s, against 9.4 s before.

## A timeout of 3 s

With the timeout for a machine lowered from 4 to 3 s, three trials on eight other machines gave 9.7, 9.8 and 9.0 s for the partitioned run on the lost machine. **The target of 8 s is still missed.**
That run restarted once, and no other run did. In the two trials that were sampled every 2 s, the replay had begun 4 to 5 s after the cut. It shared its machine with a replicated run, simulated about 5 s per second
instead of 15 to 25, and so needed another 4 to 5 s for its first commit. The timeout of 4 s was not measured on these machines, so the gain of the change is unknown.

Without a fault, seven runs with a full queue had no restart in three windows of 60, 60 and 40 s, and no node was declared down. But some gaps between commits were long:

| run on | longest gap in each window |
|---|---|
| three ordinary machines, partitioned | 1.9 to 2.5 s |
| two machines, in the mode that they chose | 2.5 to 3.1 s |
| a machine with 38 to 50% steal time in the first window | 6.2, 6.1 and 3.3 s |
| the leader | 5.4, 4.1 and 6.4 s |
| the leader's partner | 7.7, 9.1 and 6.8 s |

The last two rows are unexplained. Before the cut of the first trial, the partner's run kept simulating, and was up to 270 simulated seconds ahead of its committed time. Its steal time was 1 to 5%, and it read
about 35 MB/s from its disk. So the copies between that pair were probably slower than the runs. In the last two trials, the pair's gaps were 3.0 to 4.0 s.
