#include "parallel/machine/run_placer.h"

#include <numeric>

#include "base/failpoint.h"
#include "parallel/placement/machine_speeds.h"
#include "parallel/placement/random_units.h"
#include "parallel/sync/reduction_schedule.h"

namespace orbitwarp {
namespace {

/// Replaces the measured time of an event in a job with mirrors.
constexpr double kTypicalEventS = 100e-9;

/// Empty if measured times choose the depth. They alone can show that a halo is faster than none.
std::optional<TimeNs> get_fixed_depth_ns(const MachineJob& job) {
  const std::optional<TimeNs> depth_ns = job.options.get_forced_depth_ns();
  if (!job.has_mirrors() || is_failpoint_active("cycle_halo_depth")) return depth_ns;
  return depth_ns.value_or(0);
}

}  // namespace

RunPlacer::RunPlacer(const MachineContext& machine, Relay* relay, MachineExchange* exchange)
    : machine_(machine),
      job_(machine.settings.job),
      relay_(relay),
      exchange_(exchange),
      placer_(std::in_place, machine.settings.layout, job_.options.partition,
              machine.settings.core_count) {
  for (const MachineInfo& info : job_.machines) process_counts_.push_back(info.process_count);
}

void RunPlacer::place_epoch(EpochContext& context, Arena& arena) {
  const Scenario& scenario = machine_.scenario;
  const Epoch epoch = context.plan.epoch;
  EpochDirective directive{.plan_hash = context.plan.hash};
  RouterGraph graph(scenario, machine_.ephemeris, context.plan, count_balanced_parts(),
                    machine_.settings.core_count, load_meter_.get_flow_rates());
  if (context.follows_cut() && context.stage != machine_.settings.first_stage) {
    cut_stage_ = context.stage;
    graph.set_cut_number(context.stage);
  }
  // The checkpoints of time ranges are compared record by record.
  if (!job_.is_time_range())
    graph.allow_divisions(machine_.model, job_.options.sync != SyncMode::kWindow);
  std::vector<double> speeds = load_meter_.gather_speeds(epoch);
  if (is_first_machine()) {
    directive.assignment = assign_machines(graph, std::move(speeds));
    if (job_.options.partition == PartitionMode::kRandom && !directive.assignment.is_replicated)
      divide_random_routers(graph, job_.machines.size(), directive.assignment);
    if (halo_planner_) halo_planner_->add_halos(graph, directive.assignment);
    if (load_meter_.measures_speeds()) {
      context.work_per_event =
          arena.copy(predict_work_per_event(graph, directive.assignment, job_.machines.size()));
      context.placed_speeds = arena.copy(assigner_->get_speeds());
    }
  }
  if (relay_ != nullptr) exchange_directive(directive, graph);

  context.placement = placer_->place_next_epoch(graph, directive.assignment, arena);
  if (relay_ != nullptr && !context.placement.node_map.is_replicated)
    exchange_worker_maps(epoch, context.placement, arena);
  allocate_measurements(context, arena);
  mode_ = get_mode(context.placement);
  if (is_first_machine() && job_.has_mirrors()) predict_pace(graph, context.placement);
}

ExecutionModel RunPlacer::make_execution_model() const {
  const RunSettings& settings = machine_.settings;
  return {.machine_count = settings.layout.machine_count,
          .core_count = static_cast<double>(settings.core_count),
          .round_trip_s =
              job_.has_mirrors() ? job_.round_trip_s : relay_->get_mesh().measure_round_trip_s()};
}

void RunPlacer::predict_pace(const RouterGraph& graph, const Placement& placement) {
  ExecutionModel model = make_execution_model();
  model.event_rate = graph.get_load().event_rate;
  // Reductions skip most of the rounds of a shorter lookahead.
  model.lookahead_ns = std::max(placement.machine_lookahead_ns, kTypicalLookaheadNs / 4);
  predicted_pace_ = placement.node_map.is_replicated ? model.predict_replicated_s()
                                                     : model.predict_partitioned_s();
}

void RunPlacer::continue_placement(EpochContext& context, Arena& arena) const {
  Placement& placement = context.placement;
  placement.node_map.continues_replicas = placement.node_map.is_replicated;
  placement.migrated_satellites = 0;
  allocate_measurements(context, arena);
}

void RunPlacer::allocate_measurements(EpochContext& context, Arena& arena) const {
  const Scenario& scenario = machine_.scenario;
  const MachineLayout& layout = machine_.settings.layout;
  const bool measures_flows = layout.owner_count * layout.machine_count > 1 && scenario.has_tcp();
  context.owner_loads = arena.construct<WorkerLoad>(layout.owner_count);
  context.flow_packet_counts =
      arena.construct<std::uint32_t>(measures_flows ? scenario.flows.size() : 0);
}

void RunPlacer::measure_imbalance(const EpochContext& context, TimeNs end_ns) {
  if (end_ns == context.plan.end_ns || job_.options.partition != PartitionMode::kDynamic ||
      context.placement.node_map.is_replicated) {
    return;
  }
  std::vector<double> computing_s;
  for (const WorkerLoad& load :
       context.owner_loads.first(context.owner_loads.size() - context.placement.idle_owner_count))
    computing_s.push_back(job_.has_mirrors() ? kTypicalEventS * load.executed_events
                                             : load.events_s);
  if (exchange_ != nullptr) {
    const auto machine_times =
        exchange_->gather_values(FrameKind::kOwnerTimes, context.stage, computing_s);
    computing_s.clear();
    for (const auto& times_s : machine_times)
      std::ranges::copy(times_s, std::back_inserter(computing_s));
  }
  if (!is_first_machine()) return;
  imbalance_.record_stage(computing_s, cut_stage_ == context.stage);
  are_speeds_outdated_ = load_meter_.are_speeds_outdated(context);
}

void RunPlacer::restore_history(const History& history) {
  if (history.assigner) assigner_.emplace(*history.assigner);
  placer_.emplace(history.placer);
  mode_ = history.mode;
}

std::size_t RunPlacer::count_balanced_parts() const {
  // Owners with replicas do not wait for each other, so a coarse prediction of their loads
  // suffices.
  constexpr std::size_t kMaxReplicatedCount = 24;
  const std::size_t count = std::reduce(process_counts_.begin(), process_counts_.end());
  return mode_ == ExecutionMode::kReplicated ? std::min(count, kMaxReplicatedCount) : count;
}

std::size_t RunPlacer::count_concurrent_workers() const {
  const bool shares_cores = std::ranges::any_of(
      job_.machines, [](const MachineInfo& info) { return info.process_count > info.core_count; });
  return shares_cores ? 0 : std::reduce(process_counts_.begin(), process_counts_.end());
}

MachineAssignment RunPlacer::assign_machines(const RouterGraph& graph, std::vector<double> speeds) {
  const RunSettings& settings = machine_.settings;
  if (relay_ == nullptr) {
    if (settings.is_replicated == true)
      return {std::vector<std::uint32_t>(graph.get_router_count()), true};
    const bool is_dynamic = job_.options.partition == PartitionMode::kDynamic;
    return assign_to_one_machine(graph, is_dynamic ? count_concurrent_workers() : 0);
  }
  if (!assigner_) {
    const ExecutionModel model = make_execution_model();
    assigner_.emplace(job_.options.partition, process_counts_, settings.is_replicated, model);
    std::vector<MachineCapacity> capacities(job_.machines.size());
    for (MachineIndex machine = 0; machine < capacities.size(); ++machine)
      capacities[machine] = settings.get_capacity(machine);
    halo_planner_.emplace(std::move(capacities), get_fixed_depth_ns(job_), model);
  }
  return assigner_->assign_routers(graph, std::move(speeds), count_concurrent_workers());
}

void RunPlacer::measure_epoch(const EpochContext& context, TimeNs end_ns) {
  load_meter_.measure_epoch(context, end_ns);
  imbalance_.forget_placement();
  are_speeds_outdated_ = false;
  // The measurements of a placement that has just been replaced decide nothing.
  const bool is_replaced = cut_stage_ == context.stage + 1 && end_ns < context.plan.end_ns;
  if (!is_replaced) measure_imbalance(context, end_ns);
  if (relay_ == nullptr || job_.options.get_forced_depth_ns() || job_.has_mirrors()) return;
  const EpochPlan& plan = context.plan;
  EpochTiming timing = timer_.take_timing();
  if (context.placement.node_map.is_replicated || is_replaced) return;
  for (const WorkerLoad& load : context.owner_loads) timing.event_count += load.executed_events;
  const auto timings = exchange_->gather_values(FrameKind::kEpochTiming, plan.epoch, timing);
  if (!is_first_machine()) return;
  const EpochTiming& busiest = *std::ranges::max_element(timings, {}, &EpochTiming::computing_s);
  EpochTiming total{busiest.computing_s, busiest.waiting_s, 0, end_ns - context.start_ns};
  for (const EpochTiming& machine_timing : timings) total.event_count += machine_timing.event_count;
  halo_planner_->add_timing(plan.epoch, end_ns == plan.end_ns, total);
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
  const NodeMap& node_map = placement.node_map;
  std::vector<MachineIndex> peers;
  for (MachineIndex machine = 0; machine < placement.peers.size(); ++machine) {
    if (placement.peers[machine].is_adjacent) peers.push_back(machine);
  }
  std::vector<PartitionIndex> local_workers(node_map.workers.size());
  for (UnitId unit = 0; unit < local_workers.size(); ++unit)
    local_workers[unit] = std::ranges::min(node_map.get_workers(unit));
  const auto worker_maps = exchange_->exchange_with_peers(
      FrameKind::kWorkerMap, epoch, SparseVector<PartitionIndex>(local_workers, kNoPartition),
      peers);
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const auto workers = arena.construct<PartitionIndex>(local_workers.size(), kNoPartition);
    worker_maps[index].copy_to(workers);
    placement.peers[peers[index]].workers = workers;
  }
  placement.global_worker_lookahead_ns = std::ranges::min(
      exchange_->share_values(FrameKind::kWorkerLookahead, epoch, placement.worker_lookahead_ns));
  // A replica reaches a horizon only with a promise that is within one link delay of it.
  if (ReductionSchedule::has_horizons(placement)) {
    for (PeerChannel& peer : placement.peers) peer.lookahead_ns = peer.min_delay_ns;
  }
}

}  // namespace orbitwarp
