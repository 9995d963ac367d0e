# Per-packet forwarding

## Problem

`multipath`, `queue_aware` and their plugin equivalents need each neighbor's distance to the target, for every hop. No
scheme may take more than twice the time per event of `shortest_delay`, and the goal for one decision was 25 ns.

Times are medians from `bench_routing`, in nanoseconds per decision with its prefetch, on a shared and loaded machine
whose speed varies by a factor of 1.6. They are single runs, so only large differences mean much. "Small" is
`small.toml`, whose tables fit the cache.

## Steps

| step | small, `queue_aware` | reference, both schemes |
|---|---|---|
| the scheme reads a table of distances for each port | 81 | 103 to 156 |
| a per-process hash table of each (router, target) pair's downstream ports | 64 | 108 to 112 |
| benchmark fix: initialize the whole request | 45 | 58 to 80 |
| at most a quarter of the slots in use, instead of half | 29 to 47 | 59 to 101 |
| assign to a member context instead of constructing one | 39 | 67 to 76 |
| do not read the chosen port to validate it if all routers relay | | 43 to 55 |

From the fifth row on, the benchmark makes four times as many decisions per epoch, which spreads the misses as a real
epoch does. The first two rows include the benchmark's own fault of about 19 ns.

- I expected memory to dominate: a decision read five cache lines of 180 MB on small pages. But the small scenario was
  nearly as slow, and putting the tables on huge pages changed little (104 to 112 ns against 110 to 134, on uniformly
  drawn pairs). GCC had turned my conditional expressions into unpredictable branches. Listing only the downstream ports
  removes most of them, and is also the simpler interface for a scheme's author.
- GCC 12 clears a large aggregate with `rep stos` before a designated initialization, even when every member is given.
  That was 17% of the samples in `SchemeForwarder::choose_port`. Two rewrites of the initializer did not remove it.
- The validation of the port was then 50% of that function's samples: one cache miss.

## Not built

A bit mask of eligible ports per entry, computed in planning, would make `multipath` one byte load. It does not serve
`queue_aware`, which needs the delays, and would put one scheme's rule into the public interface.

## Result

The goal of 25 ns is missed. In the engine, on the first 30 s of the reference with one process, three schemes running
side by side and three repetitions, processor time per event relative to `shortest_delay` was 1.66 to 1.71 for
`multipath` and 1.53 to 1.82 for `queue_aware`. The engine itself then took 180 to 200 ns per event on the loaded machine,
and these schemes added 115 to 160 ns, so the ratio must be measured again whenever the engine gets faster. [source-routes.md](source-routes.md) has the next round.

In a profile of `queue_aware`, forwarding had 30% of the samples: 12% in the cache lookup and its misses, 7% in the
prefetch, 6% in the scheme, and 5% in collecting the queue delays. Storing the distances adds about 50 ms to planning an
epoch.
