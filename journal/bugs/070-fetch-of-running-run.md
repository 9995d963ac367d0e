# `fetch` of a running run never succeeded on a slow link

**Found by** independent model-run tests of the clients and of request histories.

**Symptom.** With large inputs on a slow link, or with one node unreachable, `fetch` failed after 40 s on a missing statistics object.

**Cause.** The leader removed superseded statistics two commits later. Each attempt first downloaded all inputs again, and waited for the same
unreachable node, so it always lost that race.

**Fix.** The leader keeps the statistics that it has named to a client for 15 s. The client downloads them first, skips inputs that are intact,
tries a source that failed last, and restarts its timeout after an attempt that made progress. The order alone would still lose against short
checkpoint intervals, and keeping all statistics for a fixed time would cost disk space without any fetch.

**Cost.** Each fetch of a running run keeps one more set of statistics objects on the nodes for 15 s.

**Tests.** `test_fetch_of_a_running_run_outlasts_its_commits`, `LocatedStatisticsOutlastLaterCommits`, `FailedSourceIsTriedLast`.
