// Follows the planned next hops of an epoch. A scheme may plan routes that loop or that end before
// their target.
#pragma once

#include "model/plan/routes/route_target.h"

namespace orbitwarp {

/// A position on the way to the router `target`.
struct RouteCursor {
  NodeId router = kNoNode;
  NodeId target = kNoNode;
  /// The column of `target` in the route table.
  std::uint32_t column = kNoColumn;

  bool is_at_target() const { return router == target; }

  /// Returns kNoPort if `router` has no next hop, which is always so at the target.
  PortIndex get_planned_port(const EpochPlan& plan) const {
    return plan.routes.get_next_port(router, column);
  }

  /// Moves to the neighbor at `port_index`, which must not be kNoPort, and returns that port.
  const Port& follow_port(const EpochPlan& plan, PortIndex port_index) {
    const Port& port = plan.get_ports(router)[port_index];
    router = port.neighbor;
    return port;
  }
};

enum class RouteEnd : std::uint8_t { kTarget, kNoRoute, kHopLimit };

/// Calls `visit_hop(sender, port)` for each planned hop, at most 255, from the access router of the
/// node `source` toward that of `destination`.
template <typename VisitHop>
RouteEnd walk_route(const EpochPlan& plan, NodeId source, NodeId destination, VisitHop visit_hop) {
  constexpr int kMaxRouteHops = 255;
  RouteCursor cursor{get_access_router(plan, source), get_access_router(plan, destination)};
  if (cursor.router == kNoNode || cursor.target == kNoNode) return RouteEnd::kNoRoute;
  cursor.column = plan.routes.columns[cursor.target];
  for (int hop = 0; !cursor.is_at_target(); ++hop) {
    if (hop == kMaxRouteHops) return RouteEnd::kHopLimit;
    const PortIndex port_index = cursor.get_planned_port(plan);
    if (port_index == kNoPort) return RouteEnd::kNoRoute;
    const NodeId sender = cursor.router;
    visit_hop(sender, cursor.follow_port(plan, port_index));
  }
  return RouteEnd::kTarget;
}

}  // namespace orbitwarp
