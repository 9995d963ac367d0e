# The audit of 0.5.0

## Problem

Halos, split routers, cuts, switches, mirrors, segment lists, kept checkpoints, branches and replays had each been tested
by their authors. The regression cases of 0.3.0 and two external fault campaigns had not run for 40,000 changed lines.
A model that wrote none of the code audited the promises of [Guarantees](../docs/guarantees.md).

## Method

It read the code behind each promise, wrote down its weakest point, and aimed a test there. Beside that, it repeated
the existing campaigns and comparisons with new seeds, on four cores of one overloaded machine.

| promise | weakest point in the code | test | outcome |
|---|---|---|---|
| A filter of `delete` spares a healthy run | The protection covered only adoption. Any suspension also shows `queued` | a client that deletes whenever the status matches, every 2 ms, through switches and changes of the leader | **bug 1**. Adoption held |
| After a power loss of all nodes, the runs continue | etcd's own syncs, after a member has rejoined | power losses on a FUSE file system that keeps only what was synced | **bug 2** |
| Output is on two nodes when it is reported | hard links of a branch, kept checkpoints, segment lists, the share of a mirror | the same file system, with the checksum of every synced copy after each loss of all nodes | held |
| Results do not depend on cuts, migration or restarts | no test combined the new models with the new cluster operations | `lifecycle_comparison.py`; 12,000 satellites with applications, three disciplines, ECN, frames, fades, failures and a schedule in five layouts | held |
| A branch equals a run from time 0 | changes that the generator lacked: warm-up, delivery gaps, load, samples of a table, time ranges, a branch before its parent's own, shuffled ties | random branches with these; a changed input file under the same name; a sweep from a common state | held |
| A lost or corrupt copy is rebuilt | a branch and its parent share a file; a manifest needs its segment lists | one and both shared copies corrupt, both copies of a list lost or corrupt, corrupt kept checkpoints, two nodes removed | held |
| A repeated `fetch` leaves only what the manifest lists | a pattern recognizes the names of objects | the directory against its manifest after each fetch | **bug 3** |
| A stopped process halts the run | `status` lists no replicas | SIGSTOP of each of the 18 processes of a run with halos | held: halted within 1.5 s |
| Different copies fail the run | only the packets are compared | a plugin that reads the time-stamp counter | held. The limit is now stated |
| Guards and errors know the schemes | code that reads only the schemes of epoch 0 | each such reader, with a schedule | **bugs 4 and 5** |

## Findings

All five are fixed.

1. **`delete --state queued` deleted a running run with its saved output,** if it was between two generations of a
   switch or a resize. A flag for switches was rejected, since a new leader would not have it. Now any run with saved
   output that waits for no resource is spared. Tests: `state_filter_test.cpp`.
2. **An etcd member that had rejoined had no log after a power loss.** etcd 3.4 syncs its first log file and the parent
   of `wal/`, but neither `wal/` nor `snap/`. One trial, in which two such members lost power, never got a leader again. 0.4.0
   loses the same files. It needs a file system on which syncing a new file does not also persist its name, which
   fsync(2) allows. A sync at every health poll was rejected for its load on slow disks, so `DirectorySyncer` syncs only
   after a change. A unit test covers that class. The power loss itself has no test in this repository.
3. **`fetch` kept the superseded objects of mirrors,** whose names have an `m`.
4. **`sweep --at-s` compared handover schemes without their cost,** since the check for `setup_ms` ignored schedules.
5. **An agent's exception named the scheme of epoch 0** instead of the scheduled one.

`release_comparison.py` drew access links, which 0.4.0 refuses, so 22 of 48 seeds failed. It no longer does.

## Failures that were no bugs

| failure | cause |
|---|---|
| A case expected a preemption to take over a second | A cut now ends it sooner. With a victim that plans for 8 s, the case passes |
| A campaign found no copy of the inputs of 27 runs | Exactly those had a key, which since 0.4.0 puts a checksum before the file's name |
| The FUSE file system aborted on a full disk | It ignored `RENAME_EXCHANGE`, which the spare files of markers use |
| A recomputation never started | The test held two branches on all cores, and the recomputation of a cancelled run has the least priority |

## Wrong guesses

Reading suggested these, and the code or a test refuted them: a branch that names a changed file under its old name
inherits the past (a setting includes the file's hash); the last epoch of a parent lacks the notices of handovers that
its extension has (the forecast ignores the duration); the objects of a mirror are removed while a commit can still
fall back on them (they become unused only after that commit).

Reading found bugs 1, 3, 4 and 5. Random faults found bug 2, and no random scenario gave a wrong answer.

## The second audit

Another model tested the bound of 30 s on lost work at 2fe9261d. It polled `status` every 0.4 s, and at each commit took
the time since the run had passed the previous one. The load average was 250 to 475 on 32 cores. The worst times were
27.0 s for `heavy-tcp` on two machines, and for `heavy` 21.4 s with a halo, 12.4 s with time ranges and 10.2 s with
mirrors. A ring of 1,500 satellites with mirrors, which mostly waits, reached 25.1 s before its second correction. Each
killed run continued from its committed time. Seed 471006 of `mirror_comparison.py` exceeded its timeout of 120 s in both
audits, at a load near 300. It is slow, not hung: it injects no fault, and its forced static partition of that ring needs
about 930,000 windows of 124 µs. A separate job with the same layout took 281 s, and equalled the reference. The adapted
case of the preemption still fails if both protections against its bug are removed.

## Not covered

Real machines and disks, clock skew, more than ten nodes, the full size of `subscribers`, lost work with slow planning or
slow commits, and upgrades other than from 0.2.0.
