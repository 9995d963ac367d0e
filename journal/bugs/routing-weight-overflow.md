# `min_hop` and `load_aware` failed on scenarios within the limits

**Found by** an independent model-run test of the core (`min_hop`), and the review of the other schemes (`load_aware`).

**Symptom.** With 10,000 satellites and a million terrestrial links of 10 s, the run failed: "a shortest path weighs more than 1152921504606846976".

**Cause.** `min_hop` gave a hop the sum of all directed links' delays. In `load_aware`, delay, `gain` and utilization multiply, and the utilization
exceeds 1 if a packet outlasts an epoch. The other built-in schemes give a link at most 20 s, which cannot overflow. `replay` takes its weights from a policy.

**Fix.** A hop weighs the sum of each router's greatest delay, which gives the same routes. If a link or a shortest path still exceeds 2^60, both schemes plan again with at most
2^60 divided by the router count per link. A hop then still outweighs 4,350 s, and a packet's 255 hops have a delay of at most 2,550 s.
The limit applies only in epochs that used to fail, so no digest changes.

**Open.** A route revision has the epoch's weights. If only the detour around a failure exceeds 2^60, the run still fails with that message. Limiting the weights in advance
would change the results of `load_aware` in scenarios that run today. `test_known_weight_overflow.py` shows it.

**Cost.** A second search and route table in an epoch that overflows.

**Tests.** `RoutesALongPathBesideManySlowLinks`, `KeepsItsRuleIfHopCountTimesPathDelayExceedsMaxWeight` and `RoutesIfALinkOrAPathExceedsMaxWeight`.
