# A replay ignored the action of a terminal without candidates

**Found by** an independent model-run test of the core.

**Symptom.** A replay with a new outage of a terminal succeeded, although its action links that terminal to a satellite.

**Cause.** Actions were checked as they were applied, and the planner does not call the scheme for a site whose candidates are absent or all full.

**Fix.** `replay` checks for both cases at the start of each epoch. `Environment` never stores such an action.

**Cost.** A replay finds the candidates twice per epoch. A replay of an earlier release whose actions do not fit can no longer be resumed or recomputed.

**Test.** `test_replay_refuses_actions_that_do_not_fit`.
