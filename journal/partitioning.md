# Partitioning: predicted load, and links that are never cut

## Predicted, not measured

Measured load is two epochs old when a placement is computed, and misses a surge that starts meanwhile. So placement follows a sample of
the scheduled flows along the planned routes, with three passes that thin the flows at overloaded links. A measured variant was not built.

| busiest worker over the least possible load: median, greatest | predicted | first partition kept |
|---|---|---|
| `hotspot.toml`, 8 processes | 1.05, 1.08 (41 s) | 3.3, 5.0 (75 s) |
| `hotspot.toml`, 256 processes on 8 machines | 1.08, 1.54 (41 s) | 2.9, 4.4 (38 s) |
| `feedback.toml`, 8 processes | 1.05, 1.08 | |
| `feedback.toml`, 256 processes on 8 machines | 1.69, 2.84 | |

TCP rates are guessed from the scenario, which is probably why the last row is poor. It is where measured load would help.

Counting a packet's creation and delivery as two or three events each, since they cost more than a hop, changed nothing: 6.4 to 7.7 s
for 120 s of the reference, against 6.6 to 8.0 s, in six runs each.

## Correcting METIS

METIS balances poorly when a group is nearly as heavy as a part. My first correction moved one group at a time from the fullest part to the
emptiest, and got stuck whenever two heavy groups shared a part; the table above is from that version. Placing the groups heaviest first,
each in its METIS part if it fits, is shorter and better. The greatest load of `hotspot.toml` on 256 processes fell from 1.51 to 1.08 on
one machine, and from 1.54 to 1.31 on eight, where the wall time did not change.

## Contraction

Links under 1.02 ms are never cut between machines, and between workers only if the work could not be spread over the cores. Longer ones
are contracted until a group would be too heavy. The reference keeps 2.0 ms on 8 parts, and 1.2 ms on 256 or 1,000.

The price is balance on `polar.toml`, where chains of short links make groups of 4.5 times the least possible load on 256 processes, and
11 times on 1,000. Ranges of ids balance better (1.9 and 2.8) but have 0.16 ms of lookahead, and took twice as long. Without the halo
they needed only 3.4 to 3.9 times the rounds in the first 0.3 s, not the 20 times that I expected: the lookahead differs by 7.5 times, and
the relay sends several promises per lookahead. With the default halo, the rounds between machines fall by four orders of magnitude.

## The choice of protocol

My first rule chose windows below 500 events per simulated second. Random scenarios that force a 1 microsecond link to be cut then never
finished: 500,000 rounds for 7 events. The rule now compares the event rate with each epoch's lookahead. On `polar.toml` on one machine the
protocols are close: windows took 7.7 s against 6.4 s on 256 processes, and 26 s against 32 s on 1,000.

Choosing per epoch exposed a fault, which 4 of 2,000 random scenarios found: after a null-message epoch, the time of the earliest sent
event was stale, and the first window tripped the causality check. It is now reset in each epoch, and all of 4,000 then agreed.

## No contraction for fed owners

An owner with feeders waits for no other owner, so a short cut link costs it nothing. Without contraction, on 8 machines, the greatest load of `hotspot.toml` fell from 1.31 to 1.21
on 256 processes and from 1.22 to 1.17 on 1,000. That of `polar.toml` fell from 4.6 and 11.5 to 1.18. Wall times fell by 0 to 13%.

## Refining the previous partition

METIS ran in every epoch, on one thread, and moved 40% of the routers although the load had hardly changed. Now each group starts in the previous part of its
busiest router, and three passes move single groups wherever that lowers the cut plus a quadratic penalty on the loads. METIS runs only if the
result is 5% worse than its own last cut, or 5% out of balance.

Means over the first 24 epochs of the reference for 8 parts, and 16 for 32, from the planner alone on a busy machine. Cut and balance are judged by
a load prediction with 200,000 samples, not by a run. The time includes the contraction.

| parts | variant | traffic cut | imbalance | routers moved | CPU ms | METIS calls |
|---|---|---|---|---|---|---|
| 8 | always METIS | 10.5% | 1.043 | 5,274 | 22.1 | 24 |
| 8 | **refined** | 10.5% | 1.037 | 1,206 | 6.1 | 3 |
| 8 | 0.3 times the penalty | 10.5% | 1.046 | 1,132 | 6.7 | 4 |
| 8 | 3 times the penalty | 10.9% | 1.038 | 1,639 | 7.6 | 5 |
| 8 | no worse cut accepted | 10.5% | 1.042 | 3,189 | 14.4 | 14 |
| 8 | any cut accepted | 10.5% | 1.040 | 725 | 4.5 | 1 |
| 32 | always METIS | 19.7% | 1.062 | 6,987 | 55.2 | 16 |
| 32 | **refined** | 20.6% | 1.046 | 1,860 | 13.1 | 3 |

The limit on the cut gains nothing here. It stays because single moves cannot follow a surge, or hours of drift.

The load prediction now walks its samples by batch of route targets, and reads the links' rates in a loop of their own. With both builds sharing a core,
the walk fell from 20 to 12 ms per epoch.
