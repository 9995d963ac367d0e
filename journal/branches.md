# Branches and schedules

**Problem.** A branch must be byte-identical to a run from time 0 with its changes as a schedule. So the parent's checkpoint at `T` must be the state that the other scenario has at `T`.

**Decision.** A list names the keys that may change, and all others are refused. The state at a boundary depends on nothing that starts later.

Congestion control plugins and queue disciplines were added at the same time, and their keys were refused without any edit. One of them still needed a rule: a notice of a handover lets an outage change
the epoch before it.

| what depended on the future | rejected | chosen |
|---|---|---|
| a queued packet was marked as dropped at a failure of a later epoch | converting the snapshots, which have lost the packet's send time | look ahead only within the epoch, and check again at each boundary |
| the keys of interval statistics depended on the duration and the number of tables | converting every object, so that none could be linked | keys that describe themselves |
| flows that have not started have a state | refusing new traffic | the reader of the first checkpoint creates the states of new and changed tables |
| the goodput's interval ends at the last `stop_s` | | the branch starts from a checkpoint before it |
| a new scheme would read link counters that the parent never measured | measuring in every run | it has none for two epochs, as at time 0 |

| changing a scheme | outcome |
|---|---|
| a new generation for each phase | a restart per change, and the reference simulator would need the same |
| one forwarder that delegates by time | an indirect call for each packet of every run |
| **planners and workers select the scheme at each boundary** | chosen. A distributed scheme cannot be replaced, because its control packets and timers would have to be removed from all queues |

| sharing the parent's output on a cluster | outcome |
|---|---|
| references between runs | `delete`, repair and garbage collection would all need counts that agree through faults |
| links made by the branch's first generation | an accepted branch would depend on its parent while it is queued |
| **hard links under new names, before the record exists** | chosen. The run is then like any other. If the parent is deleted meanwhile, it starts from time 0 with the same result, and the collector of failed submissions removes the links |

**Checks.** Each random scenario is branched twice, and compared with a run from time 0, with the sequential simulator, and with its parent before `T`. 288 seeds agree, 40 of them with thousands of flows.
In the simulated cluster, 1,600 schedules deleted the parent during the submission, with up to two other faults. Seven runs of the `branches` campaign started about 100 branches. None of these found a violation.
