// The weighted paths of the reference simulator, as docs/packet-rules.md defines them. Only the
// list of paths comes from the planner.
#pragma once

#include <map>
#include <vector>

#include "base/random.h"
#include "model/plan/epoch_plan.h"
#include "results/trace/records.h"

namespace orbitwarp::reference {

/// The routers of the path from `ingress` to `target` that the flow of `packet` draws, or none.
inline std::vector<NodeId> draw_weighted_path(const Scenario& scenario, const EpochPlan& plan,
                                              const PacketRecord& packet, NodeId ingress,
                                              NodeId target) {
  std::map<double, const PathTable::Path*> paths_by_cumulative_weight;
  double total_weight = 0;
  for (const PathTable::Path& path : plan.paths.paths) {
    if (path.ingress == ingress && path.target == target)
      paths_by_cumulative_weight.emplace(total_weight += path.weight, &path);
  }
  if (paths_by_cumulative_weight.empty()) return {};
  const auto bits =
      draw_random_bits(scenario.seed, RandomPurpose::kPathChoice, packet.flow, packet.packet % 2);
  const PathTable::Path& path =
      *paths_by_cumulative_weight.upper_bound(to_unit_interval(bits[0]) * total_weight)->second;
  std::vector<NodeId> routers;
  for (const PathTable::Step& step : plan.paths.steps.subspan(path.first_step, path.link_count + 1))
    routers.push_back(step.router);
  return routers;
}

}  // namespace orbitwarp::reference
