#pragma once

#include <span>

#include "engine/event.h"
#include "plan/epoch_plan.h"

namespace orbitwarp {

/// Gives source routes to new packets, which have their columns and no route. A route ends early at
/// a hop that a SourceRoute cannot hold.
void trace_routes(const EpochPlan& plan, std::span<Event* const> packets);

}  // namespace orbitwarp
