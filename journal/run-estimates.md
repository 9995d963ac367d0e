# Estimating a run's events, disk and memory

**Problem.** `check` should be within 30% and take under 2 s. The first estimate assumed 8 hops per packet. Measured means
are 4.2 (`small.toml`), 8.3 (the reference), 11.0 (`storm.toml`) and 26.8 (`polar.toml`), so it was wrong by up to 3.3 times.

**Hops.** A formula from distance and spacing would need a case for every topology and scheme, plugins included. Instead
`check` plans the first epoch for 512 flows, drawn in proportion to their packets, and follows their routes. Few flows
mean few route targets: the whole command takes 0.25 s for the reference and 3.7 s for `mega.toml`. The choice of a layout
still uses the constant, since it must not run a plugin.

**Bytes.** The coefficients in `src/scenario/estimate.cpp` were set by hand from twelve short runs of the shipped
scenarios. Memory is the peak of the summed proportional set sizes (`bench/check_estimates.py`). Errors:

| runs | events | disk | memory |
|---|---|---|---|
| the twelve that were fitted | −7% to +5% | −14% to +13% | −15% to +5% |
| the five constellation presets, not fitted | −1% to +3% | −6% to +7% | −18% to −11% |

**Not modelled at first.** Drops, so an overloaded network has fewer events than estimated. Bulk TCP flows are assumed to fill their
slowest link alone. Series, TCP samples and checkpoints are left out of the disk figure.

**Short runs misled the memory figure.** The full reference on 8 processes peaked at 1.40 GB, against an estimate of 0.55 GB.
Each worker buffers its own rows, and the buffers keep their capacity while flows migrate. The row term now grows with the
epochs and the processes. Fitted to the full reference, `hotspot.toml` and `polar.toml`, it is within 15% for those and for
`feedback.toml`, `storm.toml` and 90 s of `mega.toml`. 1,000 processes took 5.3 GB, which sets 4 MB per process.

## Congestion, queues and forwarding tables

**Problem.** For 100,000 bulk TCP flows on the reference network, the estimate was 26 G events, 7.7 GB of disk and 13.6 GB of
memory. The run had 0.53 G, 0.37 GB and 1.2 GB, and a longer one waited for disk space that it did not need. Memory was
underestimated 2 times for `multipath`, and up to 7 times for deep queues. The queue did not even use the measured routes.

**Options.** A short trial run misses queues that fill slowly, and costs minutes for heavy traffic. The sample of 512 flows
cannot show which links are shared. Neither was built. The estimate now plans the first epoch for all flows and solves a fluid
model (`src/plan/fluid_model.cpp`): TCP flows scale to their bottleneck, other flows lose their excess hop by hop, and an
overloaded queue grows until it is full. `submit` and `sweep` use it too, with built-in schemes in place of plugins. The TCP
scenario now gives 0.57 G, 0.29 GB and 0.98 GB, without having been fitted.

Each cell is the estimate over the measurement, before and after, from `bench/check_estimates.py`. The coefficients came from
nine other runs of `reference.toml` and the small constellation.

| not fitted; 2 to 20 simulated seconds | events | disk | memory |
|---|---|---|---|
| `kuiper`, per-packet `multipath` | 1.02, 0.98 | 0.94, 1.04 | 0.74, 0.82 |
| `hotspot`, `multipath` | 0.95, 0.99 | 1.09, 1.09 | 0.52, 1.19 |
| `kuiper`, UDP overload, 20 MB queues | 2.09, 1.00 | 2.43, 0.64 | 0.28, 1.35 |
| the same with 2 MB and `queue_aware` | 1.50, 0.72 | 1.22, 0.79 | 0.81, 1.00 |
| `starlink`, 3,000 BBR flows | 9.68, 0.87 | 8.29, 1.02 | 2.08, 0.96 |
| the same with CUBIC and 20 MB queues | 11.3, 1.02 | 13.5, 1.47 | 1.50, 1.54 |
| 200 NewReno flows, 0.5% loss per laser | 7.25, 0.88 | 4.06, 0.94 | 1.87, 0.56 |
| 400 NewReno flows, 10 MB queues | 3.33, 1.12 | 2.46, 0.87 | 0.66, 0.72 |

**What failed.**

- With lasers of 2 Mbit/s, TCP sent twice the estimated packets. The first guess was its bias toward short paths, and weighting
  the flows by their congested hops gained 4%. The cause was that every flow was limited to the laser rate, even without a laser
  on its path. The weighting was removed again.
- One further run of that table, 1,000 CUBIC flows with 30 MB queues, had its memory overestimated 3.1 times. The model kept
  every flow in slow start until its queue was full, which only NewReno does. The factor of 0.2 for the others is fitted to
  that run, and the two TCP rows with deep queues were measured afterwards.

## `link_state` with many servers

The estimate assumed four links per router, but by default every server is linked to every gateway. Each database grows with the number
of ports, and a flood puts a copy of it in flight on each port. Passing the port count to `estimate_state_bytes` would have broken every
distributed plugin, so the engine scales that value instead. The first guess for the messages, 0.7 databases per additional port, was 44 to
54% too low. The factor 2.3 is fitted to the first five rows: 31 s of `small.toml`, partitioned over two processes.

| servers | measured, MB | 0.2.0's estimate | new estimate |
|---|---|---|---|
| 0 | 95 | 63 | 75 |
| 20 | 212 | 69 | 169 |
| 50 | 450 | 77 | 402 |
| 100 | 1,026 | 93 | 1,031 |
| 200 | 2,887 | 131 | 3,195 |
| 40, with 60 gateways and seed 7 | 1,405 | 86 | 1,577 |

An advertisement of more than 744 links exceeded a control packet, and from about 630 it could overflow a message with other records. Several
independent advertisements per router, as in IS-IS, would have changed the saved state of every run. Fragments that are joined outside the
declared state leave every earlier result and checkpoint as it was.

## Checkpoints, terrestrial links and TCP backlogs

A checkpoint took 19 bytes per queued UDP packet and 12 per TCP packet. That of `link_state` took 1% of its agents' declared state on `small.toml`, and 2% on `kuiper`.
A plugin whose state does not compress is underestimated. A terrestrial link took 1,080 to 1,180 bytes of memory over several epochs.

| one run each | measured memory, MB | estimate over measurement, before and after |
|---|---|---|
| `small`, UDP overload, 30 MB queues | 317 | 0.92, 1.01 |
| `small`, 200 CUBIC flows, 30 MB queues | 146 | 0.46, 1.41 |
| `small`, 200 NewReno flows, 10 MB queues | 212 | 0.49, 1.65 |
| `small`, 200 NewReno flows, 0.5% loss per laser | 96 | 0.72, 1.01 |
| the same on `starlink` | 96 | 0.53, 0.76 |
| `small`, 225,000 terrestrial links (not fitted) | 289 | 0.11, 1.01 |
| `starlink`, 1,000 CUBIC flows, 20 MB queues, 3 s | 207 | 1.63, 1.82 |
| `starlink`, 1,000 BBR flows, 3 s | 242 | 1.34, 1.44 |
| `tcp-100k`, 1 s (not fitted) | 856 | 1.04, 1.04 |

Counting a row for every TCP header made the two runs of 3 s over 2.1 times too high, so those rows have a limit.

A packet in propagation took 22 bytes of a checkpoint and about 450 bytes of memory, and a TCP flow about 90 bytes of a checkpoint. The memory term for events was fitted in low orbits
and includes their packets, so the greater of the two counts. An epoch took about 600 bytes of memory, and a table's histogram 100 kB.
These runs have few or no packet rows, and the terms were fitted to them.

| one run each | peak disk, MB | estimate before and after | memory, MB | estimate before and after |
|---|---|---|---|---|
| 300,000 UDP packets per second | 1.0 | 0.1, 1.4 | 41 | 20, 35 |
| the same with an access delay of 250 ms | 7.1 | 0.1, 11.5 | 107 | 20, 98 |
| twice the rate and the delay | 26.3 | 0.2, 40.7 | 327 | 26, 281 |
| 5,000 flows of short TCP transfers | 1.2 | 0.6, 3.2 | 69 | 35, 51 |
| 300 TCP flows with windows of 200 kB | 1.5 | 0.1, 2.6 | 77 | 22, 43 |
| 2 million packets per second over geostationary satellites (not fitted) | 14.5 | 0.8, 20.0 | 405 | 44, 396 |
| 1,000 tables of ping | 3.4 | 1.1, 3.8 | 207 | 16, 229 |
| time series of 20,000 flows | 19.2 | 32.3, 32.7 | 215 | 40, 300 |
| 1.5 million `rtt` rows | 8.4 | 0.7, 8.4 | 118 | 21, 108 |
| 30,000 epochs | 18.0 | 21.3, 21.3 | 27 | 14, 32 |

## Many traffic tables

The machine is charged one copy of a table's histograms, and each worker at which one of its flows ends 1.25 copies. That was fitted to nine runs of `small.toml` with 500 tables.

| not fitted; one run each | processes | simulated seconds | memory, MB | estimate over measurement |
|---|---|---|---|---|
| 1,000 tables of 16 ping flows | 16 | 31 | 1,772 | 0.88 |
| 300 of 8 TCP flows | 6 | 46 | 394 | 0.91 |
| 200 of 100 ping flows, `multipath` | 8 | 16 | 524 | 0.70 |
| 400 of 30 UDP flows, epochs of 2 s | 3 | 10 | 152 | 0.91 |
| 800 of 2 UDP flows | 32 | 31 | 196 | 1.45 |
| the same | 32 | 300 | 294 | 0.99 |
| 300 of 8 ping flows | 128 | 150 | 923 | 0.95 |

The machine was heavily loaded, so the sampling can miss the peak of a short run: 16 s of the last scenario gave 126 MB, or 1 MB per process.

## The cost of the estimate

`submit` waits for the estimate, and the fluid model took 0.74 CPU seconds of it on one thread. It followed each flow through the 36 MB route table
in the order of ids, and solved eight intervals of which the reference has three distinct ones. Now flows are traced by batch of targets, in parallel, transmitters are
32 bytes with dense indices, and distinct intervals are solved in parallel. That takes 0.31 CPU seconds, of which about 0.07 are on the critical path.
For `reference`, `hotspot` and `tcp-100k`, every estimate stayed within 0.001%.

Also parallel now are the scenario's trigonometry and the clustering of the sites, about 60 ms each, which the machine process repeats.

Not built: a sample of the flows, whose noise would overstate congestion; and submitting a rough estimate that is corrected later, since the
layout and the admission would already depend on it.

On two busy cores, `check` of the reference fell from 1.38 to 1.48 s to 0.39 to 0.53 s, in three alternated runs each. `run`, which needs no fluid model, had its
first plan after 0.56 to 0.62 s instead of 0.57 to 0.70 s. It and its machine process still load the scenario one after the other.

## Checkpoints of a local run

The disk figure counted one checkpoint per boundary, up to the six that a cluster may hold. A local run holds two, also [within one epoch](checkpoints-within-epochs.md), and writes
`stats/flows.csv` only after the last. `check` now gives that peak, and only a cluster's admission counts six. A cut is assumed per 500 million events, and a TCP packet takes 16 bytes instead of 24.

| one run each on 4 cores, all fitted | peak, MB | estimate |
|---|---|---|
| `subscribers`, 6 s in epochs of 3 s | 401 | 407 |
| `subscribers`, 2 s | 270 | 392 |
| `backbone`, 1 s in epochs of 0.25 s | 396 | 439 |
| `reference`, 31 s | 94 | 89 |

On a slower machine, the same 2 s of `subscribers` peaked at 341 MB, since two cuts fell late in it. The peak of so short a run depends on when its cuts fall, and the estimate covers the latest times.

## Slow start on several processes

The 200 flows that end in slow start had been measured only on one process. On four they took 127 to 172 MB, against an estimate of 47 MB. The fluid model had their mean rate in flight, but the last round trip
holds half of all packets. That burst also passes each worker on its path, whose buffers keep their size. Both terms are fitted to this scenario, with one run for each cell.

| processes | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| measured, MB | 69 | 108 | 166 | 428 | 449 |
| estimate | 89 | 122 | 171 | 222 | 277 |

The checkpoint of one transfer with the largest window took 8 bytes per packet instead of 16, so the figure now falls to 11 for large windows. That run takes 502 MB of memory and 6.7 MB of disk, against estimates of 507 and 8.7.
On 32 processes, the memory estimates of `subscribers` and `backbone` rose by 1% and 6%.

With 11 bytes, the disk estimate was 2.3 times the peak of 3.8 MB on a machine that reaches the boundary before its first cut. The measured 8 bytes give 6.4 MB, against 3.8 MB without a cut and 8.9 MB with one.

## Busy runs of about 1 GB

These are underestimated. The first guess was a cost per process, but one process already lacks 0.2 GB, and the workers of the first run did not grow from 30 to 255 s. The cause was not found, and no term was fitted.

| one run each | processes | measured, MB | estimate |
|---|---|---|---|
| 1/100 of `backbone`, 1,200 s | 4 | 814 | 281 |
| the same, 31 s | 1, 4, 8 | 448, 631, 706 | 251, 268, 290 |
| 1/100 of `subscribers`, 31 s | 8 | 548 | 284 |
| the reference, 120 s, with and without rows | 8 | 1,230, 1,044 | 1,225, 676 |
| `tcp-100k`, 4 s | 8 | 2,550 | 1,942 |
| `heavy`, 2 s | 8 | 1,355 | 2,098 |
