# A long exception message blocked the scheduler

**Found by** an independent model-run test of the queue.

**Symptom.** After a plugin threw a message of 2 MB, no run started and no listing answered.

**Cause.** The message went into the run's record, etcd's size check refused that, and the scheduler's thread repeated the write for ever.

**Fix.** A machine process cuts the message at 4 kB. A refused size is an `InputError`, which is not retried. The other unbounded part of a
record, its settings, is limited to 128 kB at the submission.

**Cost.** None.

**Tests.** `test_long_exception_message_fails_only_its_run`.
