# Copies and uploads filled disks until `delete` no longer worked

**Found by** independent model-run tests of storage and of the queue.

**Symptom.** On nodes with unequal disks, second copies and inputs took the smaller ones to 0 bytes. etcd exited, its restore failed for lack of
space, and every command failed. If the last write was a commit marker, `status` failed for all runs and `delete` freed nothing.

**Cause.** Only the scheduler knew the reserve of 64 MiB, and only for the executing node. A restore allocated 128 MB of new log before it freed the old.

**Fix.**

- `check_disk_reserve` precedes every write of an object, an upload, an unpacked input or a log, in the daemon and in its machine processes.
  Submissions fail after their 30 s of retries, and a sweep waits.
- A run on one machine starts only if the other nodes have room for its copy, and for those of the runs beside it. Repairs skip full nodes.
- `metadata/ballast` holds 4 MiB plus what a restore copies. It gives 1 MiB back whenever the disk is full, which covers another program's files too.
  A restore removes it, and frees the preallocated part of the stopped member's log.
- If the marker of a deletion still finds no space, the node first removes that run's files. With two nodes, `status` shows the last confirmed commit while one cannot write.
- etcd refuses all writes after it has exceeded its quota of 8 GiB, even after a restore. A member now defragments and disarms that alarm.

A larger constant reserve was not built: etcd's data has no small bound, and free space does not hold against other programs.

**Cost.** One `statvfs` per written mebibyte. The ballast takes 4 MiB on each node, and on a member also etcd's written log and four times its database.
A run halts 64 MiB earlier. A user's disk quota is invisible to the reserve, unless the file system reports it as its size.

**Tests.** `test_cluster_full_disks.py`, `EtcdQuotaTest`, `BallastFileTest`, `OtherNodesNeedRoomForTheSecondCopiesOfAllRunsOnANode`.

A first version accepted runs for a disk smaller than the reserve. An independent model-run test showed that they could never start, so they are refused.
It also let uploads take 256 KiB of the reserve. That was never refunded, and `status`, `cancel` and `delete` upload nothing, so it is gone.
At first the ballast also grew again as soon as etcd was spawned. On a busy machine that preceded the allocation of etcd's log, and etcd exited at each start. It now waits until etcd serves.
