# Reading `np_random` discarded the configured seed

**Found by** an independent model-run test of studies.

**Symptom.** If a wrapper read `np_random` before the first `reset()`, the episode had a random seed instead of
`settings["seed"]`.

**Cause.** `reset` took an existing generator as evidence of an earlier `reset`, but the property of Gymnasium also creates one.

**Fix.** The configured seed takes precedence until a `reset` has seeded the generator.

**Cost.** None.

**Tests.** `test_first_episode_has_the_configured_seed_after_np_random_is_read`.
