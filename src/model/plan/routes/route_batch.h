// The next hops of one batch of columns fit the cache, so routes are best walked batch by batch.
#pragma once

#include "model/plan/routes/route_target.h"

namespace orbitwarp {

inline std::size_t get_max_route_batches(const EpochPlan& plan) {
  return 1 + plan.routes.get_batch_count();
}

/// The batch of the routes toward `destination`, which receives packets. 0 if it has no link.
inline std::size_t get_route_batch(const EpochPlan& plan, NodeId destination) {
  const NodeId target = get_access_router(plan, destination);
  return target == kNoNode ? 0 : plan.routes.columns[target] / RouteTable::kBatchColumns;
}

}  // namespace orbitwarp
