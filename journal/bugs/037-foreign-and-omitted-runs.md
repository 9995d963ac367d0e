# A sweep adopted a foreign run, and `compare` omitted runs

**Found by** an independent model-run test of the clients.

**Symptom.** A run copied into a sweep's directory counted as the sweep's own. `compare` ignored runs that were added to
a sweep's directory, and a sweep beside a run.

**Cause.** The sweep read only `finished`. The listing returned the first kind of content that it found.

**Fix.** The sweep compares each manifest's inputs with the planned fingerprint. The listing joins the plan, the other
runs and nested sweeps. `run` and `fetch` refuse a sweep's directory.

**Cost.** A sweep reads each manifest.

**Tests.** `test_sweep_refuses_another_run_in_its_directory`, `test_run_refuses_the_directory_of_a_sweep`,
`test_runs_beside_and_within_a_sweep_are_compared`.
