// Measures how well each node would execute a run. See journal/machine-choice.md.
#pragma once

#include "cluster/leader/node_directory.h"
#include "cluster/scheduler/queue_entry.h"
#include "run/profile/machine_recorder.h"

namespace orbitwarp {

/// Absent until all `machines` have executed events for a few seconds.
std::optional<GenerationTimes> summarize_generation(
    const std::vector<MachineMeasurement>& machines);

/// By node name: the stalls and the speed in the recent usage of `runs`, each of which has
/// Coordinator::list_measurements. It omits the machines that have too little usage.
std::map<std::string, NodeCondition> derive_conditions(
    const std::vector<std::vector<MachineMeasurement>>& runs);

/// Keeps the latest measurement of each node: that of the runs on it, or of a probe while it was
/// idle. An idle node that has stalled lately ranks after those that have not. Thread-safe.
class NodeSpeeds {
 public:
  /// `on_probe_end` is called from another thread, but not after the destructor.
  NodeSpeeds(NodeDirectory& nodes, std::function<void()> on_probe_end)
      : nodes_(nodes), on_probe_end_(std::move(on_probe_end)) {}

  /// `runs` are all that execute. See derive_conditions.
  void record_usage(const std::vector<std::vector<MachineMeasurement>>& runs);

  /// Starts to probe `idle_nodes` for `duration`, unless a probe is in progress or has just ended.
  /// Returns whether a probe is in progress that is due to end within `duration`.
  bool request_probe(const NodeResources& idle_nodes, Milliseconds duration);

  /// The conditions of all nodes.
  std::map<std::string, NodeCondition> get_conditions() const;

 private:
  struct Measurement {
    NodeCondition condition;
    SteadyClock::time_point time = SteadyClock::now();
  };

  /// The caller holds `mutex_`.
  void record_condition(const std::string& name, const NodeCondition& condition);
  /// What remains of the worst stalls of the node. The caller holds `mutex_`.
  double get_earlier_stall_share(const std::string& name) const;
  void probe_nodes(const NodeResources& idle_nodes, Milliseconds duration);

  NodeDirectory& nodes_;
  const std::function<void()> on_probe_end_;
  mutable std::mutex mutex_;
  std::map<std::string, Measurement> measurements_;
  /// The last ones from runs.
  std::map<std::string, Measurement> work_measurements_;
  /// The last ones that raised get_earlier_stall_share.
  std::map<std::string, Measurement> worst_measurements_;
  NodeNames working_names_;
  bool is_probing_ = false;
  /// The end of the latest probe, which is the planned end while the probe is in progress.
  std::optional<SteadyClock::time_point> probe_end_time_;
  TaskGroup probe_tasks_;
};

}  // namespace orbitwarp
