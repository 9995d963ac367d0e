# A plugin that always crashed restarted once per epoch

**Found by** an independent model-run test of the queue.

**Cause.** Each generation commits its first epoch at once, and any commit reset the count of crashes.

**Fix.** If a process ended itself, that first epoch is no progress. A process that was killed from outside keeps the old rule, since nothing
suggests that it happens again. Comparing the simulated times of the crashes was rejected: when the machine process itself aborts, the last
heartbeat can be many epochs old.

**Cost.** None.

**Tests.** `CommitOfTheFirstEpochDoesNotExcuseARepeatableCrash`, `test_plugin_that_always_ends_its_worker_fails_after_five_starts`.
