# Checking time ranges

Time ranges keep output that began from a guessed state, so one gap in the state comparison gives wrong bytes without any error.
These checks were written apart from the implementation. All figures are from a lightly optimized Clang build on a heavily loaded machine.

## Would the tests notice a gap in the comparison?

Each temporary mutation left one thing out of `worker/state_comparison.cpp`. A record kind was left out of the digest too.

| left out | failing test of `StateComparison` |
|---|---|
| `kPacketSources`, `kTransmitter`, `kForwardingState` or `kPacket`, each alone | `CoversEveryKindOfRecordButTheDetachedHistories` |
| the planner's state | `CoversThePlanner` |
| the reordering bit of a packet, or that of its echo | `CoversTheHighestPacketOnlyWhereItMakesOneReordered` |

`kFlowEndpoints` is left out by design. System tests are a weaker guard. Of two cases of `test_time_ranges.py` that were tried, both
**passed** without `kPacket`, presumably because the busy transmitters differ whenever the queues do. The case with long queues failed once
`kTransmitter` was left out as well. So the unit tests must stay.

## Random scenarios

Most random scenarios have TCP or a scheme that reads counters, and few epochs, so they would run in one range.
`time_range_comparison.py` removes the feedback and lengthens them to 16 to 70 epochs. All 454 scenarios agreed with the sequential
simulator and with a normal run: 354 on one machine (24 of them dense) and 100 on a cluster.

No output says whether ranges joined. A change of range in the manifest does not prove it, because a restart also begins a new range.
The first detector looked for the second range of a generation, and missed joins with later ones. The present one watches the object
directory for a range whose first segments were written but not committed. It found a join in 155 of the 294 scenarios that it watched.
Of six seeds that had joined once, four joined in all of three repetitions, one in one, and one in none. The test therefore asserts a share.

## Two faults, both of cost

No wrong byte and no lost object was found.

- **A short pause cost the machines for good.** A range without a heartbeat for 1.5 s was discarded with its executor, until one was left.
  If all ranges seem halted at once, as when the leader is cut off, the run went on with one executor. Pausing only the local coordinator did
  not show it reliably, since the threads that read reports usually win the race; pausing all machine processes does. Now only a minority
  is discarded, and the loss of a majority restarts the generation. A first version also counted earlier losses against the minority.
  The `workers` campaign showed that a second paused range then halted the run for 10 s, so it is now replaced at once.
- **One join switched the limit on useless ranges off.** If a scenario converges at first and never again, the front kept its share of
  a machine to the end: 1 of 4 processes in `ReleasesMachinesIfRangesStopJoining`. Later ranges are now abandoned after 36 segments of overlap
  without any join. The limit of 24 that applies before the first join would be too short for `storm`, which has needed 28 epochs.
  The limit was 48 at first. With waves, the second range of that test starts at epoch 81, and 48 missed the test's deadline of 120 ticks by 9.

## Fault campaigns

`workers`, `coordinators`, `commit`, `network`, `disks` and `mixed` each passed with time ranges, and `mixed` with the forced partitioned
and replicated modes. The check that committed time does not pass a stopped worker cannot apply to time ranges, since `status` does not say
which worker belongs to the front. For them, the stopped worker must leave the status in time, and each fetch must still be a prefix of the
fault-free output. The `preemption` campaign at first failed the test's demand for a restart: all runs were suspended when the node died,
so none had to replay. It now also kills a worker.

## ThreadSanitizer

A preset would compile everything a third time, and would not see races between worker processes. `tests/races` instead compiles only the
modules whose threads share memory (4.3 CPU minutes), and runs the workers as threads (13 CPU seconds). It found no race. With the locks of
`Relay::add_epoch` and `RangeExecution::acknowledge_commit` removed, each of its three tests printed reports.

Its first version gave a wrong digest with `multipath`. That was the harness: a `Forwarder` has scratch space of which each forked worker
has a copy, and threads shared it. The sanitizer did not report it, because `plan/` is not instrumented. The harness now refuses such schemes.
