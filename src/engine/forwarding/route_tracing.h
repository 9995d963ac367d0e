#pragma once

#include <span>

#include "engine/core/event.h"
#include "model/plan/routes/forwarder.h"

namespace orbitwarp {

/// Gives source routes to prototypes. A route ends early at a hop that the prototype cannot hold.
/// Does nothing if `forwarder` decides for each packet.
void trace_routes(const EpochPlan& plan, const Forwarder* forwarder,
                  std::span<Event* const> packets);

}  // namespace orbitwarp
