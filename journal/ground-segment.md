# The ground segment

Traffic could only end at a fixed gateway, and no constant delay could be added.

| option | outcome |
|---|---|
| A flow to "any gateway", plus a constant | Rejected without a trial. It needs anycast in every routing scheme and in the event loop, and has no terrestrial queue |
| Servers as terminals attached to one gateway | Rejected without a trial. The best gateway differs for each terminal |
| Servers as routers, with links whose delay curve is constant | Chosen. The event loop, placement, lookahead and routing schemes are unchanged |

The costs: terminal ids shift when a scenario has servers, and `gateways.relay` must be true. The shortest-path kernel takes the relays
as a prefix of the ids and requires that no two other routers are linked, so it cannot express a gateway that forwards only to servers.
Servers do not relay by default. Otherwise, adding one would give `min_hop` a two-hop shortcut between any two gateways.

The access delay is folded into the fitted curve: the planner fits `(distance + c * delay)^2`. The alternative, a constant in the link
class, would cost every hop of every scenario an addition. A link that no quartic fits adds the constant to the exact delay.

The plan now names a link class for each direction. The class index grew from 4 to 8 bits, which the transmitter's cache line took from
its queue index. The digest of `small.toml` did not change.

One mistake was caught by the test that spells out a path: the handover planner took "all routers after the satellites" for the gateways,
and gave servers antennas. `Scenario::get_site_range` is now the one definition of those ranges.
