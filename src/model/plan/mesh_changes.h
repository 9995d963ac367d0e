#pragma once

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Plans the lasers of `scenario`, whose topology is `mesh`, until an epoch has a link that model
/// version 3 did not choose. Also true for more than 10^7 satellite epochs, or if the planning
/// fails.
bool has_changed_mesh_links(const Scenario& scenario);

}  // namespace orbitwarp
