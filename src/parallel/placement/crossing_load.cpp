#include "parallel/placement/crossing_load.h"

#include <algorithm>

namespace orbitwarp {

std::vector<double> compute_capacities(const RouterGraph& graph,
                                       std::span<const std::uint32_t> parts,
                                       std::span<const double> speeds, bool are_machines) {
  const PredictedLoad& load = graph.get_load();
  std::vector<double> crossing_loads(speeds.size());
  for (const RouterEdge& edge : graph.get_edges()) {
    const auto [low, high] = std::minmax(parts[edge.router_a], parts[edge.router_b]);
    if (low == high) continue;
    const double work =
        load.link_packets[edge.link] *
        (are_machines || high == kNoPart ? kMachineCrossingCost : kWorkerCrossingCost);
    crossing_loads[low] += work;
    if (high != kNoPart) crossing_loads[high] += work;
  }
  double own_load = 0;
  for (NodeId router = 0; router < parts.size(); ++router)
    own_load += parts[router] == kNoPart ? 0 : load.router_events[router];
  std::vector<double> capacities(speeds.begin(), speeds.end());
  if (own_load == 0) return capacities;

  // Crossings shrink with their part, so a large correction would overshoot.
  constexpr double kMaxCorrection = 0.2;
  const double total_speed = std::reduce(speeds.begin(), speeds.end());
  const double total_crossing_load = std::reduce(crossing_loads.begin(), crossing_loads.end());
  for (std::size_t part = 0; part < speeds.size(); ++part) {
    const double share = speeds[part] / total_speed;
    const double excess = (crossing_loads[part] / share - total_crossing_load) / own_load;
    capacities[part] *= 1 - std::clamp(excess, -kMaxCorrection, kMaxCorrection);
  }
  return capacities;
}

}  // namespace orbitwarp
