# Router agents

## Problem

OSPF, ELB, fast reroute and source routing need state, timers, messages and packet headers. An event has 64 bytes, TCP
uses all of its payload, the codec between machines knows only such events, and a run without agents must not pay.

Times are processor seconds of single runs, with Clang at `-O1`, on 8 cores with a load average above 50. Only ratios mean much.

## Decisions

| question | chosen | rejected without building |
|---|---|---|
| bytes beyond an event | a table by pool slot, which crosses partitions as 24-byte fragment events | 128-byte events, which every run would pay for; a second frame kind, which needs its own ordering against promises; a table by packet key, which is ambiguous when a replica sends an owner two arrivals of one packet |
| the header | 24 bytes, in the payload if that is free, and attached otherwise | a variable size, which costs UDP a cache miss per hop |
| the id of a control packet | its `send_ns` | a counter, with which time ranges never converge |
| an agent's lifetime | saved and recreated at every boundary on every layout | keeping it if the router does not migrate: faster, but an undeclared member would then depend on the layout |
| control bytes in link counters | no, so link bytes stay the sum of the hops, as `verify` checks | |
| `laser_fraction` | a draw per pair of satellites, so all topologies and `verify` agree without state | an exact count, which depends on the epoch's links |
| `detection_s` under a central scheme | still takes effect at a boundary, which keeps old digests. [Route revisions](route-revisions.md) later replaced this | replanning within an epoch, which breaks the lookahead's fixed routes |

## Speed

The first 30 s of the reference on one process, all four side by side:

| step | `shortest_delay` | `fast_reroute` | `elb` | `geographic` |
|---|---|---|---|---|
| first version | 9.4 | 12.0 | 12.4 | 51.0 |
| huge pages, and a table of addresses so that a router's cache misses overlap | 10.7 | 13.4 | 14.9 | 44.5 |
| an event loop of its own, whose pipeline prefetches those addresses | 11.9 | 14.7 | 15.9 | 30.3 |

In 0.2.0, the first 120 s on 8 partitioned processes took 7.3 and 6.5 s with `shortest_delay`, 7.4 and 7.8 s with `fast_reroute`, 7.9 and 7.7 s with `elb`,
and 14.5 and 15.1 s with `geographic` (two seeds).

`fast_reroute` and `elb` are cheap because of bypass limits: most packets keep their source route and never reach the agent. The
reference simulator ignores the limits, so it also checks them. `geographic` decides at every hop and makes 21% more hops. In its
first profile, two dependent loads, of the host and of the agent's virtual table pointer, had 91% of the samples of `choose_transmitter`.

`link_state` took 4.1, 18.3 and 84.4 s for three epochs of 396, 792 and 1,584 satellites. That is about 165 ns per byte of
state and epoch, near the cost of one packet event. At one point its two workers had used 22 and 53 s, since the partition followed only
the flows. The load prediction now adds one event per byte of estimated state. The gain of that was not measured.

With no agents, second links or policies in use, 120 s of the reference cost 0.5% more CPU time than with version 0.1.0 (-0.5 to +1.1% over eight seeds). Both optimized builds ran
one process at the same time on one core. That figure includes every other change between the versions.

## Geographic recovery

Without recovery, 54% of the reference's packets of the first second end at a dead end. The target is one particular satellite, and
a nearby one is often in another shell or on a crossing plane. Face routing needs a planar graph, and a depth-first search would not
fit 24 bytes or 255 hops, so neither was built. Following the planned route until the packet is closer than the dead end dropped no packet as
`no_route`, at a mean delay of 34.4 ms against 27.5.

## A fault that the layout tests missed

The first build never saved the agents, so each epoch started with new ones. All layouts, restarts and time ranges agreed with each
other, since all lost the same state. The comparison with the reference simulator failed at the first boundary, and so did
a test of routes in later epochs.
