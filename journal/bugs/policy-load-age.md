# A Python policy saw newer load than a C++ scheme

**Found by** a model-run review of results that mislead.

**Symptom.** `least_loaded`, rewritten as a policy, gave other results than the built-in scheme.

**Cause.** An episode waits for each epoch, and passed its counters on at once. A C++ scheme is planned while the epoch before runs, and has those of `k - 2`.

**Fix.** An observation has the load of `k - load_age`, by default 2. With 1, the policy's name in `compare` says so. Giving C++ schemes `k - 1` would stop planning from overlapping the simulation.

**Cost.** An episode keeps the links of two epochs. The `info` of a step is still current, because the reward needs it.

**Test.** `test_policy_has_the_load_that_least_loaded_has` compares the digests.
