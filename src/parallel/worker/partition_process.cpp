#include "parallel/worker/partition_process.h"

#include "base/failpoint.h"
#include "base/huge_pages.h"
#include "parallel/sync/reduction_schedule.h"

namespace orbitwarp {
namespace {

/// Longer intervals need more memory for the packets that wait for their owners. Shorter ones cost
/// context switches, and move replicas that are not pinned to other cores.
TimeNs get_replicated_wakeup_interval_ns(const RunSettings& settings) {
  constexpr double kEventsPerOwner = 4000;
  constexpr double kMinMachineEvents = 5e5;
  constexpr double kMaxMachineEvents = 3e6;
  const double machine_events = settings.pins_replicas
                                    ? std::clamp(kEventsPerOwner * settings.layout.owner_count,
                                                 kMinMachineEvents, kMaxMachineEvents)
                                    : kMaxMachineEvents;
  const double interval_s =
      machine_events * settings.layout.machine_count / settings.events_per_second;
  return static_cast<TimeNs>(std::clamp(interval_s, 1e-3, 1e6) * kSecond);
}

/// Without the replicated mode, the interval only keeps the clocks close enough for a cut. Links
/// keep most of them closer still, so it rarely makes a worker with inputs wait.
TimeNs get_wakeup_interval_ns(const RunSettings& settings, const Placement& placement) {
  const TimeNs interval_ns = get_replicated_wakeup_interval_ns(settings);
  if (placement.node_map.is_replicated) return interval_ns;
  return settings.job.cuts_epochs ? std::clamp(interval_ns, kMaxStepNs, 5 * kMaxStepNs)
                                  : kInfiniteTime;
}

/// For tests: twins must send the same bytes whichever events share a bucket, or arrive after it
/// has opened. The results of reductions do depend on the length of a bucket, as some timers do.
bool has_varied_buckets(const RunSettings& settings, const Placement& placement) {
  return settings.job.copy_index == 1 && settings.job.options.sync != SyncMode::kWindow &&
         !ReductionSchedule::has_horizons(placement) && is_failpoint_active("vary_mirror_buckets");
}

/// See SyncContext.
TimeNs get_export_interval_ns(const RunSettings& settings, const Placement& placement,
                              PartitionIndex worker) {
  const bool is_sender = std::ranges::any_of(placement.peers, [&](const PeerChannel& peer) {
    return std::ranges::count(peer.senders, worker) > 0;
  });
  return is_sender ? settings.get_export_interval_ns(placement) : 0;
}

/// See ExecutionProfile.
std::uint64_t count_split_routers(const Placement& placement, PartitionIndex owner) {
  const NodeMap& node_map = placement.node_map;
  std::uint64_t count = 0;
  // The nodes are sorted, so the routers come first.
  for (const NodeId router : placement.workers[owner].nodes) {
    if (router >= node_map.units.routers.size()) break;
    if (node_map.workers[router] != owner) continue;
    bool is_split = false;
    node_map.units.for_each_unit(router,
                                 [&](UnitId unit) { is_split |= node_map.workers[unit] != owner; });
    count += is_split ? 1 : 0;
  }
  return count;
}

bool uses_window_protocol(const RunSettings& settings, const Placement& placement) {
  if (settings.job.options.sync != SyncMode::kAuto)
    return settings.job.options.sync == SyncMode::kWindow;
  // Only windows skip the lookahead intervals that hold no event. A machine that depends on no
  // other may choose them by itself.
  return placement.machine_lookahead_ns == kInfiniteTime && placement.ordered_depth == 0 &&
         settings.events_per_second * static_cast<double>(placement.worker_lookahead_ns) < kSecond;
}

}  // namespace

PartitionProcess::PartitionProcess(const MachineContext& machine, PartitionIndex worker,
                                   EpochRecorder& recorder)
    : settings_(machine.settings),
      bus_(machine.bus),
      slots_(machine.slots),
      index_(worker),
      role_(machine, worker),
      waiter_(
          bus_.get_notifier(worker),
          [this](bool is_long_wait) {
            if (!is_long_wait) return simulator_.run_idle_task();
            flush_rows_together();
            return simulator_.prefault_memory();
          },
          [this] {
            receive_events();
            flush_rows_together();
          }),
      exchange_(machine.scenario, bus_, worker, settings_.has_twin, [this] { receive_events(); }),
      snapshots_(bus_, role_.get_snapshot_source(), [this] { receive_events(); }),
      simulator_(machine.model, role_.make_partition_options(), exchange_.get_outbox(), recorder),
      events_per_second_(role_.estimate_events_per_second()) {}

void PartitionProcess::begin_stage(const EpochContext& context, bool starts_nodes) {
  context_ = &context;
  stage_ = context.stage;
  stage_end_ = &slots_.get_stage_end(context.stage);
  const WorkerPlacement& placement = context.placement.workers[index_];
  has_slow_steps_ = !placement.nodes.empty() && is_failpoint_active("slow_steps");
  if (has_varied_buckets(settings_, context.placement))
    events_per_second_ = 1e4 * (events_per_second_ + 1e3);
  role_.set_affinity(context.placement);
  waiter_.set_contention(role_.count_polling_processes_per_core(context.placement),
                         settings_.polls_idle_cores || context.placement.node_map.is_replicated);
  has_remote_links_ =
      settings_.layout.machine_count > 1 && !context.placement.node_map.is_replicated;
  exchange_.begin_stage(context.stage, context.plan, context.placement);
  simulator_.begin_epoch(
      {&context.plan, context.previous_plan ? &*context.previous_plan : nullptr, placement.nodes,
       &context.placement.node_map.units, std::bind_front(&EventExchange::runs_unit, &exchange_),
       std::bind_front(&EventExchange::list_receivers, &exchange_), events_per_second_,
       role_.is_owner() && context.placement.node_map.is_replicated, context.start_ns});
  if (starts_nodes) simulator_.start_nodes();
  begun_stage_count_ = stage_ + 1;
  if (const auto early = early_frames_.extract(stage_)) {
    for_each_frame(early.mapped(), [this](const Frame& frame) { accept_frame(frame); });
  }
  for (const PartitionIndex sender : placement.snapshot_senders) {
    waiter_.wait_until(get_progress_topic(sender),
                       [&] { return bus_.get_progress(sender).handoff_count > stage_; });
  }
  receive_events();
  exchange_.send_events();
  // Later page faults would stall all workers one after the other.
  constexpr unsigned kMinLockstepWorkers = 16;
  if (has_early_huge_pages() &&
      settings_.layout.owner_count * settings_.layout.machine_count >= kMinLockstepWorkers) {
    while (simulator_.prefault_memory(4 * kHugePageBytes)) {
    }
  }
}

void PartitionProcess::execute_stage(ExecutionProfile& profile) {
  const EpochContext& context = *context_;
  const bool uses_windows = uses_window_protocol(settings_, context.placement);
  const TimeNs wakeup_interval_ns = get_wakeup_interval_ns(settings_, context.placement);
  constexpr TimeNs kFramesPerWakeup = 32;
  holding_interval_ns_ = uses_windows || !context.placement.node_map.is_replicated
                             ? 1
                             : std::bit_floor<std::uint64_t>(wakeup_interval_ns / kFramesPerWakeup);
  const SyncContext sync{bus_,
                         context.placement,
                         index_,
                         waiter_,
                         *this,
                         wakeup_interval_ns,
                         holding_interval_ns_,
                         settings_.has_long_steps ? 8 : 2,
                         get_export_interval_ns(settings_, context.placement, index_)};
  event_frame_count_ = 0;
  holding_end_ns_ = 0;
  const SyncCounts counts =
      uses_windows ? run_window_protocol(sync) : run_null_message_protocol(sync);
  if (role_.is_idle(context.placement)) profile.role = ExecutionProfile::Role::kIdleWorker;
  profile.rounds = counts.rounds;
  profile.null_messages = counts.promises - std::min(counts.promises, event_frame_count_);
  profile.executed_events = simulator_.get_load().get_event_count();
  if (role_.is_owner()) {
    profile.busiest_router_events = simulator_.get_load().estimate_busiest_router_events();
    profile.split_routers = count_split_routers(context.placement, index_);
  }
  events_per_second_ = static_cast<double>(profile.executed_events) * kSecond /
                       static_cast<double>(stage_end_->get_end_ns() - context.start_ns);
}

std::uint64_t PartitionProcess::send_snapshots(
    const NodeMap* next_map, const std::function<void(ByteView record)>& save_record) {
  SnapshotWriter writer([&](NodeId /*node*/, ByteView record) {
    if (save_record) save_record(record);
    if (next_map == nullptr) return;
    for_each_snapshot_record(record, [&](const SnapshotRecord& parsed_record) {
      snapshots_.send_record(stage_ + 1, *next_map, parsed_record);
    });
  });
  const bool may_keep_sites = next_map != nullptr && !save_record;
  const std::uint64_t packets_in_flight = simulator_.save_snapshots(writer, [&](NodeId site) {
    return may_keep_sites && role_.is_only_receiver(*next_map, site);
  });
  snapshots_.flush(stage_ + 1);
  return packets_in_flight;
}

void PartitionProcess::send_saved_snapshots(const NodeMap& next_map, ByteView records) {
  snapshots_.send_records(stage_ + 1, next_map, records);
}

/// Calls `transfer_events`, which takes about as long as the timer's two clock readings unless
/// it encodes or decodes for other machines.
template <typename Function>
auto PartitionProcess::time_transfer(Function transfer_events) const {
  std::optional<ScopedTimeCategory> category;
  if (has_remote_links_) category.emplace(TimeCategory::kSending);
  return transfer_events();
}

void PartitionProcess::accept_frame(const Frame& frame) {
  if (frame.stage >= begun_stage_count_) {
    append_frame(early_frames_[frame.stage], frame);
  } else if (frame.stage + 1 < begun_stage_count_) {
    throw Error("causality violation: a frame of stage {} reached worker {} in stage {}",
                frame.stage, index_, stage_);
  } else if (frame.kind == FrameKind::kSnapshots) {
    simulator_.restore_snapshots(frame.payload);
  } else if (frame.kind == FrameKind::kEncodedEvents) {
    time_transfer([&] { exchange_.receive_events(frame, simulator_); });
  } else {
    exchange_.receive_events(frame, simulator_);
  }
}

/// A worker that encodes rows stalls all others, so they had better encode theirs meanwhile.
void PartitionProcess::flush_rows_together() {
  if (simulator_.is_recording_due()) {
    const ScopedTimeCategory category(TimeCategory::kOutput);
    simulator_.record_packet_ends();
  }
  if (simulator_.is_output_nearly_full()) ++bus_.get_flush_count();
  const std::uint64_t flush_count = bus_.get_flush_count();
  if (std::exchange(flush_count_, flush_count) == flush_count) return;
  const ScopedTimeCategory category(TimeCategory::kOutput);
  simulator_.flush_large_output();
}

void PartitionProcess::receive_events() {
  bus_.get_inbox(index_).receive([this](const Frame& frame) { accept_frame(frame); });
  exchange_.receive_ring_events(simulator_);
}

TimeNs PartitionProcess::claim_time_ns(TimeNs time_ns) {
  if (has_slow_steps_) pause_at_failpoint("step");
  return stage_end_->claim_time_ns(slots_.get_claims()[index_], time_ns, waiter_);
}

void PartitionProcess::export_events() {
  if (settings_.has_twin && has_remote_links_) time_transfer([&] { exchange_.export_events(); });
}

bool PartitionProcess::execute_until(TimeNs bound_ns) {
  flush_rows_together();
  simulator_.execute_until(bound_ns);
  const bool includes_owners = bound_ns >= std::min(holding_end_ns_, stage_end_->get_end_ns());
  holding_end_ns_ = (bound_ns & -holding_interval_ns_) + holding_interval_ns_;
  const std::size_t frame_count =
      time_transfer([&] { return exchange_.send_events(includes_owners); });
  event_frame_count_ += frame_count;
  bus_.get_progress(index_).packet_events.store(simulator_.get_packet_event_count(),
                                                std::memory_order_relaxed);
  return frame_count > 0;
}

}  // namespace orbitwarp
