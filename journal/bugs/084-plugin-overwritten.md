# Copying over a plugin crashed the command that used it

**Found by** an independent model-run test of studies.

**Symptom.** After `cp` onto the library, even with identical bytes, `sweep` and `run` ended with SIGSEGV.

**Cause.** `dlopen` mapped the user's file, and truncating a file discards the relocated pages of its mappings.

**Fix.** The scenario holds the bytes that were read and hashed. Each process loads them from a memfd, once per checksum. A truncated library is
refused before `dlopen` maps it.

**Cost.** Each process that loads a plugin holds two more copies of it in memory. `$ORIGIN` in its search path names no directory of the user.

**Tests.** `test_overwriting_a_plugin_does_not_affect_its_run`, `test_truncated_plugin_is_refused`.
