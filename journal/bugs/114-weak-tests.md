# Three checks could pass without checking

**Found by** an independent model-run review of the tests.

**Symptom.** The halt check examined one status in 48 faults. `signal_process` ignored a signal that reached no process. A test of the range scheduler skipped two assertions.

**Cause.** The check's delay of 3 s had become the whole timeout of a machine.

**Fix.** For a stopped machine the delay is 0.5 s, and the `workers` campaign fails unless it examined both a stopped worker and a stopped machine. A missed signal is an error.
The skipped case asserts what holds there: with two ranges, one join is all of them.

**Cost.** None.

**Tests.** `test_stopped_machine_is_checked_before_its_replay`.
