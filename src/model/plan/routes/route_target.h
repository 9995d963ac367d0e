#pragma once

#include "base/prefetch.h"
#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// The router through which packets reach or leave `node`: the node itself, or a terminal's
/// primary satellite. kNoNode for a terminal without a link.
inline NodeId get_access_router(const EpochPlan& plan, NodeId node) {
  const NodeId router_count = plan.routes.router_count;
  return node < router_count ? node : plan.primary_satellites[node - router_count];
}

/// Starts loading what get_access_router will read.
inline void prefetch_access_router(const EpochPlan& plan, NodeId router_count, NodeId node) {
  prefetch(plan.primary_satellites.data() + (std::max(node, router_count) - router_count));
}

}  // namespace orbitwarp
