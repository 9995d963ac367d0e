#pragma once

#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// False if workers with this many events per simulated second lose less by an uneven load than by
/// the additional synchronization of a finer balance.
bool needs_fine_balance(double worker_load);

/// Divides the routers that are too heavy to balance `worker_count` workers, and those that a short
/// link joins to them. The heaviest units get groups.
std::vector<RouterDivision> divide_hot_routers(const RouterGraph& graph, std::size_t worker_count);

}  // namespace orbitwarp
