#pragma once

#include "engine/core/event.h"
#include "model/plan/epoch_plan.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Throws Error unless `packet`, which another machine sent, is a fragment, or an arrival whose
/// nodes, ports and other indices all exist.
void validate_arrival(const Scenario& scenario, const EpochPlan& plan, const Event& packet);

}  // namespace orbitwarp
