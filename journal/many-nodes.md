# Hundreds of nodes

**Problem.** Work that concerns one run called every node, with a new thread each, and several periodic exchanges grew with the square of the node count.

**Question for a large machine.** With 250 nodes as processes, 250 committing runs and 1,000 queued ones, what does the leader spend its CPU time on, and how long do
`status` and `submit` take? Three cores cannot run that many nodes, and a shared machine hides the latency. `bench/many_nodes.py` is the method.

## Which nodes hold a run

Locations of objects are never stored, so that a node may return with any disk. Every check, repair, scrub and removal therefore asked all nodes.

| option | verdict |
|---|---|
| the committer remembers where it sent each object | covers only removals, and misses the copies of repairs |
| one request per node for a batch of runs | still waits for every node, once per batch |
| remember the nodes that answered "nothing" for each run | runs times nodes of memory, and a full survey for each run of a new leader |
| **an index of the nodes that may hold each run** | a node lists its runs once per version of its store, and the leader adds each node to which it sends a write |

The index is only a hint. Before an object counts as missing, and before garbage is removed, all nodes are asked as before. Markers are not in it, since the last marker of a run goes to every node.
Checks and repairs now run eight at a time.

With 16 nodes, one of which holds no data and is stopped for 2.4 s of every 2.5 s, the repair of 40 runs after the loss of another took 42.5 s before and 4.9 s after, in one trial each on three busy cores.
The adoption of markers still asks every node twice after each change, and is most of the rest.

## What was quadratic

| exchange | now |
|---|---|
| the restore lease carried all node records to each node every second | only when the node's hash of it differs |
| each answer to the members' surveys carried that lease too | only the survey before a restore asks for it |
| a node that missed etcd surveyed all nodes. At 125 nodes, that made 164 new connections per second, which probably kept the busy etcd from answering | it asks a sample: about 256 calls per round for all nodes together |
| each machine that lost a peer made all its links suspects | only the link that broke |
| at a restart, every machine read all statistics, and all read the same source at once | only the first machine reads the statistics, and each starts at another checkpoint. Every machine still reads all checkpoints |

Nodes without etcd also read it less often from 32 nodes on, so that all together make at most 64 reads of each kind per second.

The wrong guess was that the lease's renewal was the idle traffic. Without it, 250 idle nodes still exchanged 15 to 16 MB/s, which were the surveys' answers.

## The manifest

A commit rewrote the whole manifest, which names a trace per machine and checkpoint. Now the closed segments move into an immutable *segment list* whenever they have 256 traces, and later manifests name only that list.
A chain of manifests, each with the changes of one commit, would be smaller still, but a reader would need a request per commit. A lost list counts as a lost manifest.

## The leader's CPU time

Samples of 4 s with 250 nodes and about 250 running runs, while further runs were being submitted, on one machine with 32 cores. Each row includes the earlier ones and the index.

| step | cores | the largest parts |
|---|---|---|
| the index alone | 3.8 | 36% in creating and ending threads, whose stacks need a TLB shootdown each |
| short tasks reuse threads; surveys without the lease; a commit's markers count for the lease | 4.2 to 4.4 | copies of the node list, the scan of `TaskGroup`, the ranking of nodes |
| those three without copies, scans and repeated lookups; `status` waits for all commits at once | 2.8 | JSON and `malloc`, in small parts |

The commit rate was not recorded with these samples, so the rise in the second row may be more commits.

Eight clients submitted only about 20 runs per second there. With the data of all nodes in memory instead of on one shared disk, they submit 70, so the syncs of 250 nodes on that disk were the cause.

### With the data in memory

A virtual machine with 32 cores, 254 commits per second, 10 s per measurement, and one client that repeats `status RUN`, `status` and `submit`. Equal builds differ by 20% between runs.

| step, each with the earlier ones | idle | busy | after the loss of a node |
|---|---|---|---|
| none | 0.44 to 0.61 | 2.7 to 3.3 | 3.2 to 4.0 |
| `malloc` without fast bins, trimming or small mappings (not kept) | 0.55 | 2.8 | 3.3 |
| small superseded objects are removed 32 at a time; the isolation probe tries four nodes first; etcd's attempts reuse threads; fewer system calls per request | 0.30, 0.33 | 2.4, 2.5 | 2.7, 2.9 |
| no copy of a message's body, and no count of all nodes per commit | 0.32, 0.35 | 2.4, 2.6 | 2.9, 3.0 |

The inputs of a run are on five nodes, so each commit's removal had called seven, the leader among them. That was the largest single part. Deferring removals broke the bound of six checkpoints that a fault test sets, so the index now
tells holders of inputs from holders of output, and each commit's removal calls two nodes. The figures are of the deferred form, which called 0.7. The last step gained nothing that these runs can show.
Without the client, the busy leader takes 2.0 and 2.3 cores, against 2.8 and 3.0 at first.

| the slowest of about 30 requests, in seconds | before | after |
|---|---|---|
| `status RUN`, `submit` | 0.06 to 0.60 | 0.06 to 0.16 |
| `status` of all 1,250 runs | 0.24, 0.27 | 0.19, 0.21 |
| the same after the loss of a node | 0.86, 1.37 | 0.53, 0.80 |

A run on 125 of 127 nodes restarted 1.6 s after the loss of one, and committed again after 7.9 s, in one trial. The leader had up to 2,153 threads meanwhile.

**In the way of two cores** at that point: a run cost about 17 requests per second, of which 5 poll its machine and 4.5 poll its node and renew its lease. Each took 0.4 ms: a quarter in waking threads, a fifth in `malloc`,
and the rest in JSON, TLS and the kernel. No part was above 12%.

## Fewer wake-ups

A profile of 60 nodes on four cores showed 90 context switches per commit, and 23% of the samples in switching and waking. Each step includes the earlier ones. The figures are of three alternated runs of 12 s on a busy machine,
where CPU time varies by 15%, so only the switches and the last row show anything.

| step | thousands of switches | CPU seconds |
|---|---|---|
| none | 62, 69, 67 | 4.5, 5.2, 4.7 |
| envelopes by `encode_json` again, and no cached list of nodes | 63, 72, 65 | 4.5, 5.4, 4.7 |
| the next poll acknowledges a single segment | 68, 67, 67 | 4.6, 4.9, 4.9 |
| `store_copies` probes the disks itself, and wakes only when it can continue; an idle thread is notified without the mutex | 59, 59, 55 | 4.9, 5.1, 4.7 |
| the lease is renewed by 32 threads; markers share their request, and have a queue | 55, 53, 55 | 3.9, 4.0, 4.7 |

I expected 5% from the acknowledgements, which these runs cannot show. It also spares a run on 125 machines as many threads per commit.

On the machine with 32 cores, with 250 nodes, three runs each and 8 s per measurement:

| step | without the client | with it | after a kill | after a pause | slowest request |
|---|---|---|---|---|---|
| the table above | 1.90, 1.61, 1.55 | 2.20, 1.90, 1.84 | 2.64, 2.54, 2.49 | 2.53, 2.56, 2.36 | 0.61, 0.26, 0.30 s |
| a loss repeats only the checks of the lost node's runs; requests move their bodies | 1.56, 1.56, 1.51 | 1.87, 1.84, 1.83 | 2.07, 1.96, 1.91 | 2.02, 1.98, 1.86 | 0.37, 0.25, 0.37 s |

The host of the very first run was busy. **The loss of a node** had cost five core-seconds, since every run was checked again on its five or more holders, and the running ones twice. Now an intact run's check stays current while the only
changes are losses of nodes that the index does not list for it. That is evaluated on each pass rather than recorded, because a commit in progress may still add such a node.

Since then, a cluster of over 133 nodes polls each less often, so that the total stays at 333 polls per second. That has not been measured; the idle leader's 0.22 cores suggest a gain of 0.07.

**Still in the way of two cores.**

- *The age of the runs.* With 60 nodes, the leader took 0.33 cores at first, 0.39 after 3.5 minutes and 0.52 after seven (two samples of 5 s each). Encoding the manifest was then 26% of its samples instead of 5%: each commit formats up to 256 segments,
  and the profile with up to 128 epochs. Scaled to 250 nodes, that is 2.4 cores without a client. Not built: the profile's epochs in immutable objects, like the segment lists. Shorter lists would multiply the objects that each check of a wide run reads.
- *A silent partner of the leader.* The first `submit` hedges twice after 0.3 s, for its inputs and for its markers, and took 0.65 and 0.66 s with 24 nodes. Later ones took at most 0.33 s.

## Threads

Fibers would give a constant number, and the leader already runs as coroutines in its simulated tests. But the TLS connections and etcd's HTTP client block, so both would need an asynchronous version. I bounded the threads by the size of the cluster instead:

| source | before | now |
|---|---|---|
| the last marker of each run, to every node | runs that end at once times nodes | one per node, and 64 |
| probes of suspected links | one per pair of nodes | one per node |
| each request to all nodes | one per node | 32 |

The peak stayed at 1,200 while 100 runs were cancelled, at 2.5 cores. At the restart of a run on 125 machines it fell from 2,153 to 830.

## Two collapses under overload

- **250 nodes never started on four cores.** Each refused connection to etcd discarded its client, and the next attempt loaded the credentials again: 66% of all samples. The members missed the timeout of the check of their own address, and no etcd had started after ten minutes.
  With the client kept, they start in 20 s.
- **A slow start suspected all links.** A machine that is still connecting reports most peers as silent, and each probe takes a handshake between two daemons. With 40 machines on four cores, those were about 40% of all samples, and the run's own handshakes under 10%.
  Now such a machine has two suspects at a time. The first commit came after 6.4 and 5.2 s instead of 8.1 and 12.6 s, alternated, and one of the earlier runs had restarted without a fault.

## Recovery on 125 machines

From the loss of a node to the next commit, on the machine with 32 cores. The paced scheme sleeps for three plans, or 3 s, before that commit.

| program | after a kill | after a pause |
|---|---|---|
| before the limit on suspects | 11.2, 9.4 s | 10.1 s |

Two of those three trials ended early, since the script found no workers just after a commit. I take that for restarts without a fault, as with 40 machines, but kept no log.
