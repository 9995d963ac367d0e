#include "parallel/placement/machine_assigner.h"

#include "base/failpoint.h"

namespace orbitwarp {

MachineAssigner::MachineAssigner(PartitionMode mode,
                                 const std::vector<std::uint32_t>& process_counts,
                                 std::optional<bool> is_replicated, const ExecutionModel& model)
    : partitioner_(mode, process_counts, {.are_machines = true}),
      is_replicated_(is_replicated),
      model_(model) {
  if (mode == PartitionMode::kDynamic)
    scattering_partitioner_.emplace(PartitionMode::kStatic, process_counts, PartResources())
        .scatter_parts();
}

MachineAssignment MachineAssigner::assign_routers(const RouterGraph& graph,
                                                  std::vector<double> speeds) {
  if (!speeds.empty()) partitioner_.set_speeds(std::move(speeds));
  const std::vector<NodeId> routers = graph.list_routers();
  // Partitioning is not tried if it would lose even with twice its last lookahead.
  if (!scattering_partitioner_ || !choose_replication(graph, 2 * lookahead_ns_)) {
    const std::vector<std::uint32_t>& owners = partitioner_.update(graph, routers);
    lookahead_ns_ = graph.get_min_cut_delay_ns(owners);
    const bool is_replicated = choose_replication(graph, lookahead_ns_);
    if (!scattering_partitioner_ || !is_replicated) return {owners, is_replicated};
  }
  return {scattering_partitioner_->update(graph, routers), true};
}

bool MachineAssigner::choose_replication(const RouterGraph& graph, TimeNs lookahead_ns) const {
  if (is_replicated_) return *is_replicated_;
  if (is_failpoint_active("cycle_halo_depth"))
    return get_cycled_depth_ns(graph.get_plan().epoch) == kCompleteHaloNs;
  ExecutionModel model = model_;
  model.event_rate = graph.get_load().event_rate;
  model.lookahead_ns = lookahead_ns;
  return model.predict_replicated_s() < model.predict_partitioned_s();
}

}  // namespace orbitwarp
