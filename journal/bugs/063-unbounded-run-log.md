# A plugin's `printf` filled every disk

**Found by** an independent model-run test of the queue.

**Symptom.** `run.log` filled one node's disk, and the run replayed on the next. Then no run could start, and submissions failed.

**Cause.** The run's processes had the file itself as their standard streams.

**Fix.** They write to a pipe. The daemon copies it to the log, rotates that after 1 MiB, and keeps one earlier file. It discards what would use the disk's reserve.
Truncation at intervals was not built, since it sets no bound while the daemon is paused.

**Cost.** Only the last 1 to 2 MiB stay on disk; `logs` never returned more than one. A process that prints waits for the daemon.

**Tests.** `test_run_log_is_bounded`.
