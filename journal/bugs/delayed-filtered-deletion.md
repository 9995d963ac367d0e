# A delayed attempt deleted a run that was reported as unchanged

**Found by** an independent model-run check of clients' records.

**Symptom.** The client's link failed during `delete --state queued`. The run started, and the retry on another node reported that it no longer matched.
Later the run was preempted and the link returned. The first attempt then arrived, and deleted the run with its saved output.

**Cause.** The leader tested the filter anew for each attempt, and a run can return to a state. `cancel` had the same fault.

**Fix.** All attempts of a request have one nonce. Before the leader answers that a run does not match, it adds the nonce to the run's record, so that a later leader rejects it too.

**Rejected.** The counts of suspensions and restarts from the listing would not cover a run that halts twice in one generation. Resetting the abandoned connection would not cover a
request that a paused follower holds.

**Cost.** One write and about 20 bytes of the record for each run that stops matching during a command.

**Test.** `DelayedAttemptOfARejectedRequestLeavesARequeuedRun`.
