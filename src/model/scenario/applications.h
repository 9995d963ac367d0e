#pragma once

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Constructs the application of each traffic table that has none yet, and completes the table from
/// its profile. Unless `loads_plugins`, it skips the applications of plugins, whose tables can then
/// be read and estimated but not simulated. Throws InputError.
void load_applications(Scenario& scenario, bool loads_plugins = true);

}  // namespace orbitwarp
