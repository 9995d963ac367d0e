# A handover sweep of 0.1.0 could be continued only once

**Found by** an independent model-run test of upgrades.

**Symptom.** The second continuation demanded `setup_ms`, and stating it gave "holds a different sweep".

**Cause.** The exemption depended on the plan's model version, which the first continuation raises.

**Fix.** A sweep is also exempt if its saved runs already vary the handover scheme without `setup_ms`.

**Cost.** None.

**Tests.** `test_sweep_without_setup_time_continues_repeatedly`.
