# `explain` gave an ended failure the drops of an overlapping one

**Found by** an independent model-run test of the core.

**Symptom.** A node failed from 1 to 2 s and from 1.5 to 14 s. The first table got all 1,279 drops, up to 13.99 s.

**Cause.** The drops of an epoch are grouped, and each group gets one table. Only the start of a failure began a new group.

**Fix.** Its detection and its end do too.

**Cost.** Up to three times as many groups in an epoch with failures.

**Test.** `test_overlapping_failure_gets_the_drops_after_the_first_one_ends`.

**A regression**, found by an independent model-run test of this fix: the drops between a repair and its route update went to an earlier failure, because the search
took all failures since the boundary together, and then the first of them. Starting at the end of the latest failure changed nothing, since a failure is no longer known at its end.
Starting one nanosecond earlier fixes two failures, but not an update delay that is longer than the gap between them: the routes in use then avoid the earlier one.
`find_cut` now tries single times: that of the drop, that time less the update delay, and then each earlier repair. A group of drops also ends at each route update.
`test_each_failure_gets_the_drops_that_it_causes_alone` checks four failures in random order against runs with one each.
