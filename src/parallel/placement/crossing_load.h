// A packet that crosses between workers costs both of them work, and a worker in the middle of a
// dense region has several times as many as one at its edge.
#pragma once

#include <span>
#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

// The work at each end of a link per packet, in the unit of PredictedLoad::router_events.
// journal/many-workers.md has the measurements.
inline constexpr double kWorkerCrossingCost = 0.5;
inline constexpr double kMachineCrossingCost = 1.5;

/// By part: the relative load that it should get, so that the sum with its crossings is in
/// proportion to `speeds`. `parts` is indexed by router. If the parts are workers, it has kNoPart
/// for the routers of other machines.
std::vector<double> compute_capacities(const RouterGraph& graph,
                                       std::span<const std::uint32_t> parts,
                                       std::span<const double> speeds, bool are_machines);

}  // namespace orbitwarp
