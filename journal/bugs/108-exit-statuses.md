# Two exit statuses were swapped

**Found by** an independent model-run test of the clients.

**Symptom.** `sweep --machines 9` on three nodes exited with 1, and `submit --wait` with 2 if the run was deleted.

**Cause.** A sweep learned only at each submission that a run can never fit. The wait passed on the error for an unknown run id.

**Fix.** Before it writes `sweep.json`, a sweep asks the leader whether each variant that needs a submission fits. The wait turns that error into a failure.

**Cost.** One request and one estimate per variant. A sweep with one such variant no longer executes the others.

**Tests.** `test_cluster_exit_statuses.py`. `test_refused_run_does_not_stop_the_others` asserted the late refusal; its replacement,
`test_failed_run_does_not_stop_the_others`, makes the same assertions for a run that is cancelled.
