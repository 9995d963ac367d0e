# Interrupted recomputations filled the disks

**Found by** an independent model-run check of clients' records.

**Symptom.** After three preemptions, a run of 26 MiB held 83 MiB per node. Its recomputation no longer fitted, and `fetch` failed.

**Cause.** Garbage was collected only for runs of which every object has a copy, since the manifest, which says what is needed, may be among the missing ones.

**Fix.** For the other runs, the fenced generations after that of the manifest are collected. The manifest's name has its generation.

**Cost.** None.

**Tests.** `OutputOfAnInterruptedAttemptIsRemoved`.
