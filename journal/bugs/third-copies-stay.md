# Third copies stay after a node returns

**Found by** an independent model-run check of clients' records.

**Symptom.** One of three nodes was down for 10 s. The repair copied its output until two disks were at their reserve. After its return nothing was freed, and a new run stayed queued.

**Cause.** Nothing removes a copy of a committed object.

**Not fixed.** Four designs were examined, and none was built:

- A later repair leaves output on one disk for longer, and a longer outage has the same result.
- If the leader removes the copy after it has seen two others, a delayed request can arrive after one of those was lost and the leader has counted the remaining two.
  Listing a copy does not verify it either, so the removed one may be the only intact one.
- A node could hide its copy, have two others verify theirs, and only then remove it. But a `cluster drain` of one of those can count the copy before it is hidden, and return.
  The drained node still verifies its copy, and one copy remains on active nodes.
- Checking the memberships in etcd after hiding closes that gap only if every later repair cancels the removal, across restarts of the node and changes of the leader.
  A hidden copy must also not count as missing when a run is declared lost, and hiding one must invalidate the leader's counts, which today means checking the whole history again.

Each removal would be the first exception to the rule that the simulation checks for every request: no committed object is removed until its run is deleted. The bug costs space, which `delete` frees.

**Tests.** `test_output_has_two_copies_after_a_node_returns` is expected to fail.
