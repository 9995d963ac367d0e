# `sweep --cluster` outlived SIGTERM

**Found by** an independent model-run test of the core.

**Symptom.** With its cluster down, the sweep exited 30 s after SIGTERM, and a repeated command found the output directory locked meanwhile. A fetch delayed the exit too.

**Cause.** The sweep tested for an interruption only between the client's calls, which retry for 30 s and transfer whole runs.

**Fix.** `ClusterClient` takes the sweep's `is_interrupted`. A thread polls it and shuts down the connections, and the call throws `InterruptedError`.
The sweep saves its run ids and reports no run as failed. The idempotency key covers an interrupted submission, and a repeated fetch continues.
The other commands that use the client do not catch signals.

**Cost.** One thread, which wakes ten times per second.

**Tests.** `test_cluster_sweep_interruption.py`.
