# Options that left the fast path

## Problem

Failures, link loss, update delays and `queue_aware` each sent all packets through `process_packet`, whose lookups nothing
prefetched. Those runs cost two to three times the default per event, although few packets are affected.

## Method

All figures are CPU time per event of one process, start-up included, on an 8-core AMD EPYC at load averages of 30 to 70. The
simulation libraries were built with GCC 12 and `-O2`. Equal runs differ by up to 1.6 times there. Running the versions **at the same
time on one core** exposes them to the same noise, and then their ratio repeats within 3%. All digests equal those of commit `1867633`.

| `bench/speed_table.py --quick --repeats 3`, ns | before | after | relative to the default, three runs of 45 s on one core |
|---|---|---|---|
| 2% of the satellites fail, and lasers lose 0.1% | 222 (211 to 238) | 92 (90 to 96) | 1.10, 1.11, 1.08 |
| updates take 1 s plus a jitter of 1 s, locations 1 s | 132 (119 to 145) | 124 (93 to 125) | 1.22, 1.21, 1.19 |
| `queue_aware` | 248 (235 to 262) | 137 (103 to 164) | not measured |

The changes went into one build. The separate gains below are differences between two profiles, so they are rough.

## Failures and loss

The roofline is one flag test per hop, and one Philox draw: about 10 instructions in AVX-512, or 1 ns.

- **A failure anywhere disabled the fast path for the whole epoch.** Now the transmitter's `needs_checks`, which is in the cache line
  that the hop reads anyway, selects the nodes to check. Deliveries test a bit per node instead of a 24-byte list header.
  `process_packet` and its route lookups had taken 80 ns per event.
- **Loss is drawn for the batch of 64 sent packets.** By then the clock may have passed `send_ns`, so no drop event can be scheduled.
  None is needed: the end of a packet affects nothing, and rows are sorted later. The path of a lossy link fell from 19 to 6 ns.

| way to draw, in a test program | ns per draw |
|---|---|
| scalar loop | 13.6 |
| `omp simd` over `draw_random_bits`, AVX2 | 7.7 |
| the lanes that the Poisson gaps use, AVX-512 (from the profile, per event) | 2.3 |

## Update delays

The roofline is one TLB miss in a route table per hop while routes are stale, or 20 ns, which is 3 ns over an epoch with 2 stale seconds.

Until convergence, a second instance of the pipeline prefetches the entry that the router will use, and calls `select_next_hop` on a
copy of the packet 24 events ahead. So the rules stay in one function. The update time of each router is drawn once per epoch instead of
per hop. Choosing next hops fell from 34 to 14 ns per event. That is still about 100 ns per affected hop, two thirds of it in
the prefetch: the previous plan is in shared memory, on small pages. **The cost grows with the stale share of the epoch,** so a jitter of a
whole epoch would exceed 1.25 times the default.

Not built: source routes for the transition. The router at which a packet leaves the old routes depends on its queueing delays.

## `queue_aware`

The lookup of the downstream ports, its prefetch and the prefetch of all transmitters of the router took 39% of the profile. Each
prefetch waited for a page walk.

If the planned port is idle, it has the least sum of queueing and path delay, so the scheme need not be asked. A scheme declares that with
`keeps_idle_planned_port`. Its packets then carry source routes, and keep them until they deviate. Whether a port is busy is known only
once its transmitter is in the cache, so `BusyPortPrefetcher` adds a stage 8 events after that prefetch. The forwarder's three largest
functions now take 9% of a much smaller profile. The roofline is the default plus one TLB miss and four cache lines per busy hop.
The sequential simulator still asks at every hop, so the comparison with it checks the declaration.

Not built: a table of the slack to the second-best port, which would also skip short queues. In a grid, I expect the slack to be mostly
below one serialization time.

## Simultaneous events

`terabit.toml` has 2.6 events per nanosecond. Sorting a bucket read both events of each tie from memory, which was 43% of the profile.
Only the order within a node matters, so a calendar entry now has a hash of the node below the time. That also makes the bins of the counting sort
uniform again; high bits of the flow id would not, so I did not build that. The sort fell from 120 to 9 ns per event, and the first 0.06 s from 28.5 to 19.7 CPU
seconds (one profile each). Alternated runs of 0.04 s gained less: 304 (256 to 331) against 281 (180 to 291) ns, and in an earlier series 260 against 228.

That is still about twice the reference's cost per event. The queue loop takes 63 ns against 23, since the events in flight fill about a gigabyte and each
hop misses the TLB: the roofline is the reference plus 20 ns. A quarter of so short a run is page faults.

## The reference

No gain: 11.5 CPU seconds before and 11.7 after, for 45 s on one core at the same time. Alternated runs gave 78 (78 to 92) and 98 (80 to 105) ns.
The profile is as flat as [source-routes.md](source-routes.md) left it: 24% in the queue loop, and no other function above 6%.

## Short epochs

With `epoch_s = 0.1`, an epoch has 260,000 events and cost about 310 ms; the aim was a quarter of that. The rooflines of exact routes
(17 ms), links (8 ms) and the events (20 ms at the reference's rate) leave 33 ms of that aim for everything else.

| part | ms per epoch before | after | change |
|---|---|---|---|
| shortest paths | 125 | 92 | none, so this row shows the noise |
| private copy of the routes | 12 | under 2 | it waits for 8 times as many lookups |
| building transmitters | 19 | about 5 | the terminals' links are prefetched |
| `choose_for_site` | 12 | under 2 | the previous assignment is prefetched |
| `find_column` and `trace_routes` | 20 | 8 | the plan lists each terminal's satellite, and ports are prefetched |

The whole gain is 1.15 times: 1,272 (1,242 to 1,327) against 1,108 (949 to 1,362) ns. Apart from the search, no function exceeds 5%.

Not built: incremental trees. Every weight changes in every epoch, so each of the 36 million entries must be checked again, which is one scan
where the search needs 2.5. Replaying the previous epoch's order of scans would need batches of targets that persist between epochs, but columns are part of
snapshots, so they may depend only on the epoch's own graph.
