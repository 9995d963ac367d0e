# Load-aware routing divided one epoch's bytes by another's rate

**Found by** an independent model-run test of the network model.

**Symptom.** Under `gateways.rate_by_elevation`, a full uplink counted as 57% or 175% loaded, and `load_aware` and `gateway_spread` chose other paths than documented.

**Cause.** `DirectedLink` had the counters of epoch `k - 2`, but only the rate of epoch `k`.

**Fix.** It also has `counted_rate_bps`. That rate follows from the geometry, so the planner's stored state is unchanged.

**Cost.** One elevation per loaded gateway link and epoch. Results change for those two schemes with more than one rate step.

**Tests.** `UtilizationUsesTheRateOfItsOwnEpoch`.
