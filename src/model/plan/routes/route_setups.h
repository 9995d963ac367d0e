#pragma once

#include "model/plan/routes/route_walk.h"

namespace orbitwarp {

/// True if one of the first `hop_count` links of the planned route from `source` to `destination`
/// is a gateway's link with a set-up.
inline bool has_gateway_setup_on_route(const EpochPlan& plan, EndpointId endpoint, NodeId source,
                                       NodeId destination, std::uint32_t hop_count) {
  std::optional cursor = RouteCursor::start_route(plan, endpoint, source, destination);
  while (cursor && cursor->hop_count < hop_count && !cursor->is_at_target()) {
    const NodeId sender = cursor->router;
    const PortIndex port = cursor->get_planned_port(plan);
    if (port == kNoPort) return false;
    if (plan.get_setup_ns(cursor->follow_port(plan, port).link, sender) > 0) return true;
  }
  return false;
}

}  // namespace orbitwarp
