#include "parallel/machine/run_placer.h"

#include <numeric>

#include "parallel/placement/random_units.h"
#include "parallel/worker/snapshot_sender.h"

namespace orbitwarp {

RunPlacer::RunPlacer(const MachineContext& machine, Relay* relay, MachineExchange* exchange)
    : machine_(machine),
      job_(machine.settings.job),
      relay_(relay),
      exchange_(exchange),
      placer_(machine.settings.layout, job_.options.partition, machine.settings.core_count) {
  for (const MachineInfo& info : job_.machines) process_counts_.push_back(info.process_count);
}

void RunPlacer::place_epoch(EpochContext& context, Arena& arena) {
  const Scenario& scenario = machine_.scenario;
  const Epoch epoch = context.plan.epoch;
  EpochDirective directive{.plan_hash = context.plan.hash};
  RouterGraph graph(scenario, machine_.ephemeris, context.plan, count_balanced_parts(),
                    machine_.settings.core_count, load_meter_.get_flow_rates());
  // The checkpoints of time ranges are compared record by record.
  if (!job_.is_time_range())
    graph.allow_divisions(machine_.model, job_.options.sync != SyncMode::kWindow);
  std::vector<double> speeds = load_meter_.gather_speeds(epoch);
  if (is_first_machine()) {
    directive.assignment = assign_machines(graph, std::move(speeds));
    if (job_.options.partition == PartitionMode::kRandom && !directive.assignment.is_replicated)
      divide_random_routers(graph, job_.machines.size(), directive.assignment);
  }
  if (relay_ != nullptr) exchange_directive(directive, graph);

  context.placement = placer_.place_next_epoch(graph, directive.assignment, arena);
  if (relay_ != nullptr && !context.placement.node_map.has_replicas())
    exchange_worker_maps(epoch, context.placement, arena);
  const MachineLayout& layout = machine_.settings.layout;
  const bool measures_flows = layout.owner_count * layout.machine_count > 1 && scenario.has_tcp();
  context.owner_loads = arena.construct<WorkerLoad>(layout.owner_count);
  context.flow_packet_counts =
      arena.construct<std::uint32_t>(measures_flows ? scenario.flows.size() : 0);
  mode_ = context.placement.node_map.has_replicas() ? ExecutionMode::kReplicated
                                                    : ExecutionMode::kPartitioned;
}

std::size_t RunPlacer::count_balanced_parts() const {
  // Owners with replicas do not wait for each other, so a coarse prediction of their loads
  // suffices.
  constexpr std::size_t kMaxReplicatedCount = 24;
  const std::size_t count = std::reduce(process_counts_.begin(), process_counts_.end());
  return mode_ == ExecutionMode::kReplicated ? std::min(count, kMaxReplicatedCount) : count;
}

MachineAssignment RunPlacer::assign_machines(const RouterGraph& graph, std::vector<double> speeds) {
  const RunSettings& settings = machine_.settings;
  if (relay_ == nullptr)
    return {std::vector<std::uint32_t>(graph.get_router_count()),
            settings.is_replicated.value_or(false)};
  if (!assigner_) {
    assigner_.emplace(job_.options.partition, process_counts_, settings.is_replicated,
                      ExecutionModel{.machine_count = settings.layout.machine_count,
                                     .core_count = static_cast<double>(settings.core_count),
                                     .round_trip_s = relay_->get_mesh().measure_round_trip_s()});
  }
  return assigner_->assign_routers(graph, std::move(speeds));
}

void RunPlacer::exchange_directive(EpochDirective& directive, RouterGraph& graph) {
  const EpochPlan& plan = graph.get_plan();
  if (!load_meter_.get_flow_rates().empty()) {
    const PredictedLoad& load = graph.get_load();
    directive.router_events.assign(load.router_events.begin(), load.router_events.end());
    directive.link_packets = SparseVector<float>(load.link_packets);
    directive.event_rate = load.event_rate;
    directive.ports = SparseVector<TransmitterLoad>(load.ports);
    directive.downlinks = SparseVector<TransmitterLoad>(load.downlinks);
    directive.sink_events = SparseVector<float>(load.sink_events);
  }
  exchange_->broadcast_value(FrameKind::kEpochDirective, plan.epoch, directive);
  if (directive.plan_hash != plan.hash) {
    throw Error(
        "the plan of epoch {} differs between machines {} and {}; check the schemes with "
        "`orbitwarp plugin test`",
        plan.epoch, job_.machines.front().name, job_.machines[job_.machine_index].name);
  }
  if (is_first_machine() || directive.router_events.empty()) return;
  PredictedLoad load{{directive.router_events.begin(), directive.router_events.end()},
                     std::vector<float>(plan.links.size()),
                     directive.event_rate,
                     std::vector<TransmitterLoad>(plan.ports.size()),
                     std::vector<TransmitterLoad>(plan.get_downlink_index_limit()),
                     std::vector<float>(graph.get_router_count())};
  directive.link_packets.copy_to(load.link_packets);
  directive.ports.copy_to(load.ports);
  directive.downlinks.copy_to(load.downlinks);
  directive.sink_events.copy_to(load.sink_events);
  graph.set_load(std::move(load));
}

void RunPlacer::exchange_worker_maps(Epoch epoch, Placement& placement, Arena& arena) {
  std::vector<MachineIndex> peers;
  for (MachineIndex machine = 0; machine < placement.peers.size(); ++machine) {
    if (placement.peers[machine].is_adjacent) peers.push_back(machine);
  }
  const std::span<const PartitionIndex> local_workers = placement.node_map.workers;
  const auto worker_maps = exchange_->exchange_with_peers(
      FrameKind::kWorkerMap, epoch, SparseVector(local_workers, kNoPartition), peers);
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const auto workers = arena.construct<PartitionIndex>(local_workers.size(), kNoPartition);
    worker_maps[index].copy_to(workers);
    placement.peers[peers[index]].workers = workers;
  }
  placement.global_worker_lookahead_ns = std::ranges::min(
      exchange_->share_values(FrameKind::kWorkerLookahead, epoch, placement.worker_lookahead_ns));
}

void send_checkpoint_records(const MachineBus& bus, const EpochContext& context, ByteView records) {
  SnapshotSender(bus, SnapshotSender::Source::kExternal, [] {
  }).send_records(context.plan.epoch, context.placement.node_map, records);
}

}  // namespace orbitwarp
