#pragma once

#include <map>

#include "parallel/placement/logical_process.h"
#include "parallel/worker/event_exchange.h"
#include "parallel/worker/worker_role.h"

namespace orbitwarp {

/// Connects a worker's simulator to the other workers: its frames, its synchronization protocol and
/// the routing of its snapshots.
class PartitionProcess final : private LogicalProcess {
 public:
  PartitionProcess(const MachineContext& machine, PartitionIndex worker, EpochRecorder& recorder);

  PartitionSimulator& get_simulator() { return simulator_; }
  Waiter& get_waiter() { return waiter_; }

  /// Returns when the worker has the state of its nodes: the initial one if `starts_nodes`, and
  /// otherwise their snapshots. `context` must outlive the hand-off.
  void begin_stage(const EpochContext& context, bool starts_nodes);
  /// Executes all events of the stage, and sets the counts of `profile`.
  void execute_stage(ExecutionProfile& profile);

  /// Passes each record of the worker's state to `save_record`, unless that is empty, and sends it
  /// to all that run its node under `next_map`, unless that is null. Returns the number of packets
  /// in flight.
  std::uint64_t send_snapshots(const NodeMap* next_map,
                               const std::function<void(ByteView record)>& save_record);
  /// Sends `records`, which an earlier send_snapshots only saved.
  void send_saved_snapshots(const NodeMap& next_map, ByteView records);

 private:
  template <typename Function>
  auto time_transfer(Function transfer_events) const;
  void accept_frame(const Frame& frame);
  void flush_rows_together();

  void receive_events() override;
  TimeNs claim_time_ns(TimeNs time_ns) override;
  TimeNs get_cut_ns() const override { return stage_end_->get_end_ns(); }
  bool execute_until(TimeNs bound_ns) override;
  void export_events() override;
  TimeNs get_batch_interval_ns() const override { return simulator_.get_batch_interval_ns(); }
  TimeNs take_earliest_time_ns() override { return simulator_.take_earliest_time_ns(); }
  std::uint64_t get_received_frame_count() const override {
    return exchange_.get_received_frame_count();
  }

  const RunSettings& settings_;
  const MachineBus& bus_;
  const EpochSlots& slots_;
  PartitionIndex index_;
  WorkerRole role_;
  Waiter waiter_;
  EventExchange exchange_;
  SnapshotSender snapshots_;
  PartitionSimulator simulator_;

  const EpochContext* context_ = nullptr;
  const StageEnd* stage_end_ = nullptr;
  Stage stage_ = 0;
  /// Frames of this stage and later ones wait in `early_frames_`.
  Stage begun_stage_count_ = 0;
  std::map<Stage, Bytes> early_frames_;

  // See SyncContext.
  TimeNs holding_interval_ns_ = 1;
  TimeNs holding_end_ns_ = 0;

  /// The rate of the previous stage.
  double events_per_second_;
  std::uint64_t event_frame_count_ = 0;
  std::uint64_t flush_count_ = 0;
  bool has_remote_links_ = false;
  bool has_slow_steps_ = false;
};

}  // namespace orbitwarp
