# New terms of the memory estimate refused runs that fit

**Found by** an independent model-run test of the fixed estimates.

**Symptom.** 1,000 tables on 256 processes were estimated at 37,922 MiB and used at most 4,655. One TCP flow of 1 Tbit/s and 600 ms was estimated at 40,664 MiB and used 178.

**Cause.** Every process was charged for the histograms of each table with eight flows, and TCP for a full window from its start.

**Fix.** A process is charged for a table with the probability that one of its flows ends there: `1 - (1 - 1 / processes)^flows`. A window at most doubles per round trip.

**Failed attempt.** A charge of `flows / 256` per process gave 572 MiB against a measured 1,518, for 1,000 tables of 16 flows on 16 processes.

**Cost.** The stored demand is linear in the process count. It equals the estimate for the requested or the useful count, and is lower for a run that gets fewer processes.

**Tests.** `test_memory_estimate_counts_a_table_only_on_the_workers_of_its_flows`, `test_memory_estimate_limits_a_window_by_slow_start`,
`test_memory_estimate_covers_many_tables_on_a_few_processes`.
