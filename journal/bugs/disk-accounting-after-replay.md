# A replay held too little disk space, and full copy targets blamed another node

**Found by** an independent model-run test of the queue, from the code.

**Symptom.** A run that replayed from half of its time held space for a quarter of its output, so another run started on the rest.
If all copy targets were full, `cluster status` showed a fault on the executing node, and runs avoided it.

**Cause.** The remaining share was applied to a layout that it had already reduced. Any failure of a run on one machine counted for that machine.

**Fix.** The layout shrinks relative to the share at its start. A full disk counts only for the node that reported it.

**Cost.** None.

**Tests.** `ReplayHoldsSpaceForAllItsRemainingOutput`, `FullCopyTargetsAreNoFaultOfTheExecutingNode`.
