#pragma once

#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// Below this many predicted events per second and worker, waiting for an uneven load costs less
/// than the additional synchronization of a finer balance.
inline constexpr double kMinBalancedWorkerLoad = 5e5;

/// Divides the routers that are too heavy to balance `worker_count` workers, and those that a short
/// link joins to them. The heaviest units get groups.
std::vector<RouterDivision> divide_hot_routers(const RouterGraph& graph, std::size_t worker_count);

}  // namespace orbitwarp
