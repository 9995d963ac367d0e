# `run` failed in a directory whose name is not UTF-8

**Found by** an independent model-run test of the engine.

**Symptom.** A Latin-1 name anywhere in the output path gave a JSON exception.

**Cause.** A machine process receives its job as JSON, which had the paths as strings.

**Fix.** The job has them as arrays of bytes. Replacing the invalid bytes would have named another directory.

**Cost.** The job's encoding changes, within RPC protocol 4.

**Tests.** `test_path_need_not_be_utf8`.
