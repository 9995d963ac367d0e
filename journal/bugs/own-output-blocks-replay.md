# A run's own output kept it from continuing

**Found by** an independent model-run test of the queue.

**Symptom.** On small disks, two kinds of run waited without end for space on an idle cluster: a crashed one whose traffic was early, and a preempted one with time ranges.

**Cause.** The demand fell with the simulated time, not with the written bytes. Uncommitted output became garbage only when the next generation started, which needed its space.

**Fix.** The demand falls by the greater of the two shares. The scheduler fences a started run once when it is blocked, whether by a suspension, a failure or a change of the leader.

An independent model-run test of this fix found two more kinds. A recomputation demanded the whole estimate, and now demands the size of the saved output.
A copy that a killed node had partly received stayed until the run ended, and is now removed when the restarted node first lists the run.
As for any run, a machine needs twice its share, for its partner's copies.

**Cost.** One write of the record per blocked run, and its log skips a generation.

**Tests.** `ReadmissionTest`, `test_restarted_node_removes_its_partial_copies`.
