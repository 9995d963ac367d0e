# A failure cost no service time, and at a boundary no packet

**Found by** a model-run review of results that mislead.

**Symptom.** A terminal that received nothing for 15 s had `time_without_service_s = 0`. The same failure 1 ms earlier, at the boundary, lost no packet.

**Cause.** The summary counted only epochs without a planned link. And a plan knew every failure that was detected by its start, including that very nanosecond.

**Fix.** The summary follows the failures within each epoch, and finds the terminals without a working path to a gateway or a peer. The catalog stores the failures for
that, and an earlier run takes them from its inputs. A plan knows only the failures that were detected before it, which also covers a round `detection_s` and time 0.

**Cost.** One pass over the terminals for each start and end of a failure. The measure is physical: a route into an undetected failure counts as loss, if another path exists.

**Found on the way.** The reference simulator looked up a terminal's routes at time 0, which can now be a revision. 2 of 500 random scenarios showed that.

**Tests.** `test_failure_timing.py`.
