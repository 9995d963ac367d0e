# A copy that was lost between its verification and its use

**Found by** an independent model-run review of the code, as two leads.

**Symptom.** A checkpoint that became corrupt just before a machine process read it failed the run, although the second copy was intact.
A commit of time ranges saved a trace with one copy, if its first holder had lost it after the second copy was made.

**Cause.** A wrong checksum was an `Error` like any other, which is fatal. Time ranges copy their traces ahead of the commit, which then asked only the second node.

**Fix.** `CorruptObjectError` counts as a crash, and the next generation verifies and replaces the copy. A commit of objects that were copied earlier
lists the holder's objects, and has it copy back those that it lacks. If the holder does not answer, the commit is retried and then replayed, as without time ranges.

**Cost.** One more request for each holder and partner in a commit of time ranges. `orbitwarp run` reads a corrupt checkpoint five times before it fails.

**Tests.** `test_cluster_late_object_loss.py`.
