# The time of `.ci/run`

## Problem

`.ci/run` took 2,217 s on 8 cores, and two tests failed now and then. The target is 15 minutes on 32 cores with empty caches, with every test.

## The limit

CPU time per stage, with empty caches. The machine, with 32 virtual cores, was busy with other work, so the whole was not timed.

| stage | core-minutes | method |
|---|---|---|
| release build with tests | 48 | the sum of Ninja's times for 631 steps |
| sanitizer build with tests | 53 | `time` |
| Clang build of the program | about 32 | GCC's time for these files; Clang took as long on two samples |
| clang-tidy, 536 sources | 37 | `time` |
| system tests without the fault campaigns | 29 | on four cores, under a subreaper, so daemons count |
| fault campaigns | about 18 | two of them used 249 s in 214 s; scaled to the duration of all |
| system tests with sanitizers | about 80 | 159 tests used 4.5 times the CPU time of the release build; scaled |
| unit tests of both builds | about 12 | estimated from samples |
| comparison of GCC and Clang | 1 | with the release build on both sides |
| total | about 310 | 9.7 minutes on 32 cores |

Compilers and clang-tidy are 55% of it. The release system tests last 5,400 s in sum and mostly wait, so 32 workers need 170 s.

## The schedule

The chain of packages, release build, `scripts/test`, demo, sanitizer tests and comparison runs at normal priority. The other two builds and the linters run under
`SCHED_IDLE`, from the first second on, in the order in which they are needed. Only the build packages are installed before the first build.

| step of the chain | predicted seconds | basis |
|---|---|---|
| build packages | 60 | not measured |
| release build | 100 | 48 core-minutes |
| unit tests | 45 | the longest takes 42 s. With four shards, the step took 65 s |
| system tests | 190 | the schedule of the recorded durations, plus one test that a worker holds in advance |
| unit tests with sanitizers | 60 | four of the eight shards of `test_simulation` took 21 to 48 s |
| system tests with sanitizers | 230 | 2.2 times the durations of the release build |
| demo and comparison | 30 | |
| total | 715 | |

- **Longest first.** xdist's default sends batches of neighbouring tests. Now each worker takes one unit at a time, by `tests/durations.json`. An unknown test counts as 10 s, which puts it before
  85% of the others.
- **Fixtures.** One unit holds the tests of a module-scoped fixture, up to 40 s. Otherwise one unit per test would repeat the fixture on up to 32 workers.
- **Dedicated cores.** With seven workers and further load on four cores, two fault campaigns failed without a wrong result: the clients were too slow to observe the states that the campaigns need.
  With two cores each, both passed. On 32 cores, eight pairs are busy for about 150 s and are then shared. Two cores cannot be divided, so nothing changes there.
- **Ports.** `cluster up` chooses ports that are free at that moment, which may be those of another test's stopped cluster. Each worker has a network namespace.
- **clang-tidy's cache.** The key has the output of `-frewrite-includes`, since plain `-E` drops `NOLINT` comments and unused macros. A hit takes 0.25 s of CPU time, and a miss 4 s.
  Twenty sources have no compile command of their own, and are always checked. The cache gains nothing on a fresh machine.

A first whole run, beside other work and with the release build cached, took 972 s. The sanitizer's unit tests took 338 s of it, because one shard held a simulation with two seeds.
Each seed is now a test, and there are 24 shards. On the idle machine with an empty compiler cache, the whole then took 753 s. That run had its packages installed, and most of
clang-tidy's results cached; those took 70 s more in the first run, beside the tests.

A third intermittent test, `test_step_counts_the_segments_that_arrive_in_it`, drew a new seed each time. With seeds 34, 73 and 107 a handover drops the uplink's full queue, in 0.4.0
too, and the test's lower bound does not hold then. It now has five fixed seeds.

## The session with sanitizers

Later runs took 905 to 957 s with a warm cache for the release build. The sanitizer build ended at 300 s, and its tests took 595 s: 140 s for the unit tests, and then 452 s for the system tests.
They used 11,100 CPU seconds, which is 347 s on 32 cores.

| cause | change | predicted gain |
|---|---|---|
| Six shards of the leader's simulation took 92 to 140 s, and no other unit test over 43 s | They run in virtual time, so load cannot change them. They now run beside all other tests, under `SCHED_IDLE` | up to 97 s, if the other tests leave about 1,200 CPU seconds idle |
| Three system tests take 187 to 235 s with sanitizers, but 25 to 29 s without, so they started after over 50 other units | `durations-sanitize.json` makes the slowest start first | up to 100 s |

Neither gain was measured by itself.

**The start of a process.** `perf` showed that the sanitized program spent 0.25 s on `--version`. It has 160 MB of the sanitizers' data, with 5.7 million relocations, and the tests start it
for every command and every poll of a status. Linked with `-no-pie`, the same objects start in 0.14 s, and all checks remain. 52 tests of `compare`, `export`, stored runs and plugins then took 82 instead of 127 CPU seconds, and 51 instead of 76 s on two cores
(one pair of runs). Tests that mostly simulate gain less. A smaller quarantine and no stack traces for allocations changed the wall time of a short run by under 5%. Most of the remaining 0.14 s is the registration of that data's red zones and the leak check, which must stay.

With empty caches and before that change, all stages need about 25,000 CPU seconds without the daemons (the sum of stages from several runs), or 800 s on 32 cores, so no schedule can gain much there.

## Not adopted

| option | numbers | reason |
|---|---|---|
| precompiled standard, JSON and logging headers | 11.5 to 10.0 s on a large file; 0 to 2 s of 3.5 to 5.4 s on a small one | Instantiation and optimization dominate. The header has 130 MB, hides missing includes, and clang-tidy cannot read GCC's. It would save about a minute |
| unity builds | not measured | Names in anonymous namespaces would collide, and each edit would compile more |
| a compiler cache for the plugin projects of tests | they take 2 core-minutes in all | too little |
| one phase for the wall-clock tests before the others | 150 s more on the chain | dedicated cores give the same isolation |
| a session per worker, against Linux's autogroups | a busy loop got half a core with and without its own session | a wrong guess: daemons were not favoured |

## The two tests that failed under load

**`test_incomplete_handshakes_disturb_no_client_node_or_run`: a fault of the node.** It failed in two of seven runs on overloaded cores, with one restart. The node answered 1,100 ClientHellos in the
order of arrival, each with a key exchange and a signature, and then evicted all but 128. The leader's new connections waited behind them until their timeouts, and the node was down for more than 3 s.

Accepting the whole queue at once and answering the newest would also close a legitimate client in a short burst, which is served today. So the node closes a connection without an answer only if its table is full,
most of it from that address, the connection has waited 0.25 s and more than 16 wait behind it. The test then passed in 24 of 24 runs. Side by side under one load, it took 3.6 to 7.2 s instead of 13 to 24 s.
A new test pauses the node during the flood: it answered 1,100 handshakes before, and must now answer fewer than 256. The table must fill first, so with a `ulimit -n` of 8,192 or more the queue can still wait for 1,024 answers.

**`test_results_do_not_depend_on_time_ranges`: a wrong assumption of the test.** With sanitizers on overloaded cores, a run gave `work_ratio` 1: range 1 had epochs 0 to 9, and range 3 the rest. Pausing the second range for 3 s at its
start gives exactly these ranges. A range that is silent for 2 s is discarded, as documented, so the trial ends without an event of overlap, and 1 is the right ratio. The test now holds the front in epoch 1 until the second
range has written two epochs, and has dedicated cores. Its assertions are unchanged. All four layouts passed with sanitizers beside twelve busy loops on four cores.

## Three failures of one later run

| test | cause | change |
|---|---|---|
| `test_output_is_recomputed_when_both_copies_are_lost` | The nodes stopped 0.6 s after the submission. The inputs were then only on the leader and its partner, the two nodes whose disks the test removes, and the run was rightly reported as lost. In 32 trials, half of them with 0.4.0, all four nodes had the inputs by then | the test waits for the further copies of the inputs before its fault |
| `test_the_front_omits_checkpoints_once_the_other_ranges_are_abandoned`, with sanitizers | The results were right. The front restarted at epoch 10, as it should after a failed trial, but then wrote a checkpoint in every epoch. The first guess, that load had made it look slow and move, was wrong | [an abandoned range was counted](bugs/abandoned-range-keeps-boundaries.md) |
| `test_commit_completes_if_its_markers_find_no_free_space[3]` | etcd exited on two of the three disks that the test had filled, ballast included, and then again after each restore. Its own log was lost with the disks. 32 further trials each of this version and of 0.4.0 passed | [etcd's database could not grow](bugs/etcd-database-growth.md) |

`test_engine_agrees_with_reference_simulator_on_a_cluster[10]` of the halos failed in four of six runs with sanitizers, with right results. That scenario's machines are over 30 ms apart, so it needed a halo only in some placements. Seed 14, which has one in most epochs, replaces it.

`test_stopped_node_is_named_within_an_epoch` failed in 4 of 70 runs with sanitizers. In the two whose waits were printed, the three machines formed a chain with the stopped one at its end. The far machine rightly waited for the middle one,
which was thus awaited longest. The test now follows the waits to the stopped machine, and so no longer compares it with the middle one.

## Two failures beside other work

**`test_switches_within_an_epoch_change_no_result`: a decision that depended on measured times.** With six copies on two cores, 6 of 18 runs failed. Between the forced switches, the leader replaced nodes that it measured
as slow, so the test counted more than three take-overs. With the failpoint `keep_machines` and the same assertions, 36 of 36 runs passed.

**`test_promises_hold[cut-link]`: probably a lack of CPU time, unproven.** One `status` failed after the link between two etcd members was cut, and its message was not kept. A campaign now prints it.
By the kernel's log, the failed campaign took 25 s to reach its fault and ended at least 61 s later. The whole test takes 19 s on free cores.

| attempt | result |
|---|---|
| 23 campaigns, ten at a time on eight busy cores | no failure |
| 26 cuts between two etcd members, with random processes of every node paused for up to 1.3 s | no failed `status`, and no daemon exited |
| 55 busy loops on the cluster's only core | etcd lost its quorum repeatedly and `status` reached its 30 s timeout, with and without a cut, and equally before the latest changes of the leader |
| three busy loops of other sessions on each of the campaign's two cores, from the cut on | the same traceback, 70 s after the cut |

Linux's autogroups divide a core among sessions, and a test session spreads its one share over all of its busy cores. So a few busy processes of other sessions, such as the nodes of another `cluster up`,
can take nearly all the time of a test's dedicated cores.

## Two cores

In a fresh clone under `taskset` with two cores of a busy machine, `scripts/test` passed in about 45 minutes after the build. The system tests took 39.5 minutes, and skipped nine that need a core per worker.
The simulations of the leader ended after 9 minutes, beside them. `scripts/test-engine` took 86 s on two cores.

## Joins that depend on a race

`test_random_scenarios_agree_on_one_machine` failed once for the seeds 19 and 22, beside the builds of CI. Both results were exact, but the test also requires that half of its runs join a range, and neither had.
Whether one does is a race between the front and the later range. Seed 22 missed its join in 3 of 12 trials beside the sanitizers' tests, and in 3 of 48 on two cores of its own. Seed 19 joined in all 28.
The test now gets its own cores, with the same seeds and assertions. That makes the failure rarer, but not impossible.
