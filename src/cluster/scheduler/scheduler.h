#pragma once

#include "cluster/leader/execution/coordinator.h"
#include "cluster/scheduler/mirror_allocation.h"
#include "cluster/scheduler/mirror_backoff.h"
#include "cluster/scheduler/node_speeds.h"
#include "cluster/scheduler/queue_policy.h"
#include "cluster/scheduler/run_switcher.h"

namespace orbitwarp {

/// Starts and suspends coordinators as schedule_runs decides, and restarts failed ones.
/// Thread-safe.
class Scheduler {
 public:
  explicit Scheduler(const LeaderContext& leader);

  /// Throws InputError, with the numbers, if `demand` exceeds even the idle and complete cluster.
  void check_demand(const RunDemand& demand) const;
  /// See describe_slow_layout.
  std::optional<std::string> check_layout(const RunDemand& demand) const;

  void notify_change() { wakeup_.notify(); }
  RunStatus get_status(const RunRecord& record) const;
  /// Whether the run with `status` may be healthy although it is not `running`: it has just been
  /// adopted, or it has saved output and is `queued` only for the start of its next generation.
  bool is_in_transition(const RunStatus& status) const;
  /// The worker processes that runs have on `node_name`.
  std::int64_t count_used_slots(const std::string& node_name) const;
  /// Up to now. Absent unless the run is unfinished, and this leader has executed it.
  std::optional<RunProfile> find_profile(const std::string& run_id) const;
  /// Why runs avoid the node. Empty if they do not.
  std::string describe_node_fault(const NodeState& node) const;
  std::map<std::string, NodeCondition> get_node_conditions() const {
    return node_speeds_.get_conditions();
  }

 private:
  struct ActiveRun {
    std::unique_ptr<Coordinator> coordinator;
    std::shared_ptr<RunProfiler> profiler = std::make_shared<RunProfiler>();
    RunSwitcher switcher;
    RestartPolicy restart_policy;
    MirrorBackoff mirror_backoff;
    FaultAvoidance::RunFailures failures;
    /// FaultAvoidance knows of the coordinator's progress.
    bool is_progress_recorded = false;
    std::optional<MachineFailed> last_failure;
    /// As Coordinator::is_blocked, for `last_failure`.
    bool is_blocked = false;
    /// The last generation was to give its cores to another run, so its failure does not displace
    /// it.
    bool is_preempted = false;
    /// No coordinator has started with the record's generation.
    bool is_fenced = false;
    /// An earlier leader started the coordinator's generation.
    bool is_adopted = false;
    /// The committed time, if the record was queued before the coordinator started.
    std::optional<TimeNs> queued_committed_ns;
    SteadyClock::time_point next_start_time;
    /// It could start, but waits for the measurements of the idle nodes.
    bool awaits_probe = false;
    /// Why the run has no layout.
    std::string waiting_reason;
    std::optional<std::uint32_t> queue_position;
    NodeResources next_layout;
    /// The share of the run's output for which the coordinator's layout has disk space.
    double layout_share = 1;
    std::uint64_t start_index = 0;
    std::uint64_t pass_count = 0;
    SteadyClock::time_point start_time;

    bool awaits_resources() const { return !waiting_reason.empty() && next_layout.empty(); }
  };

  /// Returns the runs whose generations an earlier leader started.
  std::map<std::string, ActiveRun> adopt_generations();
  void start_coordinator(ActiveRun& run, const std::string& run_id, const NodeResources& layout,
                         std::optional<MachineJob> adopted_job = {});
  void handle_ended_generations();
  /// Returns the reason for which the run fails, or nothing if it replays.
  std::optional<std::string> handle_failure(const RunRecord& record, ActiveRun& run,
                                            const Coordinator& failed);
  /// Forgets the runs that moved to the history before their coordinators had ended.
  void remove_archived_runs(const std::vector<RunRecord>& resident_records);
  void record_node_usage();
  void apply_queue_policy();
  /// Lets each run's RunSwitcher revise its decision.
  void decide_switches(std::span<const QueueEntry> queue, std::span<QueueDecision> decisions,
                       std::span<const MirrorDecision> mirrors, const NodeResources& capacities);
  /// Probes the idle nodes for the runs that are about to choose among them. Returns the ids of the
  /// runs whose decisions must wait for the result.
  std::set<std::string> probe_idle_nodes(std::span<const QueueEntry> queue,
                                         std::span<const QueueDecision> decisions,
                                         const NodeResources& capacities);
  /// The uncommitted objects of a run's last generation may take the disk space that it waits for,
  /// and only a fence makes them garbage. Fences at most one run, so that starts are not delayed.
  void fence_blocked_run();
  QueueEntry create_queue_entry(const RunRecord& record, const NodeResources& capacities);
  RunStatus get_generation_status(const RunRecord& record) const;
  bool has_coordinator(const std::string& run_id) const;
  NodeResources get_capacities() const;

  const LeaderContext& leader_;
  WakeupEvent wakeup_;
  NodeSpeeds node_speeds_{leader_.nodes, [this] { notify_change(); }};
  TaskGroup cleanup_tasks_;
  mutable std::mutex mutex_;
  FaultAvoidance fault_avoidance_;
  std::map<std::string, ActiveRun> runs_;
  /// QueueEntry::user_rank by user.
  std::map<std::string, std::uint64_t> user_ranks_;
  std::uint64_t last_user_rank_ = 0;
  std::uint64_t start_count_ = 0;
  Thread thread_;
};

}  // namespace orbitwarp
