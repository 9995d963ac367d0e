# The cost of checkpoints and the second copy

## Problem

The target is 5% of the wall time. The table has the first 300 s of `reference.toml` on 8 processes of one 8-core machine,
in three alternating pairs. `bench/cluster.py overhead` now repeats this.

| command | wall time |
|---|---|
| `run --checkpoint-interval-s 3600` | 17.9, 19.5, 17.8 s |
| `submit --machines 1 --wait` on `cluster up --local 3` | 22.4, 21.8, 21.0 s |

The medians differ by 22%. All figures below come from one 8-core machine under other load (load average 5 to 30), so they are
mostly CPU times, and higher than on an idle machine.

## Where the time goes

**Not into latency.** `submit --wait` of a trivial run takes 0.13 to 0.49 s, with or without the changes below.

**A CPU second of the daemon costs about a second of wall time.** The workers advance in lockstep, so preempting one stops all. Four
workers on four cores took a median of 5.1 s for 45 s of the reference. With a daemon on the same cores that spent 1.0 CPU s sending,
they took 6.3 s.

For 300 s of the reference on 4 processes (0.66 GB of output), on the node that ran it, one run each:

| | before | after |
|---|---|---|
| daemon | 3.5 CPU s | 2.4 CPU s, although it was also the leader |
| etcd, mean of the three members | 3.2 CPU s | 1.2 CPU s |
| bytes read | 2.08 GB | 1.22 GB |
| TCP segments on the whole machine | 81,000 | 38,000 |

For 120 s, in three alternating pairs, the daemon took 1.27, 1.44 and 1.46 CPU s before, and 0.83, 0.73 and 0.78 after.

## Each change by itself

The control plane, during `submit --wait` of a run without output, as a share of one core per etcd member:

| change, cumulative | etcd | kept |
|---|---|---|
| before: `--wait` polls ten times a second, with two linearizable reads each | 8.9, 8.2, 7.7% | |
| a long poll of 0.5 s, forwarded to the cached leader | 5.9, 6.2, 5.8% | yes |
| the leader key and the node list are read once a second, not four times | 4.5, 5.1, 4.9% | yes |
| `GOMAXPROCS=1` | 4.0, 4.0, 3.8% | no. In the only campaigns with it, at a load average above 50, etcd lost its quorum for a minute. 15 busy processes per core did not reproduce that, but 1% is not worth the doubt |

What remains is more than expected, so a run now prefers a node without etcd.

Sending, as the daemons' CPU time per GB during a `fetch` with a cold cache:

| change, cumulative | CPU s/GB | kept |
|---|---|---|
| before | 0.98, 0.98, 1.17 | |
| read with `O_DIRECT` | 1.18, 0.91, 1.17 | yes, for the scrub ([durability-assumptions.md](durability-assumptions.md)) |
| 16 TLS records per `write` | 1.03, 1.03, 1.16 | yes: no gain on loopback, but fewer and larger segments for a real interface |
| XXH3 with AVX-512 | 1.21, 0.90, 1.20 | no |
| ChaCha20 instead of AES-GCM | 0.91, 1.07, 1.10 | no |

The wrong guess was the page cache: its copy was 21 to 31% of the profile, but that was mostly the first access to data that is in no
CPU cache, and the cost moved to the checksum and the send buffer. Encryption is 40%, and the kernel 36%.

The scrub used to read a whole run at once, and so reread a growing run. It now reads about 32 MiB per request, which accounts for the
fall in bytes read. Its CPU time was not measured by itself.

## Hiding the rest: failed

The sender yielded after every 60 KB, in the hope of running only while a worker waits. In the four-core experiment above, the medians
of six runs were 6.3 s as it is, 6.6 s with `SCHED_BATCH` and 6.5 s with `SCHED_IDLE`.

## What is left

At about 1 CPU s/GB, the reference's 2.75 GB cost roughly 3 s (computed). That is under 5% only of a run that takes a minute. Each
segment also copies about 8 MB of checkpoint and statistics.

So the default layout now leaves cores free. On real 8-core machines, 240 s of the reference took 13.5 and 11.5 s on 8 processes, 11.3 and
11.0 s on 7, and about 10.5 s with `run`. `heavy.toml` on 8 machines took 13.9 s with 8 processes each, and 10.0 s with 5.

Not tried: a longer default checkpoint interval, and encrypting in the workers, where all cores would share the cost.

## On real machines

With all of the above, and seven workers, the first 600 s took 17% longer than `run` (three pairs: 16, 17 and 18%). The target is missed. The run
produces 42 MB/s. The daemon spent 1.7 to 2.1 CPU seconds per GB on it, and the machines' software tunnel needs about 6 more ([halo.md](halo.md): a core for 165 MB/s). Together that is a third of
a core, or 4% of the machine, even if it never stalled a worker; [waiting.md](waiting.md) shows why it does. The faster engine made the share larger. Fewer bytes would help
most: regenerating the creation times from the seed would halve them ([trace-format.md](trace-format.md)).

## One connection was slower than the run

With the vector engine, the reference writes up to 100 MB/s. Timing each commit on eight busy machines showed copies of 60 to 100 MB/s, so commits took two to five segments at once, and
up to 4.9 s. The disks were not the limit: they wrote 1 GB/s. Plain TCP, with all nodes sending and receiving at once beside seven busy loops, gave this per node:

| connections | MB/s in each direction | cores used |
|---|---|---|
| one, to the partner | 63 to 103 | 0.7 to 1.1 |
| four, to the partner | 82 to 154 | 0.9 to 1.5 |
| eight, to the partner | 96 to 142 | 0.9 to 1.5 |
| one each, to four nodes | 171 to 257 | 1.4 to 1.7 |

CUBIC instead of BBR changed nothing. The last row was not built, because with several partners almost any two lost nodes hold both copies of something.

| change, cumulative | effect in a backlog of 24 references |
|---|---|
| before | commits of up to 11.6 s. All eight nodes were marked as slow within 37 s |
| an object travels in four stripes of interleaved 1 MiB chunks | etcd's members reported no quorum for up to 2.7 s: their messages waited behind twelve full send buffers |
| the server's send buffers are limited to 400 KiB | no lost quorum, and the slowest request to etcd took 0.3 s. Commits took 0.7 to 1.6 s on average, by node |
| a late small write only starts a [disk probe](fault-isolation.md#the-slow-partner) | no node was marked as slow |

Interleaved chunks keep the receiver's checksum and its writes sequential. The sender of a stripe cannot verify its copy, so a receiver that finds a wrong checksum asks once more for the
whole object. The price of the small buffers is a limit of 400 KiB per round trip and connection, or about 60 MB/s for a `fetch` across 50 ms (computed).
