# A fenced writer still wrote `stats/`, and a fenced sweep continued

**Found by** an independent model-run test of the fencing, on two `bindfs` mounts.

**Symptom.** A run that was suspended during its summary replaced the final `stats/` of its successor. A suspended sweep went on to lock its
successor's runs. A killed sweep could leave a temporary file of `sweep.json`.

**Cause.** Only the manifest was renamed out of the writer's directory, and a sweep never checked its lock again.

**Fix.** `stats/`, `run.json`, `sweep.json` and the report take the same path as the manifest. A sweep polls its lock wherever it polls for a signal.

**Cost.** One small read per poll. A report that is a symbolic link is only preceded by a check. Real NFS was not tested.

**Tests.** `test_fenced_writers.py`.
