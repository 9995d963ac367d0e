// Follows the planned next hops and weighted paths of an epoch. A scheme may plan routes that loop
// or that end before their target.
#pragma once

#include <optional>

#include "model/plan/routes/path_lookup.h"
#include "model/plan/routes/route_target.h"

namespace orbitwarp {

struct RouteCursor : PacketPosition {
  /// The column of `target` in the route table.
  std::uint32_t column = kNoColumn;

  /// At the access router of the node `source`, toward that of `destination`. Empty if one of them
  /// has none.
  static std::optional<RouteCursor> start_route(const EpochPlan& plan, EndpointId endpoint,
                                                NodeId source, NodeId destination) {
    const NodeId router = get_access_router(plan, source);
    const NodeId target = get_access_router(plan, destination);
    if (router == kNoNode || target == kNoNode) return std::nullopt;
    return RouteCursor{{router, target, endpoint, router == source ? 0U : 1U},
                       plan.routes.columns[target]};
  }

  bool is_at_target() const { return router == target; }

  /// Returns kNoPort if `router` has no next hop, which is always so at the target.
  PortIndex get_planned_port(const EpochPlan& plan) const {
    return apply_weighted_path(plan, *this, plan.routes.get_next_port(router, column));
  }

  /// Moves to the neighbor at `port_index`, which must not be kNoPort, and returns that port.
  const Port& follow_port(const EpochPlan& plan, PortIndex port_index) {
    const Port& port = plan.get_ports(router)[port_index];
    router = port.neighbor;
    ++hop_count;
    return port;
  }
};

enum class RouteEnd : std::uint8_t { kTarget, kNoRoute, kHopLimit };

/// Calls `visit_hop(sender, port)` for each planned hop, at most 255, from the access router of the
/// node `source` toward that of `destination`. Those are the two ends of `flow`, in this order.
template <typename VisitHop>
RouteEnd walk_route(const EpochPlan& plan, FlowId flow, NodeId source, NodeId destination,
                    VisitHop visit_hop) {
  constexpr int kMaxRouteHops = 255;
  const std::optional start =
      RouteCursor::start_route(plan, get_sending_endpoint(flow, 0), source, destination);
  if (!start) return RouteEnd::kNoRoute;
  RouteCursor cursor = *start;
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
