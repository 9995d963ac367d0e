#include "parallel/machine/epoch_pipeline.h"

#include <cereal/types/utility.hpp>
#include <thread>

#include "base/failpoint.h"
#include "base/hash.h"
#include "parallel/machine/epoch_totals.h"
#include "parallel/worker/checkpoint_format.h"
#include "results/trace/link_attributes.h"

namespace orbitwarp {
namespace {

/// The number of epochs that are planned before the first one is retired.
constexpr Epoch kPipelineDepth = 2;

/// How far a machine's workers may advance while the machines agree on a cut.
constexpr std::chrono::milliseconds kAgreementMargin(50);

Bytes encode_links(const LinkPlan& plan) {
  std::vector<LinkEnds> ends;
  ends.reserve(plan.links.size());
  std::vector<LinkAttributes> attributes;
  attributes.reserve(plan.links.size());
  for (const Link& link : plan.links) {
    ends.push_back({link.node_a, link.node_b});
    attributes.push_back(make_link_attributes(plan, attributes.size()));
  }
  return encode_link_block(plan.epoch, ends) + encode_link_attribute_block(plan.epoch, attributes);
}

}  // namespace

EpochPipeline::EpochPipeline(MachineContext& machine, PlanSequence& plans, StageArenas& arenas,
                             Collector& collector, Relay* relay)
    : machine_(machine),
      job_(machine.settings.job),
      scenario_(machine.scenario),
      collector_(collector),
      relay_(relay),
      exchange_(relay != nullptr
                    ? std::make_unique<MachineExchange>(machine.settings.layout, *relay)
                    : nullptr),
      plans_(plans),
      arenas_(arenas),
      placer_(machine, relay, exchange_.get()) {}

void EpochPipeline::run_epochs() {
  if (job_.is_episode()) policy_.emplace(scenario_, job_.action_file);
  start_first_epoch();
  for (Epoch epoch = job_.first_epoch + 1; epoch < job_.end_epoch + kPipelineDepth; ++epoch) {
    if (epoch >= job_.first_epoch + kPipelineDepth) finish_epoch();
    if (policy_ && epoch <= job_.end_epoch) report_to_policy(epoch - 1);
    if (epoch >= job_.end_epoch) continue;
    open_stage(plan_stage(epoch));
    publish_next_epoch();
  }
  output_task_.get();
}

void EpochPipeline::report_to_policy(Epoch epoch) {
  const Statistics statistics = collector_.wait_for_statistics(epoch);
  const EpochContext& context = stages_.front().context;
  policy_->report_epoch(context.plan, context.counters, statistics);
}

void EpochPipeline::plan_first_epoch() {
  if (!stages_.empty()) return;
  const Epoch epoch = job_.first_epoch;
  const bool has_checkpoint = !job_.checkpoints.empty();
  if (has_checkpoint) {
    PlanningState state = is_first_machine() ? read_planning_state(machine_) : PlanningState();
    broadcast_value(FrameKind::kCheckpointContent, machine_.settings.first_stage, state.planner);
    restored_state_hash_ = hash_bytes(state.planner);
    plans_.restore_checkpoint(std::max(epoch, 1U) - 1, state.planner);
    placer_.restore_flow_rates(state.flow_rates);
  }
  if (epoch > 0) {
    Arena& arena = machine_.slots.get_arena(epoch - 1);
    const bool needs_previous_plan =
        machine_.slots.keeps_previous_plan() || plans_.needs_measurements();
    if (!has_checkpoint)
      plans_.get_planner().estimate_state(needs_previous_plan ? epoch - 1 : epoch, arena);
    if (needs_previous_plan) {
      last_plan_ = plans_.plan_epoch(epoch - 1, false);
    } else if (has_checkpoint) {
      plans_.get_planner().skip_epoch(arena);
    }
  }
  plan_stage(epoch);
}

bool EpochPipeline::is_first_plan_current() {
  if (stages_.front().context.plan.epoch != job_.first_epoch) return false;
  const PlanningState state = is_first_machine() ? read_planning_state(machine_) : PlanningState();
  // The first stage keeps its placement from the rates of an earlier checkpoint.
  placer_.restore_flow_rates(state.flow_rates);
  bool is_equal = hash_bytes(state.planner) == restored_state_hash_;
  broadcast_value(FrameKind::kCheckpointContent, machine_.settings.first_stage, is_equal);
  return is_equal;
}

void EpochPipeline::start_first_epoch() {
  plan_first_epoch();
  const PlannedStage& stage = open_stage(stages_.front());
  const EpochContext& context = stage.context;
  const CheckpointReader checkpoint(machine_, exchange_.get());
  checkpoint.restore_epoch_totals(context);
  publish_stage(stage);
  checkpoint.send_snapshots(context);
  const MachineBus& bus = machine_.bus;
  bus.publish_handoff(bus.get_layout().get_machine_partition(job_.machine_index),
                      context.stage + 1);
  schedule_.restart_interval();
}

EpochPipeline::PlannedStage& EpochPipeline::plan_stage(Epoch epoch) {
  const Stopwatch stopwatch;
  const Stage number =
      stages_.empty() ? machine_.settings.first_stage : stages_.back().context.stage + 1;
  PlannedStage& stage = stages_.emplace_back();
  EpochContext& context = stage.context;
  context.stage = number;
  const bool has_successor = epoch + 1 < scenario_.get_epoch_count();

  const double predicted_s = placer_.get_predicted_pace() * scenario_.epoch_ns / kSecond;
  stage.ends_segment =
      is_first_machine() &&
      schedule_.decide_boundary(epoch, collector_.is_checkpoint_requested(), predicted_s);
  context.plan = plans_.plan_epoch(
      epoch, (stage.ends_segment && has_successor) || (is_first_machine() && machine_.cuts_epochs));
  if (machine_.slots.keeps_previous_plan()) context.previous_plan = last_plan_;
  last_plan_ = context.plan;

  Arena& arena = plans_.get_link_arena(epoch);
  place_stage(stage, arena);
  context.counters = arena.construct<LinkCounters>(2 * context.plan.links.size());
  context.created_bytes =
      arena.construct<std::uint64_t>(plans_.needs_demand() ? 2 * scenario_.flows.size() : 0);
  stage.profile.planning_s = stopwatch.get_elapsed_s();
  return stage;
}

EpochPipeline::PlannedStage& EpochPipeline::open_stage(PlannedStage& stage) {
  EpochContext& context = stage.context;
  const Epoch epoch = context.plan.epoch;
  context.start_ns = std::max(context.plan.start_ns, machine_.settings.start_ns);
  if (machine_.cuts_epochs) plan_cut(stage);
  std::pair decision(stage.ends_segment, stage.planned_cut_ns);
  broadcast_value(FrameKind::kCheckpointDecision, epoch, decision);
  std::tie(stage.ends_segment, stage.planned_cut_ns) = decision;
  context.is_checkpointed = stage.ends_segment && epoch + 1 < scenario_.get_epoch_count();
  collector_.open_stage(context, get_planned_end_ns(context), stage.ends_segment);
  return stage;
}

void EpochPipeline::place_stage(PlannedStage& stage, Arena& arena) {
  machine_.model.select_routing_scheme(stage.context.plan.epoch);
  placer_.place_epoch(stage.context, arena);
  if (machine_.cuts_epochs)
    stage.history = std::make_shared<const RunPlacer::History>(placer_.save_history());
}

void EpochPipeline::plan_cut(PlannedStage& stage) {
  const EpochContext& context = stage.context;
  if (is_first_machine() && job_.has_mirrors()) {
    stage.pace =
        std::max(placer_.get_predicted_pace(), kMinPredictedEpochS * kSecond / scenario_.epoch_ns);
  }
  stage.planned_cut_ns = schedule_.plan_cut_ns(context.plan.epoch, context.start_ns,
                                               get_planned_end_ns(context), stage.pace);
}

ExecutionMode EpochPipeline::get_mode(const EpochContext& context) const {
  return job_.is_time_range() ? ExecutionMode::kTimeRanges : RunPlacer::get_mode(context.placement);
}

void EpochPipeline::publish_stage(const PlannedStage& stage) {
  EpochSlots& slots = machine_.slots;
  EpochContext& context = slots.get_context(stage.context.stage) = stage.context;
  context.placement.slices.start_at_cut(context.start_ns);
  const TimeNs end_ns = get_planned_end_ns(context);
  slots.get_stage_end(context.stage).reset(end_ns, stage.planned_cut_ns);
  collector_.record_mode(context.stage, get_mode(context));
  if (relay_ != nullptr) {
    relay_->add_stage(context.stage, context.placement);
    if (end_ns < context.plan.end_ns) relay_->cut_stage(end_ns);
  }
  slots.publish(context.stage);
  machine_.bus.notify_all(kPlanTopic);
}

void EpochPipeline::publish_next_epoch() {
  // The number of the stage will change. A copy that lags would get the snapshots for that number
  // before it learns of the cut, and route them by the wrong placement.
  const bool follows_planned_cut =
      stages_.size() > 1 && stages_.front().planned_cut_ns != kInfiniteTime;
  if (!job_.has_mirrors() || !follows_planned_cut) publish_stage(stages_.back());
}

void EpochPipeline::finish_epoch() {
  while (machine_.cuts_epochs) {
    CutDecision decision = is_first_machine() ? wait_for_cut() : CutDecision::kNone;
    broadcast_value(FrameKind::kCutDecision, stages_.front().context.stage, decision);
    if (decision == CutDecision::kNone || !try_cut_stage(decision)) break;
    retire_stage();
    machine_.slots.unlock_totals();
    machine_.bus.notify_all(kPlanTopic);
    if (stages_.size() == 1) continue;
    PlannedStage& next = stages_.back();
    ++next.context.stage;
    if (decision == CutDecision::kNewPlacement) {
      const Stopwatch stopwatch;
      next.placement_arena.reset();
      next.placement_arena = arenas_.acquire_arena();
      place_stage(next, *next.placement_arena);
      next.profile.planning_s += stopwatch.get_elapsed_s();
    }
    publish_next_epoch();
  }
  retire_stage();
}

std::optional<PartitionIndex> EpochPipeline::find_busy_worker(Stage stage) const {
  const MachineBus& bus = machine_.bus;
  for (PartitionIndex worker = 0; worker < bus.get_layout().get_worker_count(); ++worker) {
    if (bus.get_progress(worker).executed_count <= stage) return worker;
  }
  return std::nullopt;
}

EpochPipeline::CutDecision EpochPipeline::wait_for_cut() {
  const PlannedStage& stage = stages_.front();
  const EpochContext& context = stage.context;
  if (stage.planned_cut_ns != kInfiniteTime) {
    return schedule_.decide_new_placement(stage.planned_cut_ns, placer_.is_placement_outdated())
               ? CutDecision::kNewPlacement
               : CutDecision::kSamePlacement;
  }
  if (schedule_.plans_cuts()) return CutDecision::kNone;
  const MachineBus& bus = machine_.bus;
  while (const std::optional<PartitionIndex> worker = find_busy_worker(context.stage)) {
    const bool has_advanced = bus.get_owner_promise() > make_running_promise(context.start_ns);
    if (!has_advanced && context.stage == machine_.settings.first_stage)
      schedule_.restart_interval();
    if (has_advanced) schedule_.record_progress();
    if (has_advanced && !collector_.has_commit_backlog()) {
      if (placer_.is_placement_outdated()) return CutDecision::kNewPlacement;
      if (collector_.is_checkpoint_requested() || schedule_.is_cut_due(context.plan.epoch))
        return CutDecision::kSamePlacement;
    }
    if (schedule_.is_paused() || is_failpoint_active("frequent_cuts")) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      continue;
    }
    bus.get_planner_notifier().sleep_unless(get_progress_topic(*worker), [&] {
      return bus.get_progress(*worker).executed_count > context.stage;
    });
  }
  return CutDecision::kNone;
}

bool EpochPipeline::try_cut_stage(CutDecision decision) {
  const Stopwatch stopwatch;
  const PlannedStage& stage = stages_.front();
  PlannedStage rest = stage;
  EpochContext& context = rest.context;
  ++context.stage;
  // The time of the cut is not yet known.
  ++context.start_ns;
  rest.measurement_arena = arenas_.acquire_arena();
  if (decision == CutDecision::kNewPlacement) {
    rest.placement_arena = rest.measurement_arena;
    placer_.restore_history(*stage.history);
    place_stage(rest, *rest.placement_arena);
  } else {
    placer_.continue_placement(context, *rest.measurement_arena);
  }
  wait_for_all_senders(context.placement, *rest.measurement_arena);
  rest.profile.planning_s += stopwatch.get_elapsed_s();
  collector_.wait_for_backlog();

  const TimeNs cut_ns = context.start_ns = agree_on_cut(stage);
  const TimeNs end_ns = get_planned_end_ns(context);
  if (cut_ns < end_ns) {
    plan_cut(rest);
    broadcast_value(FrameKind::kCheckpointDecision, context.stage, rest.planned_cut_ns);
    rest.profile.migrated_satellites += stage.context.placement.migrated_satellites;
    collector_.cut_stage(stage.context.stage, cut_ns);
    machine_.slots.lock_totals(context.stage);
    if (relay_ != nullptr) relay_->cut_stage(cut_ns);
    publish_stage(rest);
    // Every relay that has the next epoch must have replaced it before a worker sends snapshots.
    if (exchange_) exchange_->share_values(FrameKind::kCutTime, context.stage, cut_ns);
  }
  machine_.slots.get_stage_end(stage.context.stage).release_limit(cut_ns);
  machine_.bus.notify_all(kPlanTopic);
  if (cut_ns >= end_ns) {
    placer_.restore_history(*stages_.back().history);
    return false;
  }
  stages_.insert(stages_.begin() + 1, std::move(rest));
  return true;
}

TimeNs EpochPipeline::agree_on_cut(const PlannedStage& stage) {
  if (stage.planned_cut_ns != kInfiniteTime) return stage.planned_cut_ns;
  const std::span claims = machine_.slots.get_claims();
  TimeNs limit_ns = std::max(get_latest_claim_ns(claims), stage.context.start_ns + 1);
  if (exchange_) {
    std::this_thread::sleep_for(kAgreementMargin);
    limit_ns += 2 * std::max<TimeNs>(get_latest_claim_ns(claims) - limit_ns, 0);
  }
  const TimeNs earliest_ns =
      machine_.slots.get_stage_end(stage.context.stage).set_limit(limit_ns, claims);
  if (!exchange_) return earliest_ns;
  return std::ranges::max(
      exchange_->share_values(FrameKind::kCutTime, stage.context.stage, earliest_ns));
}

void EpochPipeline::wait_for_all_senders(Placement& placement, Arena& arena) const {
  const MachineLayout& layout = machine_.settings.layout;
  std::vector<PartitionIndex> partitions;
  for (PartitionIndex partition = 0; partition < layout.get_partition_count(); ++partition) {
    if (partition != layout.get_machine_partition(layout.machine)) partitions.push_back(partition);
  }
  const auto senders = arena.copy(partitions);
  const auto workers = arena.copy(placement.workers);
  for (WorkerPlacement& worker : workers) worker.snapshot_senders = senders;
  placement.workers = workers;
}

void EpochPipeline::retire_stage() {
  const MachineBus& bus = machine_.bus;
  const Stage number = stages_.front().context.stage;
  while (const std::optional<PartitionIndex> worker = find_busy_worker(number)) {
    bus.get_planner_notifier().sleep_unless(get_progress_topic(*worker), [&] {
      return bus.get_progress(*worker).executed_count > number;
    });
  }
  retired_stage_ = std::move(stages_.front());
  stages_.pop_front();

  const EpochContext& context = retired_stage_->context;
  const Epoch epoch = context.plan.epoch;
  const TimeNs end_ns = machine_.slots.get_stage_end(number).get_end_ns();
  const bool is_cut = end_ns < context.plan.end_ns;
  if (is_cut || context.is_checkpointed) {
    schedule_.record_checkpoint(is_cut);
    collector_.clear_checkpoint_request();
  }
  if (!is_cut && plans_.needs_counters())
    plans_.add_counters(epoch, gather_counters(FrameKind::kLinkCounters, epoch, context.counters));
  if (!is_cut && plans_.needs_demand())
    plans_.add_created_bytes(
        epoch, gather_counters(FrameKind::kCreatedBytes, epoch, context.created_bytes));
  Bytes totals = is_cut ? encode_epoch_totals(context) : Bytes();
  placer_.measure_epoch(context, end_ns);
  MachineStageOutput output{.profile = retired_stage_->profile};
  output.predicted_s = retired_stage_->pace * (end_ns - context.start_ns) / kSecond;
  output.profile.migrated_satellites += context.placement.migrated_satellites;
  output.profile.worker_lookahead_ns = context.placement.worker_lookahead_ns;
  output.profile.machine_lookahead_ns = context.placement.machine_lookahead_ns;
  if (relay_ != nullptr && !is_cut) output.profile.machine_rounds = relay_->take_round_count();
  PlanningState planning_state;
  if (is_first_machine() && (is_cut || context.is_checkpointed)) {
    planning_state = {plans_.encode_checkpoint(is_cut && epoch > 0 ? epoch - 1 : epoch),
                      placer_.encode_flow_rates()};
  }
  if (output_task_.valid()) output_task_.get();
  output_task_ = output_thread_.submit_task(
      [this, context, end_ns, output = std::move(output), state = std::move(planning_state),
       totals = std::move(totals)] { send_output(context, end_ns, output, state, totals); });
}

void EpochPipeline::send_output(const EpochContext& context, TimeNs end_ns,
                                MachineStageOutput output, const PlanningState& state,
                                const Bytes& totals) const {
  const LinkPlan& plan = context.plan;
  const Epoch epoch = plan.epoch;
  if (end_ns == plan.end_ns) {
    output.trace_blocks = encode_link_counter_block(epoch, context.counters);
  } else {
    output.checkpoint_chunks = encode_checkpoint_chunk(CheckpointChunkKind::kEpochTotals, totals);
  }
  if (is_first_machine() && !context.follows_cut()) {
    output.topology = {static_cast<std::uint32_t>(plan.links.size()), plan.links_added,
                       plan.links_removed, plan.nodes_changed, plan.handovers};
    output.trace_blocks += encode_links(plan);
    if (epoch == job_.origin.first_epoch)
      output.trace_blocks += encode_catalog_block(scenario_, epoch);
  }
  if (!state.planner.empty()) {
    output.state_digest = hash_bytes(state.planner);
    output.checkpoint_chunks +=
        encode_checkpoint_chunk(CheckpointChunkKind::kPlanner, state.planner);
  }
  if (!state.flow_rates.empty()) {
    output.checkpoint_chunks +=
        encode_checkpoint_chunk(CheckpointChunkKind::kFlowRates, state.flow_rates);
  }
  collector_.add_machine_output(context.stage, std::move(output));
}

template <typename Counter>
std::vector<Counter> EpochPipeline::gather_counters(FrameKind kind, Epoch epoch,
                                                    std::span<Counter> local_counters) {
  if (relay_ == nullptr) return {local_counters.begin(), local_counters.end()};
  std::vector<Counter> totals(local_counters.size());
  // Only the machines that have owned a link's sender, or an endpoint, have counters other than 0.
  for (const auto& counters :
       exchange_->share_values(kind, epoch, SparseVector<Counter>(local_counters)))
    add_counters(counters, std::span(totals));
  return totals;
}

}  // namespace orbitwarp
