#pragma once

#include "model/plan/links/link_plan.h"
#include "model/plan/routes/path_table.h"
#include "model/plan/routes/revision_list.h"

namespace orbitwarp {

/// The model's view of one epoch: the same on every machine and for every layout. Trivially
/// copyable. Worker processes read it, so it points only into its arena.
struct EpochPlan : LinkPlan {
  RouteTable routes;
  /// Covers the links, their curves, the routes and the paths. Machines compare it.
  std::uint64_t hash = 0;
  /// The predicted work of one router's agent in this epoch, in packet events.
  std::uint64_t agent_events = 0;
  RevisionList revisions;
  PathTable paths;
  /// See RoutingContext::set_planned_data. `hash` omits them, since they may contain padding.
  std::span<const std::byte> planned_bytes;
};

}  // namespace orbitwarp
