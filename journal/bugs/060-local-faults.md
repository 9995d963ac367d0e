# One node with a bad disk attracted every run, and failed or halted it

**Found by** independent model-run tests of the queue, of storage and of client histories.

**Symptom.** A read-only disk failed one queued run after another. Without free inodes, runs restarted there for ever. A run with
`--machines N` on N nodes stayed halted when one disk was full.

**Cause.** The scheduler knew only a disk's free blocks, forgot where a generation had failed, and chose deterministically. A run shrank
only by the nodes that were down.

**Fix.** A node repeats a test write, and offers no space while it fails. For all other causes, `FaultAvoidance` keeps a run off a node after
two failures there, or after one that is the node's own. Other runs avoid the node once it is known that the failure does not follow the run.
A started run shrinks until it fits. `cluster status` shows the cause.

Only ranking the node last was rejected: on a busy cluster it is the only idle one, so the whole queue would fail there once, and then share
the other nodes' cores.

**Cost.** One small synced write per node every 2 s. A healthy node on which a run was killed twice can idle for 15 s.

**Tests.** `EachLocalFaultTest`, `RunThatCrashesEverywhereFailsAndBlamesNoNode`, `RunOnAllNodesShrinksAroundAFullDisk`.
