# `min_hop` and `load_aware` failed on scenarios within the limits

**Found by** an independent model-run test of the core (`min_hop`), and the review of the other schemes (`load_aware`).

**Symptom.** With 10,000 satellites and a million terrestrial links of 10 s, the run failed: "a shortest path weighs more than 1152921504606846976".

**Cause.** `min_hop` gave a hop the sum of all directed links' delays. In `load_aware`, delay, `gain` and utilization multiply, and the utilization
exceeds 1 if a packet outlasts an epoch. The other built-in schemes give a link at most 20 s, which cannot overflow. `replay` takes its weights from a policy.

**Fix.** A hop weighs the sum of each router's greatest delay, which gives the same routes. If a link or a shortest path still exceeds 2^60, both schemes plan again with at most
2^60 divided by the router count per link. A hop then still outweighs 4,350 s, and a packet's 255 hops have a delay of at most 2,550 s.
The limit applies only in epochs that used to fail, so no digest changes.

A route revision has the epoch's weights, so the run still failed if only the detour around a failure exceeded 2^60. Such a revision now gets no table. Its routes are searched
on demand with sums of 128 bits, and so remain exact. Limiting its weights instead would have changed runs whose revisions without a table have such a path that no packet takes.
A plugin that can read distances still gets the error, since a distance is a `Weight`.

**Cost.** A second search and route table in an epoch that overflows. Packets are forwarded more slowly during a revision that overflows.

**Tests.** `RoutesALongPathBesideManySlowLinks`, `KeepsItsRuleIfHopCountTimesPathDelayExceedsMaxWeight`, `RoutesIfALinkOrAPathExceedsMaxWeight`
and `test_shortest_detour_may_weigh_more_than_64_bits_hold`.
