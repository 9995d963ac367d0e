#pragma once

#include <functional>
#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// False if workers with this many events per simulated second lose less by an uneven load than by
/// the additional synchronization of a finer balance.
bool needs_fine_balance(double worker_load);

/// Divides the routers that are too heavy to balance `worker_count` workers, and those that a short
/// link joins to them. The heaviest units get groups.
std::vector<RouterDivision> divide_hot_routers(const RouterGraph& graph, std::size_t worker_count);

/// A packet that arrives within the calendar bucket in which it is sent leaves the engine's fast
/// path. Adds that work to `loads`, which is indexed by unit, for the very short links of divided
/// routers whose two transmitters `are_together` in one worker.
void add_short_link_loads(const RouterGraph& graph, const UnitMap& units, std::span<double> loads,
                          const std::function<bool(UnitId, UnitId)>& are_together);

}  // namespace orbitwarp
