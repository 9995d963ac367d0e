#include "parallel/worker/worker.h"

#include <map>

#include "base/failpoint.h"
#include "base/stopwatch.h"
#include "model/scenario/end_buffer_limit.h"
#include "parallel/sync/protocols.h"
#include "parallel/worker/checkpoint_writer.h"
#include "parallel/worker/event_exchange.h"
#include "parallel/worker/snapshot_sender.h"

namespace orbitwarp {
namespace {

PartitionOptions make_partition_options(const MachineContext& machine, bool is_owner) {
  const RunSettings& settings = machine.settings;
  const std::size_t end_count = get_max_buffered_end_count(machine.scenario);
  const MachineLayout& layout = settings.layout;
  const unsigned peer_count = is_owner ? layout.owner_count : layout.replica_count;
  // One router can match the load of a worker only if there are many workers.
  const bool has_many_owners = layout.owner_count * layout.machine_count > 32;
  return {.records_output = is_owner,
          .max_buffered_ends =
              std::clamp<std::size_t>(end_count / layout.owner_count, 1 << 15, 8 << 20),
          .load_sample_period = is_owner && has_many_owners ? 128U : 1024U,
          .max_thread_count = std::max(settings.core_count / peer_count, 1U),
          .retains_agents = settings.job.retains_agents};
}

/// The owners of a machine share one budget for the rows that await encoding.
std::size_t get_max_buffered_rows(const MachineLayout& layout) {
  return std::clamp<std::size_t>((16 << 20) / layout.owner_count, 1 << 15, 1 << 20);
}

/// Longer intervals need more memory for the packets that wait for their owners. Shorter ones cost
/// context switches, and move replicas that are not pinned to other cores.
TimeNs get_wakeup_interval_ns(const RunSettings& settings) {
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

/// See Waiter.
unsigned count_polling_processes_per_core(const RunSettings& settings, const Placement& placement,
                                          PartitionIndex worker) {
  const PartitionIndex first_polling =
      placement.node_map.has_replicas() ? settings.layout.owner_count : 0;
  if (worker < first_polling || placement.workers[worker].nodes.empty()) return 0;
  const auto count =
      std::ranges::count_if(placement.workers.subspan(first_polling),
                            [](const WorkerPlacement& other) { return !other.nodes.empty(); });
  return (count + settings.core_count - 1) / settings.core_count;
}

bool uses_window_protocol(const RunSettings& settings, const Placement& placement) {
  if (settings.job.options.sync != SyncMode::kAuto)
    return settings.job.options.sync == SyncMode::kWindow;
  // Only windows skip the lookahead intervals that hold no event. A machine that depends on no
  // other may choose them by itself.
  return placement.machine_lookahead_ns == kInfiniteTime &&
         settings.events_per_second * static_cast<double>(placement.worker_lookahead_ns) < kSecond;
}

class Worker final : private LogicalProcess {
 public:
  Worker(const MachineContext& machine, PartitionIndex index)
      : settings_(machine.settings),
        bus_(machine.bus),
        slots_(machine.slots),
        index_(index),
        is_owner_(index < settings_.layout.owner_count),
        waiter_(
            bus_.get_notifier(index),
            [this](bool is_long_wait) {
              if (!is_long_wait) return simulator_.run_idle_task();
              flush_rows_together();
              return simulator_.prefault_memory();
            },
            [this] {
              receive_events();
              flush_rows_together();
            }),
        exchange_(machine.scenario, bus_, index, [this] { receive_events(); }),
        snapshots_(bus_,
                   is_owner_ ? SnapshotSender::Source::kOwner : SnapshotSender::Source::kReplica,
                   [this] { receive_events(); }),
        recorder_(
            machine.scenario,
            [this](ByteView block) {
              bus_.send_to_collector(index_, {FrameKind::kTraceBlock, epoch_, block});
            },
            get_max_buffered_rows(settings_.layout)),
        simulator_(machine.model, make_partition_options(machine, is_owner_),
                   exchange_.get_outbox(), recorder_),
        events_per_second_(settings_.events_per_second /
                           (is_owner_
                                ? settings_.layout.owner_count * settings_.layout.machine_count
                                : settings_.layout.replica_count)) {}

  void run_epochs() {
    for (epoch_ = settings_.job.first_epoch; epoch_ < settings_.job.end_epoch; ++epoch_) {
      pause_at_failpoint("before_epoch_" + std::to_string(epoch_));
      using Role = ExecutionProfile::Role;
      profile_ = {.role = is_owner_ ? Role::kOwnerWorker : Role::kReplicaWorker};
      const EpochContext& context = wait_for_context(epoch_);
      enter_phase(context, TimeCategory::kHandoff);
      begin_epoch(context);
      charge_time(profile_.handoff_s);
      enter_phase(context, TimeCategory::kComputing);
      execute_epoch(context);
      charge_time(profile_.events_s);
      executed_s_ = read_clock_s();
      enter_phase(context, TimeCategory::kHandoff);
      crash_at_failpoint("before_handoff");
      if (is_owner_) record_totals(context);
      // The planner would stall the lockstep, so it starts while the workers write their output.
      bus_.get_progress(index_).executed_count = epoch_ + 1;
      bus_.get_planner_notifier().notify(get_progress_topic(index_));
      if (settings_.job.is_episode()) {
        report_before_handoff(context);
        continue;
      }
      const std::uint64_t packets_in_flight = send_snapshots(context);
      bus_.publish_handoff(index_, epoch_ + 2);
      charge_time(profile_.handoff_s);
      report_epoch(packets_in_flight);
    }
    set_thread_idle();
  }

 private:
  void enter_phase(const EpochContext& context, TimeCategory category) const {
    if (is_owner_) return set_time_category(category);
    context.placement.node_map.has_replicas() ? set_time_category(TimeCategory::kReplicating)
                                              : set_thread_idle();
  }

  /// Calls `transfer_events`, which takes about as long as the timer's two clock readings unless
  /// it encodes or decodes for other machines.
  template <typename Function>
  auto time_transfer(Function transfer_events) const {
    std::optional<ScopedTimeCategory> category;
    if (has_remote_links_) category.emplace(TimeCategory::kSending);
    return transfer_events();
  }

  /// Adds the time since the last call to `phase_s`, apart from the time spent waiting.
  void charge_time(double& phase_s) {
    const double waiting_s = waiter_.take_waiting_seconds();
    profile_.waiting_s += waiting_s;
    phase_s += stopwatch_.restart() - waiting_s;
  }

  const EpochContext& wait_for_context(Epoch epoch) {
    waiter_.wait_until(kPlanTopic, [&] { return slots_.is_published(epoch); });
    return slots_.get_context(epoch);
  }

  void begin_epoch(const EpochContext& context) {
    const WorkerPlacement& placement = context.placement.workers[index_];
    waiter_.set_contention(count_polling_processes_per_core(settings_, context.placement, index_));
    has_remote_links_ =
        settings_.layout.machine_count > 1 && !context.placement.node_map.has_replicas();
    if (is_owner_) recorder_.begin_epoch(epoch_);
    exchange_.begin_epoch(context.plan, context.placement);
    simulator_.begin_epoch({&context.plan, slots_.get_previous_plan(epoch_), placement.nodes,
                            context.placement.node_map.host_routers,
                            std::bind_front(&EventExchange::list_receivers, &exchange_),
                            events_per_second_,
                            is_owner_ && context.placement.node_map.has_replicas()});
    if (epoch_ == settings_.job.first_epoch && settings_.job.checkpoints.empty())
      simulator_.start_nodes();
    begun_epoch_count_ = epoch_ + 1;
    if (const auto early = early_frames_.extract(epoch_)) {
      for_each_frame(early.mapped(), [this](const Frame& frame) { accept_frame(frame); });
    }
    for (const PartitionIndex sender : placement.snapshot_senders) {
      waiter_.wait_until(get_progress_topic(sender),
                         [&] { return bus_.get_progress(sender).handoff_count > epoch_; });
    }
    receive_events();
    exchange_.send_events();
  }

  void execute_epoch(const EpochContext& context) {
    const bool uses_windows = uses_window_protocol(settings_, context.placement);
    const TimeNs wakeup_interval_ns = get_wakeup_interval_ns(settings_);
    constexpr TimeNs kFramesPerWakeup = 32;
    holding_interval_ns_ =
        uses_windows ? 1 : std::bit_floor<std::uint64_t>(wakeup_interval_ns / kFramesPerWakeup);
    const SyncContext sync{bus_,
                           context.placement,
                           index_,
                           waiter_,
                           *this,
                           wakeup_interval_ns,
                           holding_interval_ns_,
                           settings_.is_compute_bound ? 8 : 2};
    event_frame_count_ = 0;
    holding_end_ns_ = 0;
    end_ns_ = context.plan.end_ns;
    const SyncCounts counts =
        uses_windows ? run_window_protocol(sync) : run_null_message_protocol(sync);
    profile_.rounds = counts.rounds;
    profile_.null_messages = counts.promises - std::min(counts.promises, event_frame_count_);
    profile_.executed_events = simulator_.get_load().get_event_count();
    if (is_owner_)
      profile_.busiest_router_events = simulator_.get_load().estimate_busiest_router_events();
    events_per_second_ = static_cast<double>(profile_.executed_events) * kSecond /
                         static_cast<double>(context.plan.end_ns - context.plan.start_ns);
  }

  /// Null if this worker hands nothing off.
  const NodeMap* wait_for_next_map(const EpochContext& context) {
    const bool hands_off = epoch_ + 1 < settings_.job.end_epoch &&
                           (is_owner_ || context.placement.node_map.has_replicas());
    return hands_off ? &wait_for_context(epoch_ + 1).placement.node_map : nullptr;
  }

  /// Ends an epoch whose report the next plan depends on. The snapshots wait for that plan.
  void report_before_handoff(const EpochContext& context) {
    Bytes records;
    SnapshotWriter writer([&](NodeId /*node*/, ByteView record) { records += record; });
    const std::uint64_t packets_in_flight =
        simulator_.save_snapshots(writer, [](NodeId) { return false; });
    charge_time(profile_.handoff_s);
    report_epoch(packets_in_flight);
    if (const NodeMap* next_map = wait_for_next_map(context))
      snapshots_.send_records(epoch_ + 1, *next_map, records);
    bus_.publish_handoff(index_, epoch_ + 2);
  }

  /// Sends each node's snapshot to all that run it next, and returns the number of packets in
  /// flight.
  std::uint64_t send_snapshots(const EpochContext& context) {
    if (is_owner_ && context.is_checkpointed && settings_.job.is_time_range())
      checkpoint_.set_highest_packets(simulator_.detach_histories());
    const NodeMap* next_map = wait_for_next_map(context);
    SnapshotWriter writer([&](NodeId node, ByteView record) {
      if (is_owner_ && context.is_checkpointed) checkpoint_.add_record(record);
      if (next_map != nullptr) snapshots_.send_record(epoch_ + 1, *next_map, node, record);
    });
    const bool may_keep_sites = next_map != nullptr && !(is_owner_ && context.is_checkpointed);
    NodeMap::WorkerPair only_this_worker = {kNoPartition, kNoPartition};
    only_this_worker[is_owner_ ? 0 : 1] = index_;
    const std::uint64_t packets_in_flight = simulator_.save_snapshots(writer, [&](NodeId site) {
      return may_keep_sites &&
             next_map->get_snapshot_receivers(site, is_owner_) == only_this_worker;
    });
    snapshots_.flush(epoch_ + 1);
    return packets_in_flight;
  }

  void record_totals(const EpochContext& context) {
    recorder_.set_tcp_packet_counts(context.flow_packet_counts);
    simulator_.record_totals(context.counters);
    context.owner_loads[index_] = {profile_.executed_events, profile_.events_s};
  }

  void report_epoch(std::uint64_t packets_in_flight) {
    const double handed_off_s = read_clock_s();
    const ScopedTimeCategory category(TimeCategory::kOutput);
    const std::uint64_t state_digest = checkpoint_.send_to_collector(bus_, index_, epoch_);
    charge_time(profile_.checkpoint_s);
    const Bytes statistics = is_owner_ ? recorder_.finish_epoch(packets_in_flight) : Bytes();
    charge_time(profile_.output_s);
    const std::uint64_t packet_events = simulator_.get_packet_event_count();
    const EpochReport report{
        profile_,     is_owner_ ? simulator_.take_transfer_balance() : 0,
        state_digest, packet_events - std::exchange(reported_packet_events_, packet_events),
        executed_s_,  handed_off_s};
    bus_.send_to_collector(
        index_, {FrameKind::kEpochReport, epoch_, Bytes(view_bytes(report)) + statistics});
  }

  void accept_frame(const Frame& frame) {
    if (frame.epoch >= begun_epoch_count_) {
      append_frame(early_frames_[frame.epoch], frame);
    } else if (frame.epoch + 1 < begun_epoch_count_) {
      throw Error("causality violation: a frame of epoch {} reached worker {} in epoch {}",
                  frame.epoch, index_, epoch_);
    } else if (frame.kind == FrameKind::kSnapshots) {
      simulator_.restore_snapshots(frame.payload);
    } else if (frame.kind == FrameKind::kEncodedEvents) {
      time_transfer([&] { exchange_.receive_events(frame, simulator_); });
    } else {
      exchange_.receive_events(frame, simulator_);
    }
  }

  /// A worker that encodes rows stalls all others, so they had better encode theirs meanwhile.
  void flush_rows_together() {
    if (simulator_.is_output_nearly_full()) ++bus_.get_flush_count();
    const std::uint64_t flush_count = bus_.get_flush_count();
    if (std::exchange(flush_count_, flush_count) == flush_count) return;
    const ScopedTimeCategory category(TimeCategory::kOutput);
    simulator_.flush_large_output();
  }

  void receive_events() override {
    bus_.get_inbox(index_).receive([this](const Frame& frame) { accept_frame(frame); });
    exchange_.receive_ring_events(simulator_);
  }

  bool execute_until(TimeNs bound_ns) override {
    flush_rows_together();
    simulator_.execute_until(bound_ns);
    const bool includes_owners = bound_ns >= holding_end_ns_;
    holding_end_ns_ = std::min((bound_ns & -holding_interval_ns_) + holding_interval_ns_, end_ns_);
    const std::size_t frame_count =
        time_transfer([&] { return exchange_.send_events(includes_owners); });
    event_frame_count_ += frame_count;
    bus_.get_progress(index_).packet_events.store(simulator_.get_packet_event_count(),
                                                  std::memory_order_relaxed);
    return frame_count > 0;
  }

  TimeNs get_batch_interval_ns() const override { return simulator_.get_batch_interval_ns(); }
  TimeNs take_earliest_time_ns() override { return simulator_.take_earliest_time_ns(); }
  std::uint64_t get_received_frame_count() const override {
    return exchange_.get_received_frame_count();
  }

  const RunSettings& settings_;
  const MachineBus& bus_;
  const EpochSlots& slots_;
  PartitionIndex index_;
  bool is_owner_;
  Waiter waiter_;
  EventExchange exchange_;
  SnapshotSender snapshots_;
  CheckpointWriter checkpoint_;
  EpochRecorder recorder_;
  PartitionSimulator simulator_;

  Epoch epoch_ = 0;
  /// Frames of this epoch and later ones wait in `early_frames_`.
  Epoch begun_epoch_count_ = 0;
  std::map<Epoch, Bytes> early_frames_;

  TimeNs end_ns_ = 0;
  // See SyncContext.
  TimeNs holding_interval_ns_ = 1;
  TimeNs holding_end_ns_ = 0;

  /// The rate of the previous epoch.
  double events_per_second_;
  std::uint64_t reported_packet_events_ = 0;
  std::uint64_t event_frame_count_ = 0;
  std::uint64_t flush_count_ = 0;
  bool has_remote_links_ = false;
  double executed_s_ = 0;
  ExecutionProfile profile_;
  Stopwatch stopwatch_;
};

}  // namespace

void run_worker(const MachineContext& machine, PartitionIndex worker) {
  const MachineLayout& layout = machine.settings.layout;
  start_thread_timer(machine.bus.get_worker_times(worker), layout.get_worker_count(),
                     layout.machine);
  if (worker < layout.owner_count) set_time_category(TimeCategory::kLoading);
  Worker(machine, worker).run_epochs();
}

}  // namespace orbitwarp
