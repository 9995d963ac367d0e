# The removal of lost nodes never ended

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two partners were lost with a run that could not be recomputed. `cluster remove` of either waited without end, and the run showed as saved.

**Cause.** The removal waited for the run's objects to have two copies. They stopped counting only once the run was lost, which needed an answer of
every node, including those that were being removed.

**Fix.** The removal of a node that is down ignores objects that have no reachable copy and cannot be recomputed. The removal of the last such node
returns once the affected runs say that they are lost.

**Cost.** The operator can remove a node that is only down for a while and holds a last copy. `cluster undrain` brings it back, and the run with it.

**Tests.** `NodeRemovalTest`.
