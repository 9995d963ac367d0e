# Changing the model without losing stored runs

**Problem.** Model version 2 changes TCP, the default queue and the order of terminals at full satellites. Release 0.1.0
required equal version numbers, so raising the number would have made `verify`, `--resume` and `sweep` refuse every
stored run, although most scenarios give the same bytes as before.

| option | result |
|---|---|
| keep the old model behind a switch | every run resumes, but two TCP senders must be maintained |
| refuse by version number | simple, and discards valid checkpoints and sweeps |
| list the changes, each with the scenarios that it affects | chosen: `scenario/model_changes.cpp` answers for resuming, sweeps and comparisons |

**A changed default is only a changed setting.** A stored run is loaded with the old default stated, so `verify` checks its
queues against 150,000 bytes, and `compare` shows `queue_bytes` as a difference between variants. Such a run still does not
resume: the same input files would then have two results.

**Old statistics files.** Goodput and peak utilization changed their definitions, also for runs with unchanged packets.
Refusing to compare format 1 with format 2 would have ended every stored sweep. Converting the JSON fails for the peak, which
needs the link counters. Rewriting `stats/` would change saved output during a read. So `compare` derives the current files from
the objects in memory. `verify` compares every stored value except those two, which would need the old formulas.

**Where a cluster checks.** The leader has no scenario, and loading one can take seconds. The job carries the run's
version, and the machine process refuses it, which fails the run with the reason.

**The sample with etcd's files.** Each member preallocates two files of 64 MB, so the sample is a sparse archive of 81 kB. It has
no cluster file: fixed ports would make concurrent tests join each other. Members that all stopped restore from the newest
one's data, so they accept new addresses. One test removes the commit markers, since the runs could otherwise be rebuilt from those alone.
