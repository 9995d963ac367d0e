# The report's dashed path used secondary links

**Found by** an independent model-run test of the core.

**Symptom.** With `terminals.antennas = 2`, 39 of 64 dashed paths differed from the route of `shortest_delay`.

**Cause.** The search used all links of the epoch, but routes begin and end at a terminal's primary link.

**Fix.** It leaves out secondary links.

**Cost.** None.

**Test.** `test_least_delay_path_is_the_route_of_shortest_delay`.
