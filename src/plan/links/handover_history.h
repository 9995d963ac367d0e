// Runs a handover scheme before time 0, so that its sites do not all acquire a satellite at once.
// journal/steady-start.md has the measurements.
#pragma once

#include "plan/links/site_assignment.h"
#include "plan/registry/scheme_registry.h"

namespace orbitwarp {

/// The satellites that the sites of `kind` have just before time 0. `geometry` is at epoch 0.
SiteAssignment simulate_handover_history(EpochGeometry geometry, const SchemeRegistry& registry,
                                         NodeKind kind);

}  // namespace orbitwarp
