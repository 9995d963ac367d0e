# A transfer lacked its last `tcp` row

**Found by** an independent model-run test, once.

**Symptom.** The last row of a flow had fewer `acked_bytes` than its transfers.

**Cause.** The sender took no second sample in one nanosecond, even if the second ACK finished the transfer.

**Fix.** It takes that sample. The reader orders rows of equal time by `acked_bytes`.

**Cost.** Two rows of a flow can have the same `time_ns`. No packet changes.

**Test.** `LastSampleFollowsAnotherOfTheSameTime`.
