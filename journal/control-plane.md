# The control plane: one leader, and markers as the floor

## Problem

Committed time must never fall and saved output must never be lost, although any node can crash,
pause or return with an old disk, and etcd itself can then lose acknowledged writes
([metadata-recovery.md](metadata-recovery.md)).

## Options

Only the chosen options were built, so this comparison is reasoning and not measurement.

| question | chosen | rejected, and why |
|---|---|---|
| who coordinates | one leader for all runs: one writer to etcd, one fence (the revision of the leader key), the queue in memory. The price is that all active runs replay when the leader is lost | a lease per run: admission, repair and garbage collection would each race between nodes |
| where object locations are kept | nowhere: the leader asks the nodes | in etcd: the record would be wrong after every emptied or rolled-back disk |
| what is garbage | unreferenced objects of fenced generations, which can never be committed | everything that the manifest does not name: a paused leader that resumes would delete its successor's output |
| a cluster of one node | submissions are refused | one copy: "saved" would have two meanings |
| the first file of a local run | the manifest, with the checksums of the inputs | the inputs: after a crash, a partial `input/` could not be told from a user's directory |

## Faults found by reading the first version against the promises

The first three were reproduced by a test before they were fixed.

| fault | wrong assumption | fix |
|---|---|---|
| In a cluster of two, the only etcd member came back with an empty disk before its partner, and `status` of a finished run answered "there is no run" | that reading the markers of the nodes that are up is enough; the only one up was the one that had lost its data | a leader answers only after it has read the markers of all nodes that are up, and of two at least. The price: a single surviving node cannot become the leader |
| An object file deleted under a running node was still missing after 120 s | that every loss changes the node's store version; only restarts and corrupt files did | each scrub also counts the run's copies |
| `submit --key` with another seed returned the id of the earlier run | that a key is never reused by mistake | the inputs' checksums must agree |
| A record written after etcd lost writes could reach a higher sequence number than a marker with a later committed time, and replace it (not reproduced) | that the sequence number orders all records of a run | records are ordered by deletion, committed time and then sequence, and a node refuses a marker that goes back in time |

## Found on real machines

When the leader's machine was destroyed, the reference restarted on the seven that remained and took all their cores. A run with the
default layout then stayed halted for 212 s, waiting for cores of its own. A run that has started now shares cores.

## A client whose first node is cut off

On real machines such a client took up to 16 s to see `halted`. The node passed the probe, and then spent 5 s or more on each etcd read.
A short timeout per node was rejected on paper: a healthy node needs over 1 s to find the leader silent, and every cut-off node would
add that much. A status query is now hedged: after 250 ms it also asks the next node, with a growing delay, and the first answer wins.
Every attempt starts after the call did, so the answer is still linearizable. Nodes also forward to the cached leader without reading
etcd first, and a commit marker waits 1.5 s, not 3 s, for a silent node. Of 15 partitions in three `network` campaigns, 14 showed as `halted`
after 1.1 to 1.8 s. One that split the nodes two and two took 3.5 s; its cause was not traced.

Their logs showed that a run whose only machine was cut off replayed after 16 s, not 10 s. The monitor counted at most 1 s per poll, to
discount its own suspension, but a poll of a silent node takes 1.6 s.

Letting a new leader adopt running generations was considered again and not built. A node discards the reports that the old leader has
received, and a takeover would be a second way to start a generation, without the fence that the first has. It would save little:
execution blocks after 8 uncommitted segments, which is about the length of the failover. It was built later:
see [fault-isolation.md](fault-isolation.md).

## Changing the nodes

| fault | fix |
|---|---|
| The etcd members followed from the number of nodes in the file, so a third node believed in three members while the others believed in one | the file records the initial count, and the leader grows etcd to three |
| `remove` returned before the node's etcd member was replaced | it waits |
| `remove` kept dead nodes as members, so after `recover` the change could never finish | members are chosen among the nodes that are up, and dead members leave Raft first |
| Two of three nodes could be drained, which halted every run | the second is refused |
| A removed name could never return | `undrain` admits it |
