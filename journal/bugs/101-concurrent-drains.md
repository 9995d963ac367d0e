# Concurrent drains left one active node

**Found by** an independent model-run test of operations.

**Symptom.** Two `cluster drain` commands on three nodes both succeeded.

**Cause.** The leader counted the active nodes and then wrote without a condition. A slow read of the node records could also undo a change in memory.

**Fix.** The etcd transaction requires unchanged records of the node and of two other active nodes. Unlike a mutex, this also covers a write that
is applied late. A record in memory is never replaced by one of an earlier revision.

**Cost.** One more etcd read per request.

**Tests.** `ConcurrentDrainsLeaveTwoActiveNodes`.
