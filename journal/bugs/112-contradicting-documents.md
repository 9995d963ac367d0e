# Documents contradicted the program

**Found by** an independent model-run list of the documents' promises.

**Symptom.** Eleven pairs of statements disagreed, and no page said how many links the benchmark scenarios replace.

**Cause.** One page of each pair was not updated when the program changed, or left out a condition.

**Fix.** Each pair was checked against the source. The program did not change.

| subject | what holds |
|---|---|
| the mode in a status | it is chosen for each epoch, and the status keeps the greatest one |
| `executed_events` | it counts hops |
| errors on a cluster | an error that a replay would repeat, such as a scheme's invalid result, fails the run at once |
| a power loss | the loss of one node is survived while the others run; after all have stopped, etcd needs three members or `cluster recover` |
| the default process count | the CPU quota bounds it too |
| the tags of a sweep | `ORBITWARP_CLUSTER` also selects a cluster |
| the limits of `verify` | both statements were true: the check is coarser than the model |
| the target of a packet | a server is one too |
| the order of sites | it is seeded with `max_terminals_per_satellite` |
| `get_planned_distances` | `kRevisedDistances` provides them too |
| `time_ranges` | Python's `sweep` takes it |

Over all 79 boundaries, without traffic, `reference.toml` replaced 40.7% of its links and `storm.toml` 91.9%. Without ground
sites, the reference replaced none of its 24,000 lasers. Counting removals and additions would double the first share.

**Cost.** None.

**Tests.** None: only text changed.
