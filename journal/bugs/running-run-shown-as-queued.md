# `delete --state queued` deleted running runs during a failover

**Found by** an independent model-run check of clients' records.

**Symptom.** After the leader was killed, running runs that had once been suspended showed as `queued`, and the command deleted one with its saved output.

**Cause.** The status guessed from the counts of restarts and suspensions whether a generation without reports had come from the queue.

**Fix.** Such a run is `queued` only if this leader has started it from the queue. For 10 s after an adoption, a state filter also skips a run unless it lists `running`.

**Cost.** `delete --state halted` may need repeating after a failover.

**Tests.** `StateFilterDeletesNoRunThatIsBeingAdopted`, `ResumedRunIsNotQueuedDuringAChangeOfTheLeader`. With 1 and with 16 clients, the second missed the few milliseconds of the wrong state.
