#pragma once

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Constructs the application and the congestion scheme of each traffic table that lacks them, and
/// completes the table from their profiles. Unless `loads_plugins`, it skips those of plugins,
/// whose tables can then be read and estimated but not simulated. Throws InputError.
void load_traffic_schemes(Scenario& scenario, bool loads_plugins = true);

}  // namespace orbitwarp
