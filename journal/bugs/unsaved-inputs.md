# A run without its inputs made `compare` fail

**Found by** an independent model-run test of the clients.

**Symptom.** After a SIGKILL between a run's first manifest and its inputs, `compare` of the parent directory failed with "cannot open arguments.toml",
and `run DIR --resume` with "Is a directory". Repeating the original command with `--resume` worked.

**Cause.** The manifest is written first, so that the directory identifies its run. Readers assumed that its inputs exist.

**Fix.** `compare` reads no inputs of a run without a commit. The loader says how to continue such a run. Writing the inputs first was rejected:
an `input/` without a manifest may be a user's, and is never overwritten.

**Cost.** None.

**Tests.** `test_unsaved_inputs.py`.
