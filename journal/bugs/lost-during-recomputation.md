# A run that became lost during its recomputation stayed lost

**Found by** an independent model-run test of client histories, in the fix of failed recomputations.

**Symptom.** The inputs returned, but the run still said that no node had them.

**Cause.** Only the start of a recomputation cleared the loss, and the record said that one was already under way.

**Fix.** A loss ends the recomputation.

**Cost.** None.

**Tests.** `RunThatLosesItsInputsMeanwhileReturnsWithThem`.
