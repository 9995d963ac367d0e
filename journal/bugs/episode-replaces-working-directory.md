# An episode replaced the working directory

**Found by** an independent model-run test of the clients.

**Symptom.** After `Environment(output=".")` in an empty directory, the script could create no file.

**Cause.** The finished episode is renamed onto `output`.

**Fix.** The working directory is refused, like a mount point.

**Cost.** None.

**Tests.** `test_working_directory_is_refused_as_output`.
