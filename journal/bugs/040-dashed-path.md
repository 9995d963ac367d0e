# The report drew a route that no packet takes

**Found by** an independent model-run test of the clients.

**Symptom.** With servers, the dashed path crossed the Atlantic on fiber while the packets used lasers.

**Cause.** The search gave a terrestrial link the light time of its chord, and never let a server relay.

**Fix.** It uses the link's delay and the scenario's relay count. Since a stated delay can be below the light time, the
bound of A* is scaled by the least ratio of the two.

**Cost.** None.

**Tests.** `test_least_delay_path_is_the_route_of_shortest_delay`.
