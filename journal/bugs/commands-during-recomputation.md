# `delete`, `cancel` and `fetch` mishandled a recomputation

**Found by** a reading of the code, and reproduced in the simulated cluster.

**Symptom.** `delete --state queued,running,halted,recovering` removed a finished run whose output was being recomputed. `cancel` made a recomputation
start again from time 0, even for a run that had ended. `fetch` printed nothing until its timeout, and its error did not name the recomputation.

**Cause.** The filter tested only the displayed state. Every cancellation fenced the current generation. The client's retries were silent.

**Fix.** During a recomputation, an ended run matches only a filter that also lists its end state. A cancellation fences only a generation that
it ends, so it no longer rewrites the record of an ended run either. `fetch` prints the leader's reason every 5 s, which includes what the recomputation waits for.

**Cost.** None. `fetch` keeps its timeout, since a greater priority can delay a recomputation without limit.

**Tests.** `DeletionOfUnfinishedRunsSparesAnEndedOne`, `CancellationDoesNotRestartIt`, `test_fetch_during_recomputation.py`.
