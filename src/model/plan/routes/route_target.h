#pragma once

#include "base/prefetch.h"
#include "model/plan/epoch_plan.h"

namespace orbitwarp {

inline NodeId get_access_router(const EpochPlan& plan, NodeId node) {
  return plan.get_access_router(node);
}

/// Starts loading what get_access_router will read.
inline void prefetch_access_router(const EpochPlan& plan, NodeId router_count, NodeId node) {
  prefetch(plan.primary_satellites.data() + (std::max(node, router_count) - router_count));
}

}  // namespace orbitwarp
