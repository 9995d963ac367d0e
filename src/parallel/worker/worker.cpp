#include "parallel/worker/worker.h"

#include "base/failpoint.h"
#include "base/huge_pages.h"
#include "base/stopwatch.h"
#include "parallel/worker/checkpoint_writer.h"
#include "parallel/worker/partition_process.h"

namespace orbitwarp {
namespace {

/// The owners of a machine share one budget for the rows that await encoding.
std::size_t get_max_buffered_rows(const MachineLayout& layout) {
  return std::clamp<std::size_t>((16 << 20) / layout.owner_count, 1 << 15, 1 << 20);
}

/// True if the worker's state outgrows the TLB, and its events outweigh clearing a few huge pages.
bool needs_early_huge_pages(const MachineContext& machine, PartitionIndex worker) {
  constexpr double kMinEventsPerSecond = 250'000;
  constexpr double kMinEventCount = 5'000'000;
  const double events_per_second = WorkerRole(machine, worker).estimate_events_per_second();
  const double duration_s =
      static_cast<double>(machine.settings.end_ns - machine.settings.start_ns) / kSecond;
  return events_per_second >= std::max(kMinEventsPerSecond, kMinEventCount / duration_s);
}

class Worker {
 public:
  Worker(const MachineContext& machine, PartitionIndex index)
      : settings_(machine.settings),
        bus_(machine.bus),
        slots_(machine.slots),
        index_(index),
        role_(machine, index),
        is_owner_(role_.is_owner()),
        recorder_(
            machine.scenario,
            [this](ByteView block) {
              bus_.send_to_collector(index_, {FrameKind::kTraceBlock, stage_, block});
            },
            get_max_buffered_rows(settings_.layout)),
        process_(machine, index, recorder_),
        epoch_ns_(machine.scenario.epoch_ns) {
    if (is_owner_ && machine.planner.needs_demand()) recorder_.enable_demand_meter();
  }

  void run_stages() {
    for (TimeNs time_ns = wait_for_start_ns(); time_ns < settings_.end_ns; ++stage_) {
      if (time_ns % epoch_ns_ == 0) {
        pause_at_failpoint("before_epoch_" + std::to_string(time_ns / epoch_ns_));
        profile_ = {.role = role_.get_profile_role()};
      }
      const EpochContext& context = wait_for_context(stage_);
      role_.enter_phase(context.placement, TimeCategory::kHandoff);
      if (is_owner_) recorder_.begin_epoch(context.plan.epoch);
      process_.begin_stage(context,
                           time_ns == settings_.start_ns && settings_.job.checkpoints.empty());
      charge_time(profile_.handoff_s);
      const WorkerLoad load = execute_stage(context);
      time_ns = end_ns_;
      finish_stage(context, load);
    }
    set_thread_idle();
  }

 private:
  /// Adds the time since the last call to `phase_s`, apart from the time spent waiting.
  void charge_time(double& phase_s) {
    const double waiting_s = waiter_.take_waiting_seconds();
    profile_.waiting_s += waiting_s;
    phase_s += stopwatch_.restart() - waiting_s;
  }

  const EpochContext& wait_for_context(Stage stage) {
    waiter_.wait_until(kPlanTopic, [&] { return slots_.is_published(stage); });
    return slots_.get_context(stage);
  }

  TimeNs wait_for_start_ns() {
    if (!settings_.job.is_standby) return settings_.start_ns;
    const TimeNs start_ns = wait_for_context(stage_).start_ns;
    // The predecessor executed meanwhile, so this time is no part of the run's.
    waiter_.take_waiting_seconds();
    stopwatch_.restart();
    return start_ns;
  }

  WorkerLoad execute_stage(const EpochContext& context) {
    role_.enter_phase(context.placement, TimeCategory::kComputing);
    ExecutionProfile stage{.role = role_.get_profile_role()};
    process_.execute_stage(stage);
    charge_time(stage.events_s);
    profile_.add_execution(stage);
    executed_s_ = read_clock_s();
    end_ns_ = slots_.get_stage_end(stage_).get_end_ns();
    return {stage.executed_events, stage.events_s};
  }

  void finish_stage(const EpochContext& context, const WorkerLoad& load) {
    role_.enter_phase(context.placement, TimeCategory::kHandoff);
    crash_at_failpoint("before_handoff");
    const bool is_cut = end_ns_ < context.plan.end_ns;
    if (is_cut) simulator_.interrupt_epoch(end_ns_);
    waiter_.wait_until(kPlanTopic, [&] { return slots_.are_totals_writable(stage_); });
    if (is_owner_) record_totals(context, load);
    // The planner would stall the lockstep, so it starts while the workers write their output.
    bus_.get_progress(index_).executed_count = stage_ + 1;
    bus_.get_planner_notifier().notify(get_progress_topic(index_));
    if (settings_.job.is_episode()) return report_before_handoff(context);
    const std::uint64_t packets_in_flight =
        send_snapshots(context, is_owner_ && (is_cut || context.is_checkpointed));
    bus_.publish_handoff(index_, stage_ + 2);
    charge_time(profile_.handoff_s);
    report_stage(packets_in_flight);
  }

  /// Null if this worker hands nothing off.
  const NodeMap* wait_for_next_map(const EpochContext& context) {
    const bool hands_off = end_ns_ < settings_.end_ns && role_.sends_snapshots(context.placement);
    return hands_off ? &wait_for_context(stage_ + 1).placement.node_map : nullptr;
  }

  /// Ends an epoch whose report the next plan depends on. The snapshots wait for that plan.
  void report_before_handoff(const EpochContext& context) {
    Bytes records;
    const std::uint64_t packets_in_flight =
        process_.send_snapshots(nullptr, [&](ByteView record) { records += record; });
    charge_time(profile_.handoff_s);
    report_stage(packets_in_flight);
    if (const NodeMap* next_map = wait_for_next_map(context))
      process_.send_saved_snapshots(*next_map, records);
    bus_.publish_handoff(index_, stage_ + 2);
  }

  /// Sends each node's snapshot to all that run it next, and returns the number of packets in
  /// flight.
  std::uint64_t send_snapshots(const EpochContext& context, bool writes_checkpoint) {
    if (writes_checkpoint && settings_.job.is_time_range() && end_ns_ == context.plan.end_ns)
      checkpoint_.set_highest_packets(simulator_.detach_histories());
    std::function<void(ByteView)> save_record;
    if (writes_checkpoint)
      save_record = std::bind_front(&CheckpointWriter::add_record, &checkpoint_);
    return process_.send_snapshots(wait_for_next_map(context), save_record);
  }

  void record_totals(const EpochContext& context, const WorkerLoad& load) {
    recorder_.set_tcp_packet_counts(context.flow_packet_counts);
    simulator_.record_totals(context.counters);
    if (DemandMeter* const meter = recorder_.get_demand_meter())
      meter->flush_bytes(context.created_bytes);
    context.owner_loads[index_] = load;
  }

  void report_stage(std::uint64_t packets_in_flight) {
    const double handed_off_s = read_clock_s();
    const ScopedTimeCategory category(TimeCategory::kOutput);
    const std::uint64_t state_digest = checkpoint_.send_to_collector(bus_, index_, stage_);
    charge_time(profile_.checkpoint_s);
    const Bytes statistics = is_owner_ ? recorder_.finish_epoch(packets_in_flight) : Bytes();
    charge_time(profile_.output_s);
    const std::uint64_t packet_events = simulator_.get_packet_event_count();
    const EpochReport report{
        profile_,     is_owner_ ? simulator_.take_transfer_balance() : 0,
        state_digest, packet_events - std::exchange(reported_packet_events_, packet_events),
        executed_s_,  handed_off_s};
    bus_.send_to_collector(
        index_, {FrameKind::kEpochReport, stage_, Bytes(view_bytes(report)) + statistics});
  }

  const RunSettings& settings_;
  const MachineBus& bus_;
  const EpochSlots& slots_;
  PartitionIndex index_;
  WorkerRole role_;
  bool is_owner_;
  CheckpointWriter checkpoint_;
  EpochRecorder recorder_;
  PartitionProcess process_;
  Waiter& waiter_ = process_.get_waiter();
  PartitionSimulator& simulator_ = process_.get_simulator();

  const TimeNs epoch_ns_;
  Stage stage_ = settings_.first_stage;
  /// The end of the last executed stage.
  TimeNs end_ns_ = 0;
  std::uint64_t reported_packet_events_ = 0;
  double executed_s_ = 0;
  /// The profile of the epoch so far.
  ExecutionProfile profile_{.role = role_.get_profile_role()};
  Stopwatch stopwatch_;
};

}  // namespace

void run_worker(const MachineContext& machine, PartitionIndex worker) {
  const MachineLayout& layout = machine.settings.layout;
  start_thread_timer(machine.bus.get_worker_times(worker), layout.get_worker_count(),
                     layout.machine);
  if (worker < layout.owner_count) set_time_category(TimeCategory::kLoading);
  if (needs_early_huge_pages(machine, worker)) enable_early_huge_pages();
  Worker(machine, worker).run_stages();
}

}  // namespace orbitwarp
