# `compare`, `explain` and `run DIR` used corrupt inputs

**Found by** an independent model-run test of the clients.

**Symptom.** One flipped bit in `input/` made `compare` pair the wrong seeds, and `run DIR` simulate another scenario.

**Cause.** Only `verify` compared `input/` with the manifest.

**Fix.** The loader does so whenever it loads the `input/` of a run directory, so no reader can omit it. That includes a local run's own restarts.
The module `storage` moved above `scenario` for this.

**Cost.** Each load reads the manifest, and the inputs a second time. An edit of `input/scenario.toml` is refused as corruption.

**Tests.** `test_corrupt_input_is_detected`.
