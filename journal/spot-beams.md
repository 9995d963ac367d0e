# Spot beams, and schemes that use the ground capacity

With one downlink queue per satellite, `highest_elevation` put up to 701 terminals on one queue of the reference, and that
decided every comparison of handover schemes. All figures below are from the partitioned mode, and from seed 1 unless stated.

## Model

- **Cells.** Rows of equal height with a whole number of cells each need one cosine per lookup and no table. The areas are within
  0.26% below 85 degrees. A hexagonal grid would add a library, and the model has no interference that needs neighbors.
- **Rates are integers.** The division is a ratio of terminal counts, so the sequential simulator reproduces it bit for bit with
  another algorithm. It shares only the grid, which a Python test computes again for the 60,000 terminals of `starlink-beams`.
- **Rates are not stored.** They follow from an epoch's links and three numbers in the catalog. A run without beams keeps its
  bytes. The cost is that a change of the rule must keep the old one for stored runs.
- **A queue keeps its send times at a boundary**, as under `rate_by_elevation`. Sending the backlog at the new rate would need a list
  of queued packets, and a transmitter has only the time until which it is busy.
- **Each cell has the whole `queue_bytes`.** Scaling it by the share would have kept one limit per link class, but the key
  would no longer mean bytes.

## Engine

A cell's queue is one more slot of the transmitter table. The 256 link classes cannot hold arbitrary rates, so a flagged
transmitter divides by a rate from a side array, in separate instantiations of `accept_hops`.

CPU seconds for 45 s of the reference on one process, in alternating runs on a shared and noisy machine:

| program | runs | median | range |
|---|---|---|---|
| before | 7 | 10.1 | 8.0 to 10.7 |
| after, without beams | 7 | 9.5 | 7.4 to 10.5 |
| after, with the default beams | 3 | 12.4 | 11.4 to 13.0 |

The cost with beams has not been profiled.

The first random scenarios with beams all agreed with the sequential simulator, but only 4 of 147 had both a cell whose rate changed and
drops on a downlink. With slow beams and an added table of downloads, 18 of 112 have both.

## `cell_capacity`

A cell on one satellite gets at most one beam, so whole cells alone waste `per_cell`. The first default, 32 terminals per beam,
lost 130 times as much as `random`. For 45 s of `starlink-beams`:

| scheme | loss of `city` | handovers |
|---|---|---|
| `highest_elevation` | 15.1% | 66,954 |
| `random` | 0.052% | 118,077 |
| `cell_capacity`, 32 terminals per beam | 6.7% | 21,519 |
| 16 | 0.019% | 21,611 |
| **8** | 0.005% | 21,997 |
| 4 | 0.002% | 22,518 |

The default comes from this one scenario. The scheme counts terminals, as the division of beams does, so it needs no counters.

## `gateway_spread`

`multipath` and `queue_aware` use only downstream neighbors. A gateway's busiest target is one of its own satellites, and its other
satellites are farther from that target than the gateway is. Those of other shells even reach it through this gateway, so
sending to them would loop. A penalty on the uplinks makes them downstream, and keeps the proof that no packet loops.

| penalty | run | peak at gateway 0, last epoch | loss | loss with beams |
|---|---|---|---|---|
| none (`shortest_delay`) | 45 s | 100% | 0.93% | |
| 20 ms at every gateway | 45 s | 100% | 0.89% | |
| 100 ms at every gateway | 45 s | 100% | 6.9%, mostly on lasers | |
| none | 30 s to 90 s | 100% | 0.99% | 0.41% |
| **by load, up to 20 ms** | 30 s to 90 s | 42% | 0.97% | 0.14% |
| by load, up to 30 ms | 30 s to 90 s | 32% | 1.06% | 0.25% |
| by load, up to 50 ms | 30 s to 90 s | 32% | 1.21% | |

Equal penalties fail, because a path through another shell pays a second one at the gateway that relays it. Only a busy gateway may
have one. That needs link counters, so the scheme cannot use time ranges. It adds 1.0 ms to the mean delay. Without beams the
loss stays, since the busiest satellite's shared downlink is as slow as the uplink that was full.

## The detours of `gateway_spread` on the reference

The scheme needs three epochs to react. These are the utilizations of gateway 0's eight uplinks in
`scenarios/reference.toml`, in percent:

| epoch | `shortest_delay` | `gateway_spread` |
|---|---|---|
| 2 | 100, 71, 35, 31, 23, 20, 17, 10 | 100, 39, 30, 28, 28, 21, 11, 8 |
| 3 | 100, 67, 51, 39, 27, 24, 20, 13 | 31, 31, 29, 28, 28, 24, 23, 20 |
| 5 | 100, 95, 33, 31, 23, 15, 3, 1 | 42, 39, 34, 31, 21, 17, 17, 17 |

That scenario's loss hardly falls, because the satellites' shared downlinks then drop what the uplinks dropped before.
With `[beams]`, the loss between 30 s and 90 s falls from 0.41% to 0.14%.
