# Python hung if its standard error was not writable

**Found by** an independent model-run test of the connectors.

**Symptom.** `sweep` never returned in `study.py 2>&1 | head`.

**Cause.** The exception from `sys.stderr.write` ended the thread that drains the standard error of the program, which then
blocked on the full pipe.

**Fix.** The thread ignores a failed copy, and keeps reading.

**Cost.** None.

**Tests.** `test_call_returns_if_standard_error_is_not_writable`, `test_error_has_the_message_if_standard_error_is_closed`.
