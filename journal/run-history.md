# Ended runs leave etcd

## Problem

Run records were never removed. With 30,000, three local nodes took 33 s to restart, and with 60,000 they did not come back. The
snapshot travelled as JSON arrays of integers, the leader read all records in one request with a timeout of 1.6 s, and the election
did not log that timeout. The aim was a million past runs at no more than twice the time of none.

Fixing those three is not enough. Every restart of the cluster exports, copies and restores etcd's whole file
([metadata-recovery.md](metadata-recovery.md)), which took 83 MB for 60,000 records, and so would take 1.4 GB for a million. That is within the
quota of 8 GiB, but not within seconds. Each node also read all of its marker files, and the leader copied all records four times a second.

## Options

Only the last was built.

| option | why not |
|---|---|
| keep ended runs in etcd under another prefix | the restore still copies them |
| forget deleted runs after a while | an old disk could bring one back, and finished runs would still accumulate |
| keep only the markers, and ask all nodes | every `submit` would wait for the slowest node to say that it has no such run, and a filter could match an outdated marker |
| **a copy of the history on every node, and one number in etcd** | it costs 1 kB per run and node. A run's inputs, of which there are five copies, are larger |

The leader reserves a batch number in etcd, stores the batch on a majority, records the number as committed, and only then deletes the
keys. A node accepts a batch only after its predecessor, so "its number is at least etcd's" proves that a copy is current, and the leader
usually asks only its own node. Without the reservation, two leaders could write different batches under one number. A batch that was
never committed is harmless, since its records are still in etcd, and those take precedence. A change of an old run, such as its deletion,
brings its record back to etcd for 20 s.

The copy is an SQLite database, because `status` needs pages by user, label and state. A directory of files would need a
million inodes and its own indexes.

## Results

An unoptimized Clang build, on 8 cores with a load average of 35 to 100.

- Restart, failover and `status RUN` do not depend on the history; `docs/guarantees.md` has the figures.
- `status` first listed the last 100 runs, and took 234 to 343 ms against 55 to 73 ms for a history of one run. With 50 runs it took
  161 to 200 ms, so the cost is per row. With the control plane at `-O2`, that is 1.3 to 1.4 times the short history's time.
- The data of version 0.1.0 with 60,000 records in etcd started in 61 s. All were in the history after 430 s, while the cluster was up. etcd's
  file then shrank from 85 to 3 MB, and the next restart took 2.9 s.
- Compaction, which runs every minute, never shrinks the file. So each member now defragments when the file exceeds twice its
  used size by 4 MiB.

## What remains proportional to the history

After a change of the nodes, the leader asks for the copies of every run that is not deleted, one after another, and `cluster drain`
waits for that. A node with an empty disk receives the whole history in the background. A sweep lists the failed and cancelled runs once.
None of these was timed with a million runs.

## Flipped bits

Of 6,464 single-bit flips in `history.db`, 126 hid runs without an error, and 11 kept the store from opening. Only the records had checksums, not the indexes or the schema.

| option | outcome |
|---|---|
| `PRAGMA integrity_check` at every start | rejected on paper: it reads the whole history, and misses a flip after the start |
| the leader compares the answers of two nodes | rejected on paper: every `submit` would wait for a second node, and two answers do not say which is wrong |
| **a checksum in every page** | chosen. SQLite's own `cksumvfs` is an extension outside the library, so a VFS of 80 lines does it |

A node that reads a wrong page empties its copy and refuses the request, as it did for a wrong record. The leader then asks the next node, and refills the first.
A page that nothing reads is not checked.
