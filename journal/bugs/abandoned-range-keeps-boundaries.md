# An abandoned time range made the front write every checkpoint

**Found by** a failure of `test_the_front_omits_checkpoints_once_the_other_ranges_are_abandoned` under load.

**Symptom.** After a failed trial, the front wrote a checkpoint at every boundary instead of at every fourth. The results were right.

**Cause.** A front keeps every boundary for a while after the start of the next chain, in order to join it. `list_leading_chains` lists a chain until the front has passed
its end, even if it was abandoned. On an idle machine the front had passed it by the end of the trial. Under load the second range could still be ahead.

**Fix.** `reduce_front_boundaries` ignores the later chains once they are abandoned.

**Cost.** None. The system test no longer needs cores of its own.

**Tests.** `RangeScheduler.FrontOmitsBoundariesIfAnAbandonedRangeIsAheadOfIt`.
