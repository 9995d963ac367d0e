# The simulator's cap on route revisions decided the ranking of schemes

**Found by** an independent model-run test of the network model.

**Symptom.** With 100 failures in an epoch, a central scheme had 2.7 times the `link_down` drops of `link_state`.

**Cause.** Each revision was a whole route table, so an epoch had at most 4 to 64, and later changes waited for a slot.

**Fix.** Every change gets a revision. The same number of tables goes to the revisions that last longest. The others store only which ports changed, and a worker
finds a route when a packet needs it: it follows the path of the epoch's start if that is intact, and otherwise searches with A*, whose lower bounds are the distances with all links up.
Schemes read the distances of such a revision through the same search. The case now has 789 drops against 791.

Rejected by reasoning: storing the changed entries, whose size has no bound when many lasers fail, and computing tables when they are due, since update jitter keeps many revisions in use at once.

**Cost.** An epoch with more revisions than tables has one more table with distances, and 1.5 MB of cache for each user of routes in a worker.
One run each of 5 s of the reference with 100 failures of 0.02% of the lasers, on a busy machine: 35 instead of 6 CPU seconds, and 1,722 instead of 44721 `link_down` drops.
Results change only where a revision was deferred.

**Tests.** `route_revisions_test.cpp`, which compares every route and distance with those of a network without the failed links, and `test_every_change_gets_its_revision_at_once`,
which replaces the test of the hold-down.
