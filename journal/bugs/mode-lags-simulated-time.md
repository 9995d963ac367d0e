# `status` reported a replicated run as partitioned at its start

**Found by** the fault campaign with mixed modes.

**Symptom.** Three runs with `--halo-ms 100` each had one status with a simulated time above 0 and the mode `partitioned`.

**Cause.** The simulated time came from heartbeats and segments, but the mode only from heartbeats. The first segment can precede the first heartbeat that has the mode.

**Fix.** `GenerationMonitor` takes the mode from both.

**Cost.** None.

**Tests.** `ReportsTheModeOfASegmentThatPrecedesTheHeartbeat`.
