# A sweep could not be continued, or repeated a finished run

**Found by** an independent model-run test of the clients, and a review of the code.

**Symptom.** A full queue ended a sweep. Deleting a cancelled attempt made it execute the finished second attempt again.
A partial fetch failed every local repetition, and a corrupt `summary.json` ended one. Two copies of a sweep could not
add different runs with one name.

**Cause.** Only `InputError` was caught. The keys counted attempts from 0, had no fingerprint, and the saved run ids
were never read. A fetch has no checkpoint.

**Fix.** The sweep waits for a full queue or an unavailable cluster, and any other error fails only its run. It first
looks up the saved id, and the key of a new attempt has the fingerprint and the previous id. A local sweep starts a
partly fetched run again. A corrupt summary counts as unfinished, so it is rewritten.

An independent model-run test of upgrades showed that the new keys made a sweep of 0.1.0, which saved no ids, submit its runs again. The first attempt
therefore keeps its earlier key, unless that belongs to other inputs.

**Cost.** The error type `queue_full`, within RPC protocol 4. A second attempt whose id an earlier release did not save is
executed again.

**Tests.** `test_cluster_sweep_continuation.py`, `test_repeated_sweep_repairs_a_summary_and_keeps_other_directories`.
