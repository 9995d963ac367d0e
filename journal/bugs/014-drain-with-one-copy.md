# A drain returned while output had one other copy

**Found by** an independent model-run test of operations.

**Symptom.** After a run on a draining node was suspended, `cluster drain` returned although the last commit was on only one other node.

**Cause.** A commit counted the copy on its holder even if that was draining, and only a new generation made the replicator check a run again.

**Fix.** A commit of a draining node stores two further copies. After a change of the nodes, the replicator also checks the next commit, which
may have chosen its targets earlier. Checking every commit during a drain was rejected: runs on other nodes could keep it from returning.

**Cost.** One more copy per commit of a draining node, and one more check per run after its first commit and after each change of the nodes. Not timed.

**Test.** `OutputOfADrainingNodeHasTwoOtherCopies`.
