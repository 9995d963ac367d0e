# Traffic engineering

## Problem

A scheme saw no demand, and set one next hop per router and target. With the users and gateways of SKYFALL at 2 Tbit/s, `shortest_delay` delivered 35% and
`queue_aware` 70%, where a linear program delivers everything.

## Interfaces

Only the chosen options were built.

| question | options | choice and reason |
|---|---|---|
| what is measured | bytes by pair of satellites; by endpoint | by endpoint, and summed by the satellites of the epoch that is planned. The measurement is two epochs old, and under `highest_elevation` many terminals have moved by then. It costs 16 bytes per flow, against 48 per link for the link counters, and takes their way through the machines and the checkpoints |
| TCP's bytes | packets times the nominal size; exact | exact, in an array of the worker behind one predictable branch. Short transfers and ACKs are far from the nominal size |
| how a packet knows its path | a path id in the packet; a search for the router in the path; the hop count as index | the hop count. A TCP event has no free bits, and packets lose their source route at a boundary anyway. The next hop stays a function of the plan and the packet, so the sender's look ahead, hops beyond TCP's 16 codes and ports above 13 need no special case. The hop count only grows, so a path and the route table cannot form a loop |
| when a flow's path is drawn | per packet; per endpoint, by the planner | by the planner, in 16 bytes per flow. A lookup is then two loads |
| a failure on a path | draw again among the intact paths; take the revised route table | the route table. A packet that has left the ingress cannot change to another path. The diverted flows are not balanced until the next epoch |
| planned data in the plan's hash | yes; no | no. The padding of a struct would make equal plans differ between machines |
| a built-in scheme that needs counters, inside a plugin that does not | gather them anyway; refuse | refuse. The needs are read before any scheme is constructed, and the inner scheme would otherwise read zeros |
| Python | more arrays under `routing`; a new control | `paths`, so that the spaces of trained policies stay as they are |

Side by side with the commit before, in four pairs of runs each, a scenario without these features kept its digest. The median time changed by -4% (TCP), -1% (`reference`)
and -8% (`queue_aware`), all within the noise of a busy machine, where single pairs differ by 10% and more.

## `min_max_utilization`

A linear program is too slow: HiGHS takes minutes for 6 commodities on 1,584 satellites. The scheme uses column generation on a convex penalty. Each round runs one search
per gateway or other common end in parallel, and then moves whole flows in a fixed order. A count of visited links limits the work, since a clock would break determinism.

The delivered share in percent, in three overloaded cases of [the validation](../docs/validation.md#traffic-engineering). All rows but the last have one measured epoch, and the first row's
second and third figures have two.

| model of an overload | slow lasers | 4.5 Tbit/s | 6 servers |
|---|---|---|---|
| the penalty saturates at a full link, with a slope of 0.1 | 68.7 | 88.4 | 81.9 |
| the same with a slope of 0.01 | 69.3 | 88.7 | 81.8 |
| flows can be *rejected*, at the penalty of a full link | 71.0 | 88.3 | 81.1 |
| links may be planned to 103% | 71.1 | 88.5 | 82.1 |
| rejection is offered without a search, and idle demands skip passes | 71.3 | 88.0 | 80.4 |
| the cost of rejection doubles over a demand's flows | 71.5 | 89.4 | 82.1 |
| it grows fivefold, and links are planned to 100% again (chosen) | 71.6 | 89.5 | 82.3 |
| linear program, two epochs | 71.9 | 90.5 | 81.8 |

- **A saturating penalty counts dropped bytes on the links behind the bottleneck,** which then look full. With rejection, the planned delivery is that of the linear program.
- **A good plan was not enough.** Rejected flows are still sent, and a queue drops them and the others alike. I first blamed the noise of the hash for the remaining gap, but spreading the
  rejections over the demands halved it.
- **`max_detour_ms`** of 50, 150 and 500 delivered 87.3, 89.1 and 89.5% at 4.5 Tbit/s. I expected 500 to harm TCP. On 1,584 satellites with 4,000 web flows and 30 bulk flows, it gave
  the most goodput: 2,741 Mbit/s, against 2,681 with 150, 2,608 with 20, 2,319 for `shortest_delay` and 2,108 for `load_aware`.

### A million terminals

The demand of `subscribers` has 8,500 groups, and a round searches 380 of them, by the cost that their bytes pay.

| change | effect, with lasers of 300 Mbit/s on 3 cores |
|---|---|
| at first, only a searched group could reject | small calls on the hottest link took all searches. The greatest utilization was still 3.2 after 25 rounds |
| every group can reject, and its priority is capped | 1.08 after one round |
| the limit on work is halved | 8 s become 5 s. The planned rejection is about 30% instead of 29% |
| the heap holds integers, with the router in the cost's low bits | 10.5 CPU seconds become 8.2 |

The last change first made a random scenario hang. Behind a link with a penalty of 10^100, all costs had equal high bits, so routers left the heap by id, and correcting their labels
took exponential time. Each router is now settled once, and a link's ratio is capped at 1.2.

A run of `subscribers` with epochs of 0.25 s and `min_utilization = 0.1` planned and placed an epoch in 7 s, while three workers shared its 3 cores. Nothing was measured on 8 cores.
