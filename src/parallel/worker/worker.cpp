#include "parallel/worker/worker.h"

#include "base/failpoint.h"
#include "base/stopwatch.h"
#include "parallel/worker/checkpoint_writer.h"
#include "parallel/worker/partition_process.h"

namespace orbitwarp {
namespace {

/// The owners of a machine share one budget for the rows that await encoding.
std::size_t get_max_buffered_rows(const MachineLayout& layout) {
  return std::clamp<std::size_t>((16 << 20) / layout.owner_count, 1 << 15, 1 << 20);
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
              bus_.send_to_collector(index_, {FrameKind::kTraceBlock, epoch_, block});
            },
            get_max_buffered_rows(settings_.layout)),
        process_(machine, index, recorder_) {
    if (is_owner_ && machine.planner.needs_demand()) recorder_.enable_demand_meter();
  }

  void run_epochs() {
    for (epoch_ = settings_.job.first_epoch; epoch_ < settings_.job.end_epoch; ++epoch_) {
      pause_at_failpoint("before_epoch_" + std::to_string(epoch_));
      profile_ = {.role = role_.get_profile_role()};
      const EpochContext& context = wait_for_context(epoch_);
      role_.enter_phase(context.placement, TimeCategory::kHandoff);
      if (is_owner_) recorder_.begin_epoch(epoch_);
      process_.begin_epoch(
          context, epoch_ == settings_.job.first_epoch && settings_.job.checkpoints.empty());
      charge_time(profile_.handoff_s);
      role_.enter_phase(context.placement, TimeCategory::kComputing);
      process_.execute_epoch(profile_);
      charge_time(profile_.events_s);
      executed_s_ = read_clock_s();
      role_.enter_phase(context.placement, TimeCategory::kHandoff);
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

  /// Null if this worker hands nothing off.
  const NodeMap* wait_for_next_map(const EpochContext& context) {
    const bool hands_off =
        epoch_ + 1 < settings_.job.end_epoch && role_.sends_snapshots(context.placement);
    return hands_off ? &wait_for_context(epoch_ + 1).placement.node_map : nullptr;
  }

  /// Ends an epoch whose report the next plan depends on. The snapshots wait for that plan.
  void report_before_handoff(const EpochContext& context) {
    Bytes records;
    const std::uint64_t packets_in_flight =
        process_.send_snapshots(nullptr, [&](ByteView record) { records += record; });
    charge_time(profile_.handoff_s);
    report_epoch(packets_in_flight);
    if (const NodeMap* next_map = wait_for_next_map(context))
      process_.send_saved_snapshots(*next_map, records);
    bus_.publish_handoff(index_, epoch_ + 2);
  }

  /// Sends each node's snapshot to all that run it next, and returns the number of packets in
  /// flight.
  std::uint64_t send_snapshots(const EpochContext& context) {
    if (is_owner_ && context.is_checkpointed && settings_.job.is_time_range())
      checkpoint_.set_highest_packets(simulator_.detach_histories());
    std::function<void(ByteView)> save_record;
    if (is_owner_ && context.is_checkpointed)
      save_record = std::bind_front(&CheckpointWriter::add_record, &checkpoint_);
    return process_.send_snapshots(wait_for_next_map(context), save_record);
  }

  void record_totals(const EpochContext& context) {
    recorder_.set_tcp_packet_counts(context.flow_packet_counts);
    simulator_.record_totals(context.counters);
    if (DemandMeter* const meter = recorder_.get_demand_meter())
      meter->flush_bytes(context.created_bytes);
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

  Epoch epoch_ = 0;
  std::uint64_t reported_packet_events_ = 0;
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
