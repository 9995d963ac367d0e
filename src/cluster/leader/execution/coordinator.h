#pragma once

#include "cluster/leader/execution/segment_committer.h"
#include "cluster/leader/execution/standby_generation.h"
#include "cluster/leader/replication/object_locations.h"
#include "cluster/scheduler/fault_avoidance.h"
#include "run/execution.h"
#include "run/generation_monitor.h"

namespace orbitwarp {

/// Runs one generation of a run on a thread of the leader: it starts an Execution, and passes its
/// segments to a SegmentCommitter.
class Coordinator {
 public:
  /// `on_end` is called on the coordinator's thread. With `adopted_job`, it continues the
  /// generation that an earlier leader started. `standby` has the same layout, and its processes
  /// take over unless it fails before.
  Coordinator(const LeaderContext& leader, std::string run_id, NodeResources layout,
              std::shared_ptr<RunProfiler> profiler, std::function<void()> on_end,
              std::optional<MachineJob> adopted_job = {},
              std::shared_ptr<StandbyGeneration> standby = {});

  const std::string& get_run_id() const { return run_id_; }
  /// Shrinks when time ranges give machines back, and when copies are dropped.
  NodeResources get_layout() const;
  /// Has no effect while the generation starts, or if the machine's other copy does not work.
  void release_mirror(const std::string& node_name);
  std::vector<DroppedCopy> list_dropped_copies() const;
  bool has_ended() const { return has_ended_; }
  /// After has_ended(): why the generation failed, if it did.
  const std::optional<MachineFailed>& get_failure() const { return failure_; }
  FailureOrigin get_failure_origin() const { return failure_origin_; }
  /// It has committed a regular checkpoint, or its last epoch.
  bool has_progressed() const { return has_progressed_; }
  /// After has_ended(): the next generation will fail too, until space or a lost copy is back.
  bool is_blocked() const { return is_blocked_; }
  /// After has_ended(): the generation was a recomputation that a change of the model prevents.
  bool is_recomputation_impossible() const;

  /// Asks for a checkpoint, and ends the generation after its next commit, without a failure. With
  /// `is_preemption`, it waits only a few seconds for that.
  void request_suspension(bool is_preemption) {
    is_preempted_ = is_preemption;
    is_suspending_ = true;
  }
  bool is_suspending() const { return is_suspending_; }

  /// Adds what the machines report to the status of the run's record.
  void update_status(RunStatus& status) const;
  /// The stalls, speed and waiting of each machine. Empty while the generation starts.
  std::vector<MachineMeasurement> list_measurements() const;

 private:
  void run_generation(const std::stop_token& stop_token);
  void start_generation(const std::stop_token& stop_token);
  void reclassify_failure();
  /// `objects` are those that the machines of `job` need. The last is the input bundle.
  std::unique_ptr<Execution> start_execution(const MachineJob& job,
                                             const std::vector<LocatedObject>& objects) const;
  void commit_until_end(const std::stop_token& stop_token);
  void log_dropped_copies();
  bool is_fenced() const;
  void record_suspension();

  const LeaderContext& leader_;
  const std::string run_id_;
  const NodeResources layout_;
  const std::shared_ptr<RunProfiler> profiler_;
  const std::optional<MachineJob> adopted_job_;
  /// Until the generation has started.
  std::shared_ptr<StandbyGeneration> standby_;
  const std::uint64_t initial_change_count_ = leader_.nodes.get_change_count();

  /// The record at the start of the generation.
  RunRecord record_;
  MachineJob job_;
  std::optional<SegmentCommitter> committer_;

  mutable std::mutex status_mutex_;
  std::unique_ptr<Execution> execution_;
  std::string commit_error_;

  std::optional<MachineFailed> failure_;
  FailureOrigin failure_origin_ = FailureOrigin::kUnknown;
  std::size_t logged_drop_count_ = 0;
  bool is_blocked_ = false;
  std::atomic<bool> has_progressed_ = false;
  std::atomic<bool> is_suspending_ = false;
  std::atomic<bool> is_preempted_ = false;
  std::atomic<bool> has_ended_ = false;
  Thread thread_;
};

}  // namespace orbitwarp
