#pragma once

#include <vector>

#include "engine/units/unit_map.h"
#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// A way by which packets can get from one unit to others, whatever the routes.
struct UnitEdge {
  UnitId sender = 0;
  UnitId receiver = 0;
  /// `receiver` is a router, and the packet may go to any unit that UnitMap::may_reach allows.
  bool reaches_router = false;
  /// kNoLink for the primary links of terminals, and for the edge of an endpoint group.
  LinkIndex link = kNoLink;
  /// The least delay during the epoch. It is 0 only from an endpoint group to its parent.
  TimeNs min_delay_ns = 0;
};

std::vector<UnitEdge> list_unit_edges(const RouterGraph& graph, const UnitMap& units);

/// Calls `visit(unit)` for each unit that `edge` leads to.
void for_each_receiver(const UnitMap& units, const UnitEdge& edge, auto visit) {
  if (!edge.reaches_router) return static_cast<void>(visit(edge.receiver));
  units.for_each_unit(edge.receiver, [&](UnitId unit) {
    if (units.may_reach(edge.sender, unit)) visit(unit);
  });
}

}  // namespace orbitwarp
