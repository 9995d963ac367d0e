#pragma once

#include <span>

#include "engine/core/event.h"
#include "model/plan/routes/forwarder.h"

namespace orbitwarp {

/// Gives source routes to prototypes. A hop that the prototype cannot hold has kEndCode.
/// Does nothing if `forwarder` decides for each packet. Without a forwarder, a path that a route
/// revision of the epoch may change gets no source route.
void trace_routes(const EpochPlan& plan, const Forwarder* forwarder,
                  std::span<Event* const> packets);

}  // namespace orbitwarp
