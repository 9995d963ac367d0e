#include "model/plan/routes/demand_matrix.h"

#include <algorithm>

#include "base/grouped_values.h"

namespace orbitwarp {

std::vector<Demand> aggregate_demands(const Scenario& scenario, const LinkPlan& links,
                                      CreatedBytes created_bytes) {
  const NodeId router_count = scenario.get_router_count();
  const auto by_ingress = group_values<Demand>(router_count, [&](auto emit) {
    for (std::size_t endpoint = 0; endpoint < created_bytes.size(); ++endpoint) {
      if (created_bytes[endpoint] == 0) continue;
      const Flow& flow = scenario.flows[endpoint / 2];
      NodeId ingress = links.get_access_router(flow.source);
      NodeId target = links.get_access_router(flow.destination);
      if (endpoint % 2 == 1) std::swap(ingress, target);
      if (ingress != kNoNode && target != kNoNode)
        emit(ingress, Demand{ingress, target, created_bytes[endpoint], 1});
    }
  });
  std::vector<Demand> demands;
  // By target: its last element of `demands`.
  std::vector<std::size_t> indices(router_count, SIZE_MAX);
  for (NodeId ingress = 0; ingress < router_count; ++ingress) {
    const std::size_t first_index = demands.size();
    for (const Demand& demand : by_ingress[ingress]) {
      std::size_t& index = indices[demand.target];
      if (index < first_index || index == SIZE_MAX) {
        index = demands.size();
        demands.push_back({ingress, demand.target});
      }
      demands[index].bytes += demand.bytes;
      ++demands[index].flow_count;
    }
    std::ranges::sort(std::span(demands).subspan(first_index), {}, &Demand::target);
  }
  return demands;
}

}  // namespace orbitwarp
