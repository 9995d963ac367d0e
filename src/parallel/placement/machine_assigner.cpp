#include "parallel/placement/machine_assigner.h"

#include "base/failpoint.h"
#include "parallel/placement/hot_routers.h"
#include "parallel/placement/unit_partition.h"

namespace orbitwarp {

MachineAssignment assign_to_one_machine(const RouterGraph& graph, std::size_t worker_count) {
  MachineAssignment assignment{.divisions = divide_hot_routers(graph, worker_count)};
  assignment.owners.resize(graph.number_units(assignment.divisions).get_unit_count());
  return assignment;
}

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
                                                  std::vector<double> speeds,
                                                  std::size_t worker_count) {
  if (!speeds.empty()) partitioner_.set_speeds(std::move(speeds));
  const std::vector<NodeId> routers = graph.list_routers();
  // Partitioning is not tried if it would lose even with twice its last lookahead.
  if (!scattering_partitioner_ || !choose_replication(graph, 2 * lookahead_ns_)) {
    MachineAssignment assignment = partition_units(graph, worker_count);
    const bool is_replicated = choose_replication(graph, lookahead_ns_);
    if (!is_replicated) return assignment;
    if (!scattering_partitioner_) return {assignment.owners, true};
  }
  return {scattering_partitioner_->update(graph, routers), true};
}

MachineAssignment MachineAssigner::partition_units(const RouterGraph& graph,
                                                   std::size_t worker_count) {
  MachineAssignment assignment;
  if (partitioner_.balances_units()) assignment.divisions = divide_hot_routers(graph, worker_count);
  if (assignment.divisions.empty()) {
    assignment.owners = partitioner_.update(graph, graph.list_routers());
    lookahead_ns_ = graph.get_min_cut_delay_ns(assignment.owners);
    return assignment;
  }
  const UnitMap map = graph.divide_routers(assignment.divisions, graph.get_arena());
  const std::vector<UnitEdge> edges = list_unit_edges(graph, map);
  const UnitSet units{map, edges, get_unit_loads(graph.get_plan(), graph.get_load(), map)};
  assignment.owners = partition_among_machines(graph, units, partitioner_);
  lookahead_ns_ = assignment.cycle_lookahead_ns =
      find_cycle_lookahead_ns(units, assignment.owners, partitioner_.get_speeds().size());
  return assignment;
}

bool MachineAssigner::choose_replication(const RouterGraph& graph, TimeNs lookahead_ns) const {
  if (is_replicated_) return *is_replicated_;
  if (is_failpoint_active("cycle_halo_depth"))
    return get_cycled_depth_ns(graph.get_plan().epoch) == kCompleteHaloNs;
  ExecutionModel model = model_;
  const PredictedLoad& load = graph.get_load();
  model.event_rate = load.event_rate;
  model.load_per_event =
      std::reduce(load.router_events.begin(), load.router_events.end()) / load.event_rate;
  model.lookahead_ns = lookahead_ns;
  return model.predict_replicated_s() < model.predict_partitioned_s();
}

}  // namespace orbitwarp
