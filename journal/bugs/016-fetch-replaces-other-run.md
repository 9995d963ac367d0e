# `fetch` replaced another run with the same inputs

**Found by** an independent model-run test of the clients.

**Symptom.** Fetching into the directory of a finished run of the same scenario deleted that run's objects and its `run.json`.

**Cause.** `fetch` identified a run by its inputs alone.

**Fix.** A fetched manifest records the ids of its cluster and run as `source_run`. Saved output is replaced only if that matches, or if the directory has one of the run's traces,
whose names have a nonce. The traces alone would not do, since a recomputation renames them, and the record alone would not cover directories
of earlier releases. A sweep may still replace its own directories, which also lets it finish an interrupted local run on a cluster.

**Cost.** One optional key in `manifest.json`, which earlier releases ignore. A directory that an earlier release fetched is refused if the
cluster has since recomputed the run.

**Tests.** `test_fetch_keeps_another_run_with_equal_inputs`, `test_one_key_on_two_clusters_names_two_runs`,
`test_sweep_replaces_its_own_run_that_has_no_summary`.
