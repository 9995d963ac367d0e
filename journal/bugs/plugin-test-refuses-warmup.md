# `plugin test` refused a scenario with a long warm-up

**Found by** an independent model-run test of the core.

**Symptom.** With a warm-up of six epochs, it said that `warmup_s` "leaves no time to measure", and cited a `duration_s` that the scenario did not have.

**Cause.** It shortened the run, but kept the warm-up.

**Fix.** Its runs have no warm-up, unless `--set` gives one. A warm-up changes no packet.

**Cost.** None.

**Test.** `test_plugin_test_accepts_a_warmup_beyond_its_epochs`.
