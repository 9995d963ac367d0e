# The Slurm script left directories and processes after SIGTERM

**Found by** an independent model-run test of the core, with mocks of Slurm.

**Symptom.** If the batch script and the tasks got SIGTERM together, every node's data directory stayed in `TMPDIR`. If only the batch shell got it,
the sweep kept waiting for the removed cluster. The review of the script added a third case: if the sweep failed before `srun` had started its tasks, the job did not end.

**Cause.** The script's own `scancel` was a second SIGTERM, which interrupted the tasks' EXIT traps. Nothing signalled the sweep, and `scancel` ran only once.

**Fix.** Both shells ignore SIGTERM once their cleanup begins. The batch shell ends the sweep first, and then repeats `scancel` until `srun` has exited.

**Attempt that failed.** Repeating `scancel` while `jobs -pr` lists a process. If a child exits while a signal interrupts `wait`, bash can keep listing it as running
(9 of 150 trials), so the loop never ended.

**Cost.** The job ends up to a second later.

**Tests.** `test_slurm_script.py`, with mocks. The changed script has not run on a real Slurm installation.
