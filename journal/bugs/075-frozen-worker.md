# A frozen worker, or one that exited with status 0, left its run `running`

**Found by** independent model-run tests of client histories and of the queue.

**Cause.** `waitpid` reports neither a debugger's stop nor a freeze, and status 0 was taken for the end of the work.

**Fix.** A worker sets a flag after its last epoch. `PauseDetector` reads each worker's state from the kernel: it is paused if it is stopped,
frozen or in uninterruptible sleep, and has had no context switch for a second. A liveness counter was rejected, since a healthy worker can
stay in a plugin or wait for a core for any time. So was a signal as a ping, which would interrupt a plugin's system calls.

**Cost.** One read of `/proc` per worker and sample, at most 500 samples of workers per second. A debugger that holds a worker for 10 s causes a replay.

**Tests.** `test_worker_that_a_debugger_holds_halts_its_run_until_the_replay`, `test_plugin_that_always_ends_its_worker_fails_after_five_starts`.
