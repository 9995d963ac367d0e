# Checking the promises from outside

## Problem

The cluster repairs almost anything by replaying or recomputing, so a test that compares only final
results passes even when saved output was lost on the way. The check has to see what clients saw.

## Decisions

- **Record first, judge later.** One program records every call with its start and end time, and
  another checks the record. The same two serve real machines, where faults come from outside.
- **Every fetch must be a prefix of a fault-free run**, and must reach the time that any earlier
  `status` reported. The progress in `status` is the cluster's own claim; the prefix is evidence.
- **A recomputation after a single fault is a violation.** The build that skips the second copy
  ended with correct results in all three runs. Only this rule caught it.
- **User namespaces** give each node its own network and a small tmpfs without root, and a process
  namespace ends every process with the test.
- **Runs are paced by a delay in the commit.** A workload of 300 simulated seconds takes 0.1 s on
  one process, but saved at most one epoch per generation on three nodes of an overloaded machine.
  `netem` would pace it evenly, but the test kernel lacks it. The workload is now 4 simulated
  seconds in 100 checkpointed epochs, with 200 ms added to each commit.

## What the campaigns found

None found a lost run, a falling committed time or a wrong result. They found:

| fault | symptom | fix |
|---|---|---|
| one-way partition of the leader | After it healed, the old leader read back the record that its successor had written for the same generation. It was identical to its own, so it started machines. Its commits were still fenced. | Confirm leadership after the read. |
| restart of the leader | It waited 7 s for its own old lease. | It replaces its own key. |
| crash of a member at a load average near 300 on 8 cores | The learner gave up after one probe timed out, and was not promoted in 180 s. | Only 20 consecutive failures end the attempt. |
| flipped bits at that load | Corrupt copies remained after 180 s. The scrub paused for 100 times its own duration, which included any stall. | Limit it by bytes instead. |

Three mistakes were in the tests. The recorder missed SIGTERM while its main thread waited without
a timeout. A fault was injected before the previous etcd member had rejoined. A test of a torn log
record corrupted a write that, on a slow machine, had already reached etcd's database.

## Three campaigns on eight real machines

Each had a new seed. Clients kept submitting 360 s of the reference (256 processes on 8 machines), 120 s of `feedback.toml` and a plugin with state.

| commit | faults | submissions, statuses, fetches | outcome |
|---|---|---|---|
| about b0af079 | 21 | 136, 5,567, 245 | no violation, but needless restarts |
| b91b434 | 24 | 164, 6,345, 299 | all 137 plugin runs failed; the other 27 passed |
| b91b434 | 19 | 96, 4,759, 182 | no violation |

- **Garbage collection broke restarts.** The checker passed, and every target was met. Only reading the
  sequence of reasons showed it: each of four worker crashes cost two to four restarts, with "cannot
  rename". A new generation copies the old one's checkpoint through temporary files. It also triggers a
  collection, which took those files for the old generation's garbage, and so each failure caused the
  next race. Temporary files are now kept until the run has ended. Recovery from a crash went from
  3.9-4.9 s to 2.2-2.7 s, with one restart each; about 0.35 s of that is a more exact time of the signal.
- **`halted: starting`.** For up to a second, while a run's first generation was being stopped, the reason
  did not name the cause. The checker now rejects a halt without one.
- **A plugin from minutes earlier crashed every worker.** `ForwardingScheme` had gained a virtual
  function under the same API version. Tests build their plugins afresh, so none could see it. A test now
  ties the version to a hash of the public headers.
- **One cut link stalls a run** (not fixed). The leader reached both machines, so it replayed on the same
  eight, and saved three epochs in 30 s. Excluding one of the two would need the scheduler to remember the pair.
- **Committed time rose from 150 to 180 s while a halo process was stopped** at about 160 s. A commit
  waits for the hand-off of every process, so this one had already passed 180 s, probably for lack of
  nodes. The next commit waited for it. The checker cannot judge this, since `status` lists only owners.
- **The etcd quorum was never lost without a cause.** But in two of three rejoins, the promoted member
  itself did not answer for 5.9 s, while the other two did. [metadata-recovery.md](metadata-recovery.md) has the cause.

Three documented promises had no test: paired traffic, the refusal of another plugin API, and `--resume` after a
full disk. All three held once tested.

One wrong guess: a paused leader that never returned in a local campaign looked like a crash on resumption. It
had died of SIGHUP, when the shell that started the test in the background exited during the pause.

A last campaign on commit 56174db used the same queue and checker: a pause, two power losses, a partition and a destroyed and replaced machine, this time with working plugins.
It found no violation in 67 submissions, 2,835 statuses and 120 fetches. Runs halted within 1.6 s, and ran again 4.1 to 15.6 s after the start of a fault.

CI then hit a rare order: the last other node died between a commit's swap and its markers. The commit waited, as it must, but `status` and `fetch` waited for the commit and
failed. With fewer than two nodes up, they now answer from the record before it. Garbage collection and `cancel` still wait.

## Committed time seemed to pass a stopped worker

The `workers` campaign once failed with "1320000000 is after 1280000000": one more epoch was committed 3.4 s into the pause of a node.
That run was not reproduced; the cause comes from reading the code, and a unit test has the same order of reports. `simulated_ns` was the
last heartbeat, which is up to 100 ms old, while an epoch of that workload takes milliseconds. The node had reported the segment, and its
partner had copied it, before the pause. The commit then waited 3.4 s, which is the time until a paused node counts as down, to store a
manifest there. So the commit was right and the progress was wrong. The same could follow a crash, after which heartbeats carry time 0.
A machine's simulated time is now the maximum over its heartbeats and segments. The test is unchanged.

## Reaction times of version 0.1.0 on eight real machines

From the last two of the three campaigns above, for the slowest run. They predate [fault-isolation.md](fault-isolation.md).

| fault | until `halted` | until events ran again |
|---|---|---|
| a worker is killed | 0.2 to 0.4 s | 2.2 to 2.7 s |
| a machine is paused for 16 s | 1.4 to 1.6 s | 12.4 to 16.1 s |
| a machine other than the leader loses power | 0.7 to 1.2 s | 2.9 to 4.3 s |
| the leader's machine is destroyed | 1.3 s | 11.6 s |
| all machines lose power for 3 s | no answer for 4.7 to 5.1 s | 6.4 to 6.9 s |
| a partition of 16 s | 1.5 to 1.8 s | 12.0 to 13.6 s |

## Version 0.2.0 on eight real machines

Three clients kept runs going for ten minutes: the reference in four time ranges, half of it replicated, and `link_state` partitioned over two machines. The 45 faults were power losses, kills, emptied
disks, pauses, cuts in one and both directions, and slow disks, each for 5 to 9 s. The checker found no violation in 92 submissions, 6,792 statuses and 379 fetches. The queue was not full, and no run was preempted.

## Open: a paused node that did not return

In one `workers` campaign, at a load average near 80, a node stayed down after SIGCONT for the 180 s that the campaign waited. Its log has no line after the pause, and the kernel logged no crash. The other
nodes kept finishing runs. Another 462 pauses in 66 campaigns did not reproduce it.

A `status` call tries that node first, and waits 250 ms for a stopped one. Calls were faster than that from 3 s before SIGCONT, so its listener had already closed, and only SIGKILL ends a stopped process.
The sender is unknown: it was neither the injector nor the out-of-memory killer. Process ids wrapped about once a minute then, so a signal to a stale id is plausible. A campaign that times out now prints the daemons' exit statuses and the cluster's status.

The tests did signal ids from cached statuses. They now open a pidfd and check the process's environment and command first (`tools/audit/process_signals.py`). That removes a possible sender, but does not prove that it was the one.

## A stale `cluster status` caused a double fault

One `mixed-modes` campaign reported lost output. The injector had erased a disk, seen a healthy cluster 150 ms later, and cut off that node's partner.
The leader polls each node every 400 ms, so its count of 0 under-replicated objects was out of date. An operator's script could make the same mistake.
Waiting longer in the injector would have hidden that. The leader now asks every node for its store version before it reports the count
(`ErasedDiskIsReportedBeforeTheNextPoll`).

A campaign on eight real machines with the vector engine had 25 faults (power losses, erased disks, pauses, partitions and slow disks), 169 runs in all
three modes, TCP and preemption included, and 518 fetches. The checker found no violation.

## Version 0.3.0 on eight real machines

Nine clients kept runs going for ten minutes. Some run was waiting in 401 of 500 listings of the queue, and the runs held 50 of the 64 cores on average.
The 48 faults came one at a time: 7 power losses, 6 kills with an emptied disk, 11 pauses, 6 partitions, 6 one-way partitions, 6 sets of cut links and 6 disks at 10 IOPS.
They lasted 4 to 10 s, except one pause of 17 s. In another pause, the daemon was stopped for seconds but its last worker for only 0.4 s. The leader changed 12 times.

| workload, with sampled packets | mode | machines | runs | on a faulty node | restarts | suspensions |
|---|---|---|---|---|---|---|
| 600 s of the reference | time ranges | 3 | 23 | 8 | 7 | 5 |
| 270 s, priority 2 | time ranges | 7 | 14 | 7 | 0 | 0 |
| 240 s | replicated | 2 | 26 | 10 | 9 | 10 |
| 5 s | partitioned | 2 | 38 | 12 | 10 | 17 |
| 300 s with two `[[failures]]` tables | partitioned | 1 | 24 | 6 | 4 | 73 |
| 120 s with `--processes 256` alone | replicated | 1 | 24 | 5 | 6 | 7 |
| 120 s with `elb`, priority 1 | partitioned | 1 | 35 | 3 | 1 | 3 |
| `small.toml` with `link_state` and failures | partitioned | 2 | 56 | 14 | 10 | 11 |
| `tools/audit/workload.toml`, with TCP | partitioned | 1 | 148 | 10 | 6 | 15 |

All 388 runs finished with the statistics and packets of a fault-free run. The checker found no violation in 10,474 statuses and 1,098 fetches, and no call failed.
A one-off script checked what the checker omits, and found no violation in these:

- A finished run stays finished, a queued run has a reason, and the counts of restarts and suspensions never fall.
- A tenth client submitted twice with one key, cancelled, fetched and deleted, 42 times. Each key gave one run, each fetch reached the committed time, and no deleted run returned.
- `orbitwarp verify` accepted all of a sample of 82 fetches.
- At the end, each of the 5,357 objects on the disks was on at least two of them, and no worker or shared memory was left.
- Every node that a leader logged as unreachable is explained by a fault on one of the two.

Three findings:

- **`status` said `partitioned` until a run's first commit** in all 37 runs with time ranges, because only a commit set their mode.
  `check_status_is_consistent` skipped those statuses. Both are fixed.
- **`check_stopped_worker_halts_run` examined one status.** It ignores the first 3 s of a fault, and a machine is now replaced after 3 s. With 0.5 s instead, and `halted` required after 2 s instead of 6 s,
  it examined 34 statuses and passed.
- **The time until all objects had two copies again grew with the stored output**: 2.5, 19, 29, 19, 42 and 70 s after the six emptied disks, with other faults meanwhile. One copy of all output was 13 GB at the end.

Two log lines with "no node that is up has a copy" looked like lost output. Each came from a replaced leader that had just been resumed, and was reading a checkpoint of a later range in a generation that its successor had ended.

The campaign had no overlapping faults, corrupt or full disks, old disks, plugins or changes of membership.

After the fix of the mode, the same clients ran under 44 drawn faults of the same kinds, except that killed nodes kept their disks. The stricter checker found no violation
in 375 runs, 8,863 statuses and 953 fetches. Of those statuses, 143 showed a run with time ranges running before its first commit. The one-off script was not repeated.
