# The update delay also delayed predictable routes

**Found by** a model-run review of results that mislead.

**Symptom.** In the failure example of the docs, 86% of the distributed schemes' gain remained without failures.

**Cause.** One key delayed both the revisions after a failure and the routes of each boundary, which an operator computes in advance.

**Fix.** `update_delay_ms` applies to revisions, and the new `boundary_delay_ms` to boundaries. That alone would let a boundary end the delay early: a failure 1 ms before it
would be routed around at once. So an epoch is planned by the difference of the delays before its start, and later failures become revisions of it.
With equal delays the lead is 0, and the results are those of 0.4.0.

**Result.** The example's loss in percent, with and without failures: `shortest_delay` 0.024 and 0, `fast_reroute` 0.005 and 0, `link_state` 0.023 and 0.020.

**Cost.** A router draws its jitter again in each epoch, so it can lose for a moment a revision that it had received before the boundary.

**Tests.** `test_update_delay_changes_nothing_without_failures`, `test_boundary_does_not_shorten_the_update_delay`.
