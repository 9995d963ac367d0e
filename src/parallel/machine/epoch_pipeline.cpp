#include "parallel/machine/epoch_pipeline.h"

#include "base/failpoint.h"
#include "base/hash.h"
#include "parallel/worker/checkpoint_format.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {
namespace {

/// The number of epochs that are planned before the first one is retired.
constexpr Epoch kPipelineDepth = 2;

/// A commit rewrites the manifest and the statistics of all earlier epochs. This interval grows
/// with that cost, so that commits take a bounded share of the time. See journal/long-runs.md.
double get_min_checkpoint_interval_s(Epoch epoch) {
  constexpr Epoch kUnlimitedEpochCount = 500;
  constexpr double kSecondsPerEpoch = 10e-6;
  return (epoch - std::min(epoch, kUnlimitedEpochCount)) * kSecondsPerEpoch;
}

Bytes encode_links(const LinkPlan& plan) {
  std::vector<LinkEnds> ends;
  ends.reserve(plan.links.size());
  std::vector<LinkAttributes> attributes;
  attributes.reserve(plan.links.size());
  for (const Link& link : plan.links) {
    ends.push_back({link.node_a, link.node_b});
    attributes.push_back({link.is_secondary, plan.link_classes[link.classes[0]].rate_ppm});
  }
  return encode_link_block(plan.epoch, ends) + encode_link_attribute_block(plan.epoch, attributes);
}

}  // namespace

EpochPipeline::EpochPipeline(MachineContext& machine, PlanSequence& plans, Collector& collector,
                             Relay* relay)
    : machine_(machine),
      job_(machine.settings.job),
      scenario_(machine.scenario),
      collector_(collector),
      relay_(relay),
      exchange_(relay != nullptr
                    ? std::make_unique<MachineExchange>(machine.settings.layout, *relay)
                    : nullptr),
      plans_(plans),
      placer_(scenario_, machine.settings.layout, job_.options.partition,
              machine.settings.core_count) {
  for (const MachineInfo& info : job_.machines) process_counts_.push_back(info.process_count);
}

void EpochPipeline::run_epochs() {
  if (job_.is_episode()) policy_.emplace(scenario_, job_.action_file);
  prepare_first_epoch();
  for (Epoch epoch = job_.first_epoch + 1; epoch < job_.end_epoch + kPipelineDepth; ++epoch) {
    if (epoch >= job_.first_epoch + kPipelineDepth) retire_epoch(epoch - kPipelineDepth);
    if (policy_ && epoch <= job_.end_epoch) report_to_policy(epoch - 1);
    if (epoch < job_.end_epoch) prepare_epoch(epoch);
  }
  output_task_.get();
}

void EpochPipeline::report_to_policy(Epoch epoch) {
  const Statistics statistics = collector_.wait_for_statistics(epoch);
  const EpochContext& context = machine_.slots.get_context(epoch);
  policy_->report_epoch(context.plan, context.counters, statistics);
}

void EpochPipeline::prepare_first_epoch() {
  const Epoch epoch = job_.first_epoch;
  std::vector<Bytes> checkpoints;
  for (const ObjectInfo& object : job_.checkpoints) {
    pause_at_failpoint("before_checkpoint_read");
    checkpoints.push_back(read_object(job_.object_directory, object));
    for_each_checkpoint_chunk(checkpoints.back(), epoch, CheckpointChunkKind::kPlanner,
                              [&](ByteView state) { plans_.restore_checkpoint(state); });
  }
  EpochSlots& slots = machine_.slots;
  if (epoch > 0) {
    Arena& arena = slots.get_arena(epoch - 1);
    const bool needs_previous_plan =
        slots.get_previous_plan(epoch) != nullptr || plans_.needs_counters();
    if (checkpoints.empty())
      machine_.planner.estimate_state(needs_previous_plan ? epoch - 1 : epoch, arena);
    if (needs_previous_plan) {
      slots.get_context(epoch - 1).plan = plans_.plan_epoch(epoch - 1, false);
    } else if (!checkpoints.empty()) {
      machine_.planner.skip_epoch(arena);
    }
  }
  prepare_epoch(epoch);

  const MachineBus& bus = machine_.bus;
  const NodeMap& node_map = slots.get_context(epoch).placement.node_map;
  SnapshotSender snapshots(bus, SnapshotSender::Source::kExternal, [] {});
  for (const Bytes& checkpoint : checkpoints) {
    for_each_checkpoint_chunk(
        checkpoint, epoch, CheckpointChunkKind::kSnapshots,
        [&](ByteView records) { snapshots.send_records(epoch, node_map, records); });
  }
  bus.publish_handoff(node_map.layout.get_machine_partition(job_.machine_index), epoch + 1);
}

void EpochPipeline::prepare_epoch(Epoch epoch) {
  const Stopwatch stopwatch;
  EpochContext& context = machine_.slots.get_context(epoch);
  Arena& arena = plans_.get_link_arena(epoch);
  const bool has_successor = epoch + 1 < scenario_.get_epoch_count();

  EpochDirective directive{.ends_segment = is_first_machine() && decide_segment_end(epoch)};
  context.plan = plans_.plan_epoch(epoch, directive.ends_segment && has_successor);
  directive.plan_hash = context.plan.hash;
  RouterGraph graph(scenario_, machine_.ephemeris, context.plan, count_balanced_parts(),
                    machine_.settings.core_count, load_meter_.get_flow_rates());
  std::vector<double> speeds = load_meter_.gather_speeds(epoch);
  if (is_first_machine()) directive.assignment = assign_machines(graph, std::move(speeds));
  if (relay_ != nullptr) exchange_directive(directive, graph);

  context.placement = placer_.place_next_epoch(graph, directive.assignment, arena);
  if (relay_ != nullptr && !context.placement.node_map.has_replicas())
    exchange_worker_maps(epoch, graph, context.placement, arena);
  context.counters = arena.construct<LinkCounters>(2 * context.plan.links.size());
  const MachineLayout& layout = machine_.settings.layout;
  const bool measures_flows = layout.owner_count * layout.machine_count > 1 && scenario_.has_tcp();
  context.owner_loads = arena.construct<WorkerLoad>(layout.owner_count);
  context.flow_packet_counts =
      arena.construct<std::uint32_t>(measures_flows ? scenario_.flows.size() : 0);
  context.is_checkpointed = directive.ends_segment && has_successor;
  outputs_[epoch].profile.planning_s = stopwatch.get_elapsed_s();

  const ExecutionMode mode = context.placement.node_map.has_replicas()
                                 ? ExecutionMode::kReplicated
                                 : ExecutionMode::kPartitioned;
  collector_.open_epoch(epoch, directive.ends_segment,
                        job_.is_time_range() ? ExecutionMode::kTimeRanges : mode);
  if (relay_ != nullptr) relay_->add_epoch(epoch, context.placement);
  machine_.slots.publish(epoch);
  machine_.bus.notify_all(kPlanTopic);
}

std::size_t EpochPipeline::count_balanced_parts() const {
  // Owners with replicas do not wait for each other, so a coarse prediction of their loads
  // suffices.
  constexpr std::size_t kMaxReplicatedCount = 24;
  const std::size_t count = std::reduce(process_counts_.begin(), process_counts_.end());
  return collector_.get_mode() == ExecutionMode::kReplicated ? std::min(count, kMaxReplicatedCount)
                                                             : count;
}

bool EpochPipeline::decide_segment_end(Epoch epoch) {
  if (epoch + 1 == job_.end_epoch) return true;
  if (job_.is_episode()) return false;
  if (job_.is_time_range() && (epoch + 1) % job_.range_boundaries.segment_epochs != 0) return false;
  // The first epoch is a segment of its own, so that committed time moves at once.
  const bool is_due =
      epoch == job_.first_epoch ||
      (job_.is_time_range() && job_.range_boundaries.is_required(epoch + 1)) ||
      time_since_segment_end_.get_elapsed_s() >=
          std::max(job_.options.checkpoint_interval_s, get_min_checkpoint_interval_s(epoch));
  if (is_due) time_since_segment_end_.restart();
  return is_due;
}

MachineAssignment EpochPipeline::assign_machines(const RouterGraph& graph,
                                                 std::vector<double> speeds) {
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

void EpochPipeline::exchange_directive(EpochDirective& directive, RouterGraph& graph) {
  const EpochPlan& plan = graph.get_plan();
  if (!load_meter_.get_flow_rates().empty()) {
    const PredictedLoad& load = graph.get_load();
    directive.router_events.assign(load.router_events.begin(), load.router_events.end());
    directive.link_packets = SparseVector<float>(load.link_packets);
    directive.event_rate = load.event_rate;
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
                     directive.event_rate};
  directive.link_packets.copy_to(load.link_packets);
  graph.set_load(std::move(load));
}

void EpochPipeline::exchange_worker_maps(Epoch epoch, const RouterGraph& graph,
                                         Placement& placement, Arena& arena) {
  std::vector<MachineIndex> peers;
  for (MachineIndex machine = 0; machine < placement.peers.size(); ++machine) {
    if (!placement.peers[machine].senders.empty()) peers.push_back(machine);
  }
  const std::span<const PartitionIndex> local_workers = placement.node_map.workers;
  const auto worker_maps = exchange_->exchange_with_peers(
      FrameKind::kWorkerMap, epoch, SparseVector(local_workers, kNoPartition), peers);
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const auto workers = arena.construct<PartitionIndex>(local_workers.size(), kNoPartition);
    worker_maps[index].copy_to(workers);
    placement.peers[peers[index]].workers = workers;
  }
  placement.global_worker_lookahead_ns = std::ranges::min(exchange_->share_values(
      FrameKind::kWorkerLookahead, epoch, graph.get_min_cut_delay_ns(local_workers)));
}

void EpochPipeline::retire_epoch(Epoch epoch) {
  const MachineBus& bus = machine_.bus;
  for (PartitionIndex worker = 0; worker < bus.get_layout().get_worker_count(); ++worker) {
    const auto has_executed = [&] { return bus.get_progress(worker).executed_count > epoch; };
    while (!has_executed()) {
      bus.get_planner_notifier().sleep_unless(get_progress_topic(worker), has_executed);
    }
  }

  const EpochContext& context = machine_.slots.get_context(epoch);
  if (plans_.needs_counters()) plans_.add_counters(epoch, gather_counters(epoch, context.counters));
  load_meter_.measure_epoch(context);
  MachineEpochOutput output = std::move(outputs_.extract(epoch).mapped());
  output.profile.migrated_satellites = context.placement.migrated_satellites;
  output.profile.worker_lookahead_ns = context.placement.worker_lookahead_ns;
  output.profile.machine_lookahead_ns = context.placement.machine_lookahead_ns;
  if (relay_ != nullptr) output.profile.machine_rounds = relay_->take_round_count();
  Bytes planner_state;
  if (is_first_machine() && context.is_checkpointed) planner_state = plans_.take_checkpoint(epoch);
  if (output_task_.valid()) output_task_.get();
  output_task_ = output_thread_.submit_task(
      [this, context, output = std::move(output), state = std::move(planner_state)] {
        send_output(context, output, state);
      });
}

void EpochPipeline::send_output(const EpochContext& context, MachineEpochOutput output,
                                const Bytes& planner_state) const {
  const LinkPlan& plan = context.plan;
  const Epoch epoch = plan.epoch;
  output.trace_blocks = encode_link_counter_block(epoch, context.counters);
  if (is_first_machine()) {
    output.topology = {static_cast<std::uint32_t>(plan.links.size()), plan.links_added,
                       plan.links_removed, plan.nodes_changed, plan.handovers};
    output.trace_blocks += encode_links(plan);
    if (epoch == 0) output.trace_blocks += encode_catalog_block(scenario_);
    if (context.is_checkpointed) {
      output.state_digest = hash_bytes(planner_state);
      output.checkpoint_chunks =
          encode_checkpoint_chunk(CheckpointChunkKind::kPlanner, planner_state);
    }
  }
  collector_.add_machine_output(epoch, std::move(output));
}

std::vector<LinkCounters> EpochPipeline::gather_counters(
    Epoch epoch, std::span<const LinkCounters> local_counters) {
  std::vector<LinkCounters> totals(local_counters.begin(), local_counters.end());
  if (relay_ == nullptr) return totals;
  // Only the owner of a link's sender has counters other than 0.
  for (const auto& counters :
       exchange_->share_values(FrameKind::kLinkCounters, epoch, SparseVector(local_counters)))
    counters.copy_to(totals);
  return totals;
}

}  // namespace orbitwarp
