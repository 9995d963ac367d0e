# Planning for a million terminals

**Problem.** `subscribers` had its first event after 101 s, `check` and `submit` were as slow, and each later epoch took over 2 s on every machine. The targets on 8 cores
were 10 s for the start, 5 s for `check`, and 3% of a running job, which is 3.6 CPU seconds per epoch at real time. The plans had to stay those of 0.4.0.

**Where the time went.** The steady start is 56 steps, in which half of the terminals are available on average. One step of `cell_capacity` took 3.5 CPU seconds, nearly all on one
thread. 18% found cells, with a cosine per call and three calls per terminal. 20% were cache misses in `get_site_candidates`, which the scheme called three times per terminal, by cell.
The engine listed about 60 candidates for every terminal twice, and stored one copy in 250 MB. Yet two thirds of the 257,000 groups keep their satellite, and need no list.

**The limit.** A step must test each terminal's satellite (15 ns), list the candidates of the 315,000 terminals that need a new one (70 ns), score 5 million options
(1 ns, in sequence) and write the result (10 ns). That is about 50 ms of CPU for a step with all terminals, or 2 s for the steady start. It now takes about ten times that, with a flat profile:
no function has over 10%. What remains is random access by terminal id, which is unrelated to position, and virtual calls per terminal in the scheme API.

## What each step gained

CPU seconds of the links, from `bench_planner scenarios/subscribers.toml`, one run each on a busy machine. The steps are cumulative, and differences under 10% are noise.

| step | first epoch | later epoch | sequential part of the first |
|---|---|---|---|
| 0.4.0 | 135 | 3.45 | nearly all |
| cells computed once; lists only on request; the scheme's geometry in parallel (not measured apart) | 34 | 1.10 | |
| prefetching: `prefetch_site`, `visit_candidates` for many sites, availability as bits | 19.4 | 0.67 | |
| no copy of a stationary pose; prefetching in the sequential passes | 20.3 | 0.63 | 1.46 |
| one integer key per satellite; a shared spatial index; radix and branchless sorts | 17.9 | 0.57 | 0.87 |

- **Lists on request.** A site needs one proof that it has a candidate: it tests the highest satellite of a neighbor. `is_candidate` then tests one pair. After 16 consecutive
  sites that read their list, the search lists at once, so `highest_elevation` on the reference is as fast as before (32 ms per epoch).
- **The first parallel version was five times slower than its arithmetic.** Sites choose in spatial order, and every table by site id missed the cache, although each has only 4 MB. The engine cannot
  prefetch a scheme's table, so the API has a hook for it. Choosing in id order instead would have made every list a miss of 3 kB.

| other cases, each by itself | before | after |
|---|---|---|
| `gso_avoidance_deg`, later epoch: 18.1 s in 0.4.0. Two bounds of the angle in the vector kernel decide most lanes | 4.6 | 1.8 |
| `rate_by_elevation`, later epoch: 6.0 s in 0.4.0. Stored midpoint positions and link classes, and all of the above | 6.0 | 1.5 |
| a terminal limit, later epoch: 4.9 s in 0.4.0. The order is drawn and sorted in parallel, and its misses are prefetched | 2.7 | 1.2 |
| a terminal limit, sequential part of the first epoch: the threads gather each window of sites | 13.4 | 7.3 |
| `longest_visibility`, first epoch: 43 s in 0.4.0. The trial choice of epoch 0 stops once the scheme reads its past | 30.5 | 22.3 |

`docs/performance.md` has the wall times. `submit` and the check of the disk space skip the steady start, since no estimate depends on it.

The start of a run meets its target except for one of twelve runs, of 10.5 s.

## Avoiding the steady start

Each change by itself, on 8 cores of a busy machine, with three alternating runs:

| change | before | after |
|---|---|---|
| `check` of `subscribers` skips the terminals' steady start | 5.3 to 7.8 s, 20 to 24 s of user CPU | 2.2 to 2.3 s, 4.0 to 4.9 s |
| the checkpoint after epoch 0 holds its result: resuming 45 s of `subscribers` with only the pings, to the end | 11.2 to 11.7 s | 5.7 to 6.5 s |

- **`check`.** Without a limit, a built-in scheme links a terminal exactly when it has a candidate. Terminals do not relay, so with one connected component no count depends on their satellites.
  The first version skipped the gateways' steady start too, and so needed one component by lasers alone. `subscribers` has five, one per shell, so it planned twice and became slower.
  The estimates do depend on the satellites: the events of `subscribers` rose by 1.9%, and those of `backbone` by 1.7%. The other estimates moved less.
- **The restart.** A checkpoint holds the planner's state before its last epoch, which for epoch 0 was empty. It now holds the satellites and the scheme's state at the end of the steady start, 2.3 MB compressed.
  No flag is needed, since no other state before epoch 0 has an assigned satellite. So the format is unchanged, and an older checkpoint resumes by repeating the steady start, with the same digest.

## Speculative choices under a terminal limit

With a limit, the sites choose in a seeded order on one thread, and the first epoch took 11 to 14 s. Now the threads that gather a window also remove the satellites that are already full, and run the scheme.
A choice that read no list and confirmed only the selected satellite is still valid at its turn unless that satellite is full, so the sequential pass tests one counter. Other sites choose as before.

With `max_terminals_per_satellite = 400`, the main thread's CPU time in `perf` fell from 16.1 to 10.6 s, and that of the seven others rose from 25.8 to 26.3 s (two epochs, one run each). So the sequential part fell
from about 12 to 7 s. On a heavily loaded machine, seven alternating pairs of the first epoch took 13.1 to 19.8 s before and 10.0 to 16.0 s after. Five were 18 to 44% faster, and two up to 3% slower. No idle machine has timed it. Every site is still listed, so the total CPU time
is the same, and would take over 4 s on 8 cores. 160 random scenarios gave the previous plans on 1, 3 or 8 threads. The first version speculated for every scheme outside a plugin, and a test caught the second call of
`choose_satellites`, which the API excludes. Only `cell_capacity` and `longest_visibility` speculate now; the others read every list.

## Arc avoidance without bisection

The margin to the geostationary arc adds the range, which is convex. Its bound for the lowest shell demanded about 6 km at both ends of an epoch, against 0.6 km for the other terms, and every link below that was bisected.
Now the vector test of the elevation uses the smaller margin. For the arc, the range is bounded by its tangent at one end, which makes the margin concave, so the two ends decide. The two changes were not timed apart.

With `gso_avoidance_deg = 10` and no traffic, the links of the first epoch took 41.1 and 39.4 CPU seconds instead of 58.7 and 56.7, side by side on a busy machine. A later epoch took 1.2 instead of 1.5 to 1.6.
The plans were equal there, and in 39 random scenarios, about half of them with aircraft. The exact angle is still a fifth of the time.

## Mistakes, and what was not built

- **A wrong shortcut reached the main branch.** A cell with one group seemed to need no distribution of its sites. But the order of the sites decides whose rate is used, and which site is ignored when
  they share no candidate. The plans of `subscribers` were equal, and all tests passed. The hash of the benchmark's row for `rate_by_elevation` showed it. Then 279 random scenarios,
  with moving terminals, limits, failures and all handover schemes, gave the plans and states of 0.4.0, and `test_released_plans.py` now pins eight.
- Gathering windows of 32,768 sites also in id order slowed `least_loaded` on the reference from 40 to 55 ms per epoch. That order uses 512.
- Fewer or coarser steps before time 0 would have changed results, and were not needed.
- No thread pool: a step starts threads seven times, at about 50 µs each. Without one, a process can fork between calls, and threads inherit the caller's cores.
- `longest_visibility` spends two thirds of its time on exact positions. An approximation would need a proven error bound for eccentric orbits.
- The exact angle to the arc has no vector version. Testing the end of the epoch first, and returning if it fails, gained nothing (68 and 70 CPU seconds).
- Before time 0, `rate_by_elevation` uses the elevation at the midpoint of epoch 0, not of the step. Correcting that would change results.

## Memory and the estimates

Peak proportional set sizes of 9 s of `subscribers` in epochs of 3 s, on four processes, in GB:

| part | size | divided among machines |
|---|---|---|
| the scenario in the supervising process | 0.15 | no |
| the machine process: scenario, planner and statistics | 1.0 | no |
| plans in shared memory | 0.5 | no |
| endpoints and transmitters after the set-up | 1.1 | yes |
| 5 million packets in flight, TCP's buffers and packet ends | 2.0 | mostly |
| snapshots, inboxes and the checkpoint at a boundary | 3.4 | yes |
| each further process | 0.03 | |

So no structure had to shrink: on 16 machines, each took 1.7 to 2.1 GB. Admission had asked each for the 11.7 GB of the whole run, and now asks for about 4.2 GB: what is common, and 1.5 times
the share of the rest. What belongs to the flows of the busiest site counts as common. A replica holds everything, and the machines choose that mode after admission, so `submit` rules it out above 2 GB.

The memory term for events had been fitted to UDP, whose sources create packets ahead of time. For TCP only the packets in propagation count now. The fluid model limits a flow by slow start and by the
largest window, a single transfer has its peak rate in flight instead of its mean, and `transfers` rows take 9 bytes. Estimate over measurement:

| run | events, before | after | memory, before | after |
|---|---|---|---|---|
| `subscribers`, 9 s, 4 processes (fitted) | 1.08 | 1.02 | 1.38 | 1.01 |
| `subscribers`, 31 s, 32 processes | | 1.01 | | 0.81 |
| `backbone`, 8 s, 32 processes | | 1.05 | | 0.88 |
| 200 flows that end in slow start (fitted) | 86 | 1.05 | 58 | 0.64 |
| one transfer with the largest window (fitted) | 0.92 | 1.00 | 0.44 | 1.04 |
| `heavy-tcp`, 2 s | 1.45 | 1.31 | 2.18 | 1.37 |
| `video`, 6 s | 1.04 | 1.02 | 1.97 | 1.53 |
| `tcp-100k`, 3 s | 0.96 | 0.96 | 0.91 | 0.71 |

The disk estimate was 1.8 and 2.2 times the peak of the two short runs on 32 processes, because it counts a checkpoint per epoch, up to six, and they held one. A checkpoint took 171 MB.
Scaled from the blocks of one epoch, the whole of `subscribers` writes 2.9 GB beside its checkpoints, and its estimate with six of them is 3.8 GB.
