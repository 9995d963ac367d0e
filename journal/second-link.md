# Two links per terminal, and rates by elevation

## Problem

Make-before-break needs a terminal to use two satellites at once. The engine assumed one everywhere: a terminal ran in the
worker of its satellite, a packet carried one route column, and only links between routers crossed partitions.

## What the second link means

| option | outcome |
|---|---|
| The old link lives only until the set-up ends | Rejected. Every reader, and `verify`, relies on links that last whole epochs |
| The scheme picks one satellite, and the engine keeps the old one for an epoch | Useless for `longest_visibility`, which hands over only when the old satellite is no candidate any more |
| The same, with candidates limited to those that last two epochs | Rejected. It changes what every scheme chooses, so on and off would not be comparable |
| Each flow takes the best of up to four pairs of satellites | Not built. It needs path weights, which only per-packet schemes keep, and a target per flow |
| **The scheme picks a primary and a secondary; make-before-break replaces the secondary by an old link** | Chosen. A scheme that keeps satellites gets an established secondary, and one that does not gets its old link |

Packets dropped as `link_setup` on `small.toml` with `during_setup = "drop"`:

| scheme | handovers | one antenna | two | two, with make-before-break |
|---|---|---|---|---|
| `highest_elevation` | 224 | 138 | 5 | 0 |
| `random` | 2,825 | 1,475 | 642 | 2 |

## Crossing partitions

Placing both satellites of every terminal in one worker would merge whole regions. Instead, a secondary link is one more
edge of the placement graph, between the secondary satellite and the terminal's host, with the ground link's delay. Channels,
lookahead, halos and contraction then needed no change. The hand-off needed one more sender: packets on their way to a terminal
can be with the worker of its previous secondary satellite.

On 30 s of the reference with 3 processes, the lookahead fell from 2.11 to 1.82 ms, and the CPU time rose from 12.3 to 15.1 s
(one run each, Clang `-O1`, on a busy machine). With one antenna the fast path is unchanged: all new rules sit behind the existing
test for the time at which routes converge.

98 random scenarios with two antennas agreed with the reference simulator record for record, 21 of them on a local cluster.
That was before the last two corrections below. After them, 33 were run again and agreed, 7 on the cluster.

## Mistakes

- A terminal's host was the satellite of its last link in sorted order, which could be the secondary one. Packets looped.
- At first any established secondary satellite delivered packets during the first second of an epoch. `longest_visibility` then
  had 2,646 fewer hops without a single handover: paths changed twice in each epoch for no reason. The rule now needs a handover.
- The old link was kept at the moment when a terminal chose. With a limit of terminals per satellite, it could fill a satellite
  that a global assignment had given to a later terminal, which failed the run. Old links are now kept after all choices.

The one second for which a standby satellite keeps delivering is a judgment. It must cover one hop's queue and propagation, and
while it lasts all packets take the slow path.

## Rates by elevation

A rate that changes within an epoch would cost each hop a division. A step per epoch is only another link class. The trace
stores each link's fraction, so readers need neither the table nor the orbits, while `verify` recomputes it. With `queue_bytes`
unscaled, a slow link could wait longer on the shared downlink than a fast one, and a full downlink would admit only slow links.

## All candidates at once

The candidates of all sites are listed on the first request of an epoch, so other schemes pay nothing. CPU seconds for 10 epochs
of the reference without traffic, on one process (one run each, same build and machine):

| scheme | no limit | 20 terminals per satellite | unserved at that limit |
|---|---|---|---|
| `highest_elevation` | 2.9 | 3.3 | 19.5% |
| `maximum_matching`, one breadth-first search per terminal | 6.0 | 60.3 | 8.0% |
| `maximum_matching`, in phases | 4.4 | 9.2 | 8.0% |

## A handover to the secondary satellite

Make-before-break at first kept an old link only if the primary link was new, since only that has a set-up. On a dense shell the
secondary satellite usually becomes the primary one and a third takes the other antenna, so the old link vanished with its queue:
486 packets of ten TCP flows in 120 s. Every handover now keeps the old link, and that scenario loses none.
