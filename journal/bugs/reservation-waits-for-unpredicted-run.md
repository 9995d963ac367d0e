# An overdue run waited a minute for a run without a predicted end

**Found by** `EndlessStreamsOfSmallRunsStarveNoLayout` with the seed 4954057593999403419.

**Symptom.** A run on three machines kept two nodes idle for about a minute, while small runs kept starting on a third.

**Cause.** Its reservation waited for the node of an endless run. Without a prediction, a run counted as short for its first 60 s.

**Fix.** It counts as short only for 10 s, in which it may still be starting. The test's bound is unchanged.

**Cost.** None.

**Tests.** `ReservationDoesNotWaitForARunThatGivesNoPrediction`.
