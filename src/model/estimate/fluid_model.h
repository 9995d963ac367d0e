#pragma once

#include "model/estimate/estimate.h"
#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// Treats the flows as fluids on the routes of `plan`, for the whole run. TCP flows share their
/// bottlenecks, and other flows lose their excess at each transmitter. Sets the members of the
/// result that depend on the load. See journal/run-estimates.md.
RouteProfile solve_fluid_model(const Scenario& scenario, const EpochPlan& plan);

}  // namespace orbitwarp
