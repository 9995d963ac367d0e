# A temporary file stayed in `stats/`

**Found by** an independent model-run test of the engine.

**Symptom.** After SIGKILL during the summary and `--resume`, `stats/` still had `flows.csv.30508.tmp`.

**Cause.** The name has the thread id, so the next write does not reuse it, and the cleanup knew only the manifest's temporary files.

**Fix.** The cleanup also removes those of `run.json` and of the four files of `stats/`.

**Cost.** None.

**Tests.** `test_resume_removes_the_temporary_file_of_every_file`.
