# Sums of delays overflowed, depending on the process count

**Found by** an independent model-run test of the engine.

**Symptom.** With delays of many hours, one process failed or gave a wrong jitter where four did not.

**Cause.** `FlowReceiver` summed one recording pass in 64 bits, and the length of a pass depends on the process count.

**Fix.** Both sums have 128 bits, as the statistics already had. The only other 64-bit sum of delays, that of a series row, starts a new row before it overflows.

**Cost.** One more addition for each sum and delivery. No format changes: a checkpoint holds only the receiver's history.

**Tests.** `SumsOfDelaysAndTheirDifferencesExceed64Bits`.
