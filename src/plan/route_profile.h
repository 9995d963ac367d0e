#pragma once

#include "scenario/estimate.h"

namespace orbitwarp {

/// Plans the first epoch, and solves the fluid model on its routes.
RouteProfile measure_route_profile(const Scenario& scenario);

/// For callers that must survive a faulty plugin: built-in schemes stand in for those of plugins.
RunEstimate estimate_run_without_plugins(Scenario scenario);

}  // namespace orbitwarp
