# `cluster remove` and the history waited for each other

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `cluster recover` on a node whose history was behind, the lost nodes could not be removed, and `submit` failed.

**Cause.** The leader accepts missing batches only once every node has answered, and removed a node only once the history had two copies.

**Fix.** The removal of a node that is down does not wait while the history waits for such nodes.

**Cost.** None.

**Tests.** `RemovalEndsIfOnlyTheLostNodesHadTheLastBatch`.
