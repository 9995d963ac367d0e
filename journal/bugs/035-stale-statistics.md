# `compare` mixed two simulated times

**Found by** an independent model-run test of the clients.

**Symptom.** For a resumed run that was killed or still running, the table covered 15 s and the curves 1,200 s.

**Cause.** The table came from `stats/`, which a run writes when its process ends, and the curves from the current
manifest. Each part of the report also read the manifest again.

**Fix.** `RunFiles` reads one snapshot of a run that is unfinished or has a stale summary, and derives the summary, the
epochs and `run.json` from it. All parts of the report use that snapshot.

**Cost.** `compare` keeps the statistics of each unfinished run in memory.

**Tests.** `test_resumed_run_is_reported_at_its_committed_time`.
