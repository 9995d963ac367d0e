# Concurrent commands lost changes of the cluster file

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Concurrent `cluster add` commands all succeeded, but some nodes were missing. Concurrent `cluster init` commands left a key and a
certificate that did not match.

**Cause.** The commands read and rewrote the files without a lock.

**Fix.** Every command that changes the cluster file or the credentials locks their directory with `flock`.

**Cost.** None. The lock orders the commands of one machine.

**Tests.** `test_concurrent_additions_are_all_in_the_cluster_file`.
