# `make_before_break` left terminals unserved under satellites that were not full

**Found by** an independent model-run test of the model.

**Symptom.** Under a terminal limit, 909 of 1,019 terminal epochs without a link had a visible satellite below the limit.

**Cause.** A second choice counted toward the limit until all terminals had chosen, and was then replaced by the old link. Nobody got its slot.

**Fix.** A second choice that an old link would replace is deferred and not counted. After all choices, the old links take the remaining capacity in
the order of choice, and then the deferred choices of terminals that got none. No count ever falls, so a satellite that refused a link ends full.
Adding old links at once would be simpler, but could fill a satellite that a policy has assigned to a later terminal.

**Cost.** Results change for `make_before_break` with a terminal limit.

**Tests.** `MakeBeforeBreakOmitsLinksOnlyToFullSatellites`.
