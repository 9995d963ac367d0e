# Route revisions

The bound on revisions was later removed: see [the bug](bugs/032-deferred-revisions.md).

## Problem

A central scheme reacted to a failure only at the next boundary. When 2% of the reference's lasers failed with `detection_s = 0.05`, the loss was 2,760 packets
for a start at 14.9 s and 433,216 for one at 15 s. A comparison with `fast_reroute` thus measured the wait for the boundary.

## Options

Only the chosen ones were built.

| question | options | choice and reason |
|---|---|---|
| where new routes start | an extra boundary; a second table within the epoch | a second table. Stored blocks, statistics, counters and time ranges all rely on epochs of equal length. Lookaheads depend on links and not on routes, so no synchronization changes |
| who chooses them | another call of `plan_routes`; the engine, with the epoch's weights | the engine. A second call would advance the averages of `load_aware` twice, and need a second action from a policy. Revisions are a function of the epoch's plan, so checkpoints gain nothing to store |
| hops from `set_next_hop` | drop them; keep those whose link works; keep whole intact paths | intact paths. Keeping single hops can loop: A is told to use B, whose detour returns through A. For plain shortest paths, this rule equals a new search |
| storage | whole tables; the changed entries only | whole tables, which reuse the vector search and the column order. A link lies in the trees of most targets, so sharing unchanged columns would save little. An incremental repair would allow more revisions |
| the bound | the first N; equal slots; half at once and half in slots | the last. It is exact for a few failures, never waits for a whole epoch, and no revision depends on a later failure. N falls with the size of a table |
| source routes | trace them again at each revision; use tables from the first revision on | tables, as during `update_delay_ms`. With jitter no single table describes a path |
| distributed schemes | none, all, or those that ask | those that ask, which is `fast_reroute`. Without revisions it would drop what it cannot repair until the boundary, and lose to the central scheme for that reason alone |

## Loss

45 s of the reference on 8 cores, partitioned. The figures are `link_down`, `stale_route` and `no_route` drops beyond those of the run without a failure.

| start of the failure, s | 14.9 | 15 | 18 | 22.5 | 27 |
|---|---|---|---|---|---|
| `replan = false` | 2,760 | 433,216 | 346,567 | 216,665 | 86,689 |
| `replan = true` | 1,392 | 1,104 | 1,558 | 1,582 | 1,529 |
| and `update_delay_ms = 500` | 4,935 | 4,746 | 15,849 | 15,973 | 16,057 |
| and `fast_reroute` | 4,300 | 3,579 | 3,788 | 3,879 | 3,861 |

Around the boundary, fewer packets reach the failed links. Terminals hold theirs for a set-up of 50 ms, and with an update delay, stale routes
drop about two thirds of all packets whether or not anything fails. Without the set-up, the second row is 1,390, 1,487, 1,557, 1,582 and 1,529: within 14%.
With the update delay, starts at 14.4 and 15.7 s, just outside the transition, lose 15,117 and 16,039. On a ring without handovers, the loss is 75 ± 1 packets at every start time that the test tries.

A failure of 2% of the *satellites* still depends on its start: 2,765, 128,962 and 65,521 `no_route` and `node_failed` drops from 14.9, 15 and 22.5 s. Their own
terminals get another link only at the boundary, which no routing scheme can change.

## Cost

Single runs of those 45 s, in seconds:

| failures | `replan = false` | `replan = true` |
|---|---|---|
| one, at 15 s | 1.51 | 2.02 |
| 1,000 of 3 s each, with 0.02% of the lasers | 4.46, of which planning 0.38 | 7.27, of which planning 1.93 |

One revision adds 0.03 s of planning. The rest is the event loop without source routes, which takes about twice as long until that epoch ends.
With 1,000 failures the hold-down decides the loss: 438,381 `link_down` drops, against 794,635 without revisions.
