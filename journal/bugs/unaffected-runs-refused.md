# Stored runs with TCP or `mesh` could not be resumed or recomputed

**Found by** a review of the list of model version 4.

**Symptom.** Every such run of 0.3.0 was refused, although almost all have the same packets.

**Cause.** The scenario alone does not show whether [the mesh](041-mesh-isolated-satellite.md) or [the timestamps](043-tcp-timestamps.md) change a run.

**Fix.** The mesh does not depend on traffic, and differs from version 3 only once its last pass adds a link. So the check plans the lasers of all epochs.
TCP's packets differ only once an echo is 65.5 s old. Both endpoints report that, and a run of version 3 fails there, before the epoch is committed.
Until then it records what version 3 did, so its statistics are no mixture of two definitions.

**What cannot be narrowed.**

| case | reason |
|---|---|
| `compare` and `sweep` with TCP | any retransmission changes `rtt_ns`, and no scenario excludes one |
| a mesh with more than 10^7 satellites times epochs | the check precedes every start and comparison, so its time must be bounded |
| a refusal of a long echo before the run continues | it depends on queues and outages, so only the simulation shows it |

**Cost.** Resuming or comparing a `mesh` run of an earlier version first plans its lasers on one thread.

**Tests.** `test_stored_version_3.py`, `ReleasesAnyLinkOnACycleWhateverTheSatelliteOrder`.
