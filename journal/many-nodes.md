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

**In the way of two cores.** A run costs about 17 requests per second, of which 5 poll its machine and 4.5 poll its node and renew its lease. Each takes 0.4 ms: a quarter in waking threads, a fifth in `malloc`,
and the rest in JSON, TLS and the kernel. No part is above 12%. Fewer threads would need an asynchronous transport; the leader has one per node and two per run.
