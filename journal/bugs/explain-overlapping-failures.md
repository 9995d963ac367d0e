# `explain` gave an ended failure the drops of an overlapping one

**Found by** an independent model-run test of the core.

**Symptom.** A node failed from 1 to 2 s and from 1.5 to 14 s. The first table got all 1,279 drops, up to 13.99 s.

**Cause.** The drops of an epoch are grouped, and each group gets one table. Only the start of a failure began a new group.

**Fix.** Its detection and its end do too.

**Cost.** Up to three times as many groups in an epoch with failures.

**Test.** `test_overlapping_failure_gets_the_drops_after_the_first_one_ends`.

**An open regression**, found by an independent model-run test of this fix: the drops between a repair and its route update went to an earlier failure. Starting the search of `find_cuts` at the latest
ended failure changed nothing, and was undone. The fix stays, since the old bug misattributed drops for a whole failure. `test_drops_after_a_repair_belong_to_the_latest_failure` is expected to fail.
