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
      placer_(machine, relay, exchange_.get()) {}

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
        slots.get_previous_plan(epoch) != nullptr || plans_.needs_measurements();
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
  for (const Bytes& checkpoint : checkpoints) {
    for_each_checkpoint_chunk(
        checkpoint, epoch, CheckpointChunkKind::kSnapshots,
        [&](ByteView records) { send_checkpoint_records(bus, slots.get_context(epoch), records); });
  }
  bus.publish_handoff(bus.get_layout().get_machine_partition(job_.machine_index), epoch + 1);
}

void EpochPipeline::prepare_epoch(Epoch epoch) {
  const Stopwatch stopwatch;
  EpochContext& context = machine_.slots.get_context(epoch);
  Arena& arena = plans_.get_link_arena(epoch);
  const bool has_successor = epoch + 1 < scenario_.get_epoch_count();

  bool ends_segment = is_first_machine() && decide_segment_end(epoch);
  context.plan = plans_.plan_epoch(epoch, ends_segment && has_successor);
  if (exchange_) exchange_->broadcast_value(FrameKind::kCheckpointDecision, epoch, ends_segment);
  placer_.place_epoch(context, arena);
  context.counters = arena.construct<LinkCounters>(2 * context.plan.links.size());
  context.created_bytes =
      arena.construct<std::uint64_t>(plans_.needs_demand() ? 2 * scenario_.flows.size() : 0);
  context.is_checkpointed = ends_segment && has_successor;
  outputs_[epoch].profile.planning_s = stopwatch.get_elapsed_s();

  collector_.open_epoch(epoch, ends_segment,
                        job_.is_time_range() ? ExecutionMode::kTimeRanges : placer_.get_mode());
  if (relay_ != nullptr) relay_->add_epoch(epoch, context.placement);
  machine_.slots.publish(epoch);
  machine_.bus.notify_all(kPlanTopic);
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

void EpochPipeline::retire_epoch(Epoch epoch) {
  const MachineBus& bus = machine_.bus;
  for (PartitionIndex worker = 0; worker < bus.get_layout().get_worker_count(); ++worker) {
    const auto has_executed = [&] { return bus.get_progress(worker).executed_count > epoch; };
    while (!has_executed()) {
      bus.get_planner_notifier().sleep_unless(get_progress_topic(worker), has_executed);
    }
  }

  const EpochContext& context = machine_.slots.get_context(epoch);
  if (plans_.needs_counters())
    plans_.add_counters(epoch, gather_counters(FrameKind::kLinkCounters, epoch, context.counters));
  if (plans_.needs_demand())
    plans_.add_created_bytes(
        epoch, gather_counters(FrameKind::kCreatedBytes, epoch, context.created_bytes));
  placer_.measure_epoch(context);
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

template <typename Counter>
std::vector<Counter> EpochPipeline::gather_counters(FrameKind kind, Epoch epoch,
                                                    std::span<Counter> local_counters) {
  std::vector<Counter> totals(local_counters.begin(), local_counters.end());
  if (relay_ == nullptr) return totals;
  // Only the owner of a link's sender, or of an endpoint, has counters other than 0.
  for (const auto& counters :
       exchange_->share_values(kind, epoch, SparseVector<Counter>(local_counters)))
    counters.copy_to(totals);
  return totals;
}

}  // namespace orbitwarp
