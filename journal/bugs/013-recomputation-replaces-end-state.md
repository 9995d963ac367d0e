# A failed recomputation replaced the end state

**Found by** independent model-run tests of storage and of upgrades.

**Symptom.** A finished run whose holders were down for 10 s became `failed`, and stayed so after they returned intact.

**Cause.** `RunRecord::end_run` overwrote any end state, and the scheduler called it for a failed recomputation.

**Fix.** `end_run` keeps an existing state. An error that would repeat is stored as `recomputation_error`. After repeated crashes, the next attempt
waits for a change of the nodes. Storing every failure was rejected, since a passing disk fault would then prevent the recomputation forever.

**Cost.** The run record has version 4. Records that an earlier release already turned into `failed` are not restored.

**Tests.** `FailureKeepsTheEndState`, `CrashedRecomputationIsRepeatedOnlyAfterAChangeOfTheNodes`.
