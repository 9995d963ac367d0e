#pragma once

#include "plan/links/link_plan.h"
#include "plan/routes/route_table.h"

namespace orbitwarp {

/// The model's view of one epoch: the same on every machine and for every layout. Trivially
/// copyable. Worker processes read it, so it points only into its arena.
struct EpochPlan : LinkPlan {
  RouteTable routes;
  /// Covers the links, their curves and the routes. Machines compare it.
  std::uint64_t hash = 0;
  /// The predicted work of one router's agent in this epoch, in packet events.
  std::uint64_t agent_events = 0;
  /// The same plan with the next revision of the routes, or null.
  const EpochPlan* next_revision = nullptr;

  /// The plan with the last routes that were planned at or before `time_ns`, or else this one.
  const EpochPlan& get_revision(TimeNs time_ns) const {
    const EpochPlan* plan = this;
    while (plan->next_revision != nullptr && plan->next_revision->routes.revision_ns <= time_ns)
      plan = plan->next_revision;
    return *plan;
  }
};

}  // namespace orbitwarp
