# The follower of two nodes reported an old disk's marker

**Found by** an independent model-run test of client histories, in the fix of the falling committed time.

**Symptom.** While the first node restarted from an old disk, `status` showed an archived run as halted at an earlier time.

**Cause.** The follower read the markers of both nodes, but its own had moved to its history.

**Fix.** It reads the histories too.

**Cost.** Two more requests for a status without a leader.

**Tests.** `FollowerOfTwoNodesPrefersItsHistoryToAnOldMarker`.
