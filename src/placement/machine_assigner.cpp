#include "placement/machine_assigner.h"

#include "base/failpoint.h"

namespace orbitwarp {

MachineAssignment MachineAssigner::assign_routers(const RouterGraph& graph,
                                                  std::vector<double> speeds) {
  if (!speeds.empty()) partitioner_.set_speeds(std::move(speeds));
  const std::vector<std::uint32_t>& owners = partitioner_.update(graph, graph.list_routers());
  return {owners, is_replicated_ ? *is_replicated_ : choose_replication(graph, owners)};
}

bool MachineAssigner::choose_replication(const RouterGraph& graph,
                                         std::span<const std::uint32_t> owners) const {
  if (is_failpoint_active("cycle_replication")) {
    const Epoch phase = graph.get_plan().epoch % 7;
    return phase != 2 && phase != 4;
  }
  const std::vector<double>& router_loads = graph.get_load().router_events;
  ExecutionModel model = model_;
  model.event_rate = std::reduce(router_loads.begin(), router_loads.end());
  model.lookahead_ns = graph.get_min_cut_delay_ns(owners);
  return model.predict_replicated_s() < model.predict_partitioned_s();
}

}  // namespace orbitwarp
