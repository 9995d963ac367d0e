# A halo could not reach a horizon

**Found by** one of the first 400 random scenarios with halos, which stopped for good in the middle of an epoch.

**Cause.** With links below 0.5 ms, all workers stop at common horizons. A relay withheld any advance of less than a quarter of the peer's lookahead, which a halo had raised to 15 ms. So the last promise before
a horizon could be 3.7 ms short of it. That suffices for the owners, but a replica's inputs are shorter, and the reduction waited for that replica.

**Fix.** In an epoch with horizons, the step of the promises follows the least link delay again.

**Test.** `test_replicas_reach_the_horizons_of_short_links_on_a_cluster`.
