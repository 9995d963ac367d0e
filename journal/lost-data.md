# When data is lost for good

## Problem

Five of six disks were erased or rolled back within 47 s, and 17 runs lost their output and all five copies of their inputs. They still showed "6 of 6 s saved",
`fetch` called the cluster unavailable, and `cluster status` counted 1 to 3 under-replicated objects when there were hundreds.

One thread walked the history, and repaired all objects of a run before it looked at the next. So the inputs of the last run waited for the traces of all others, and
the count was published only after the walk, when it was zero.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| how inputs come first | the walk checks eight runs at a time, repairs only inputs, and publishes each count at once. Another thread copies output | sorting one thread's work: the next disk is lost while it copies a gigabyte |
| when a run is lost | when every node has answered without a copy, and nothing can recompute it | after a timeout: two nodes in a reboot would fail years of runs. So a node that is down for good must be removed first |
| where that is recorded | in the run's record, at most ten runs of the history per second | in the leader's memory: `status --state failed` reads an index, and a new leader would call the run saved again |
| whether it is final | no: a disk that returns ends it, and an unfinished run continues | |

In the simulated cluster, with 16 runs of 50 segments and 250 ms per write, an erased disk with 200 traces counted as 1 object after two seconds, and now counts within 20 of 200.
After all eight disks were erased, one every 6 s, every run has five copies of its inputs again.
