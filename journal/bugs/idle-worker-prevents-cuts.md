# A worker without inputs prevented all cuts

**Found by** reading the safety argument of cuts against the placement of halos.

**Symptom.** With default options on two machines, `heavy.toml` had committed nothing after 10 s, while `--halo-ms 0` committed after 4 s. A crash or a preemption
then lost the whole epoch.

**Cause.** A cut must follow every worker's claim. An unused replica or an idle owner has no input, so it claimed the end of the epoch within milliseconds. So did a partition
without links to the others. Seeded cuts set their limit before the stage starts, and `slow_steps` slowed idle workers as much as busy ones, so no test saw it.

**Fix.** Under null messages, every worker now waits for local owners that lag by five wake-up intervals, as replicas already did in the replicated mode. Outside that mode the interval is 20 to 100 ms.
Exempting workers without nodes from claims was rejected: it leaves isolated partitions, and such a worker has no safe promise to publish before it knows the end of its stage.

**Limit.** A whole machine that exchanges no packets still runs ahead. Its share of the load, and the wait at each cut, bound that lead.

**Tests.** `AWorkerWithoutInputsLeadsAnOwnerByAtMostFiveWakeupIntervals`, and `test_cluster_run_ends_although_it_crashes_often_in_one_epoch[0.01]`, since `slow_steps` now spares workers without nodes.
