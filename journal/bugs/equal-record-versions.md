# Different records of one version never merged

**Found by** a model's review of [the merge of histories](diverged-history.md).

**Symptom.** The two sides of a recovery could end a run differently, at one time and with one sequence number. Each copy of the history kept its own record.

**Cause.** The digest and the order of records covered only the deletion, the time and the sequence.

**Fix.** Both now also cover the generation, the end state, the manifest and the reasons. The later generation wins, since it may have collected the objects of the earlier one.
The order of markers is unchanged.

**Cost.** The digest of history format 3 changed before its release.

**Tests.** `DifferentRecordsOfOneVersionConvergeToTheLaterGeneration`.
