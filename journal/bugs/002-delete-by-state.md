# A filtered deletion removed runs that no longer matched

**Found by** an independent model-run test of the queue.

**Symptom.** `delete --state queued` removed runs that finished while the command was working.

**Cause.** The client applied the filter to one listing, and then sent unconditional requests.

**Fix.** `cancel` and `delete` send the filter, and the leader tests it while it holds the record for the update. The client prints how many
runs it left. A repeated request still succeeds.

**Cost.** None.

**Tests.** `RunThatNoLongerMatchesTheFilterIsUnchanged`.
