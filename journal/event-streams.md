# The path between machines

## Problem

One relay thread unpacked and dispatched every event, at 24 bytes each, and each worker's frames left in TCP segments of their own. `terabit` sends 47 million events
per machine and simulated second, which the tunnel needs 7 s for.

## Design

| option | outcome |
|---|---|
| a TLS connection per pair of workers | not built: thousands of handshakes and segments at 1,000 processes, on a network that pays per segment |
| several relay threads | not needed: with 8 bytes per event and no decoding, the relay is not among the profile's top entries |
| regenerate the creation time from the seed | not built: it would save about 3 of 8 bytes, and bytes no longer limit the run |
| **a context per flow and node at both ends, and only differences on the wire** | the codec treats an event as 32-bit lanes, so it needs no change for a new field. Validation is needed only when more than the times changed |

The transfer check used to take the slow path for every event. Hashing only what leaves or enters a partition checks the same packets, so it is always on.

## Measurements

Wall seconds on 8 machines, start-up included, one run each. The network's own limit (all pairs, no payload) moved between 1.3 and 2.2 s per simulated second within an hour,
which is more than most effects below.

| | released | streams, a promise per peer, events held for their promise |
|---|---|---|
| `reference`, 2 s, 256 processes | 5.95 | 4.37 |
| `heavy`, 2 s, 40 processes | 8.32 | 5.55 |

Those three changes were not timed apart. Then, for 1.5 simulated seconds:

| tried | `reference`, 256 | `heavy`, 56 |
|---|---|---|
| control, before and after | 4.83, 5.22 | 6.01, 5.33 |
| two promises per lookahead instead of four | 4.26 | 6.39 |
| one | 12.9 | 15.3 |
| workers at `SCHED_IDLE` | 4.39 | 5.84 |
| sleeping instead of yielding | 5.90 | 6.43 |
| Reno instead of BBR | 5.12 | 5.96 |

With one promise per lookahead, the withheld advance eats the whole lookahead, and the machines take turns. Eight promises, and worker steps of a quarter of the
lookahead, stayed within the noise too. Seven processes per machine equal eight on `terabit` (5.2 s for 0.5 s), and sixteen lose (6.0 s).

On 32 machines the limit was 5.6 s per simulated second, and one simulated second of the reference took 5.2 to 9.8 s under all variants. A machine has 20 to 29 neighbors
out of 31, because gateways join all shells. METIS's `MINCONN` left 20 to 26, and no gain was visible.

## The calendar's storage

In the profile of `terabit`, sorting and scheduling took 30% of the event time. The ring has up to 32,768 vectors, each of which was cold when it filled. Handing
a consumed bucket's storage to the bucket 6 ms ahead gave, as means of 16 runs on one machine: `terabit` (0.15 s) 179 to 119 ns per event, `heavy` (1 s) 86 to 82, and
nothing on the reference. Over 2 s on 8 machines, `terabit` fell from about 114 to 93 ns.

## Machine speeds

`terabit` has two epochs, and both are placed before one has run. So a heavy run starts with a calibration loop of 0.15 s. Weighting by its raw result gained nothing
on healthy machines (10.3 to 14.4 s against 10.3 s without), and loaded the fastest machine with 1.35 times the mean. Now only machines below 0.9 of the median are unloaded. With
a busy loop on every core of one machine, 2 s of `terabit` took 18.4 s, against 18.2 and 19.4 s.

## What limits it

- **Light traffic:** the slowest of all frames in each lookahead. More lookahead is not available: above 2.35 ms, the low shell and the gateways contract into one group.
  Serialization and `busy_until` add nothing to a minimum over hundreds of links. Running transmitters ahead of their router would about double it, but executes events out of time order.
- **`terabit`:** half of the time is waiting. A step computes for about 4 ms, and both the machines' speeds and the loaded tunnel's round trip (10 ms in `ss`) vary by as much.
- **Loopback on 32 cores:** 28 workers need 104 ns per event where 8 need 65, so they could gain at most 2.2 times. The reference needs 170 microseconds per lookahead, of which events are a quarter.
  The relay's three writes per round are serial; threads per peer were not tried.

## Idle time with null messages

A promise of the next event time still advances one lookahead per round around a cycle. Counting sent and received frames gives a safe global minimum without a barrier. A scenario with a
lookahead of a microsecond fell from 10.3 s to 0.13 s; windows take 0.14 s.

## A full run

The whole reference on 1,000 processes and 8 machines took 66 minutes, with the right digest and no restart. The workers spent 0.4% of their time on events, in 1.04 million rounds between machines.
