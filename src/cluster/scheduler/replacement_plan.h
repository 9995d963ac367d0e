// Chooses which of a run's machines to replace, drop or add. Pure functions.
#pragma once

#include "cluster/scheduler/machine_history.h"
#include "cluster/scheduler/queue_entry.h"

namespace orbitwarp {

struct ReplacementPlan {
  NodeResources layout;
  /// Predicted, over the run's present layout.
  double speedup = 1;
  std::vector<std::string> removed_names;
  std::vector<std::string> added_names;

  /// Such as "replacing ada by bob".
  std::string describe_change() const;
};

struct ReplacementOptions {
  /// The capacities and conditions of all nodes.
  const NodeResources& capacities;
  /// What the other runs leave of them.
  const NodeResources& free;
  /// The idle nodes that the run may take, with their conditions.
  std::map<std::string, NodeCondition> spares;
  double round_trip_s = 0;
  /// Whether it may return to the machine count that it was submitted with.
  bool may_grow = false;
  /// The greatest predicted speedup of a change of the machine count that had to be undone.
  double refuted_speedup = 0;
};

/// Absent unless the predicted gain exceeds the errors of the model. Only machines that are slow in
/// `forecast` are removed.
std::optional<ReplacementPlan> plan_replacement(const QueueEntry& run, const RunForecast& forecast,
                                                const ReplacementOptions& options);

/// The layout of `demand` on exactly the nodes `names`, or an empty one if it does not fit them.
NodeResources choose_layout_on(RunDemand demand, const NodeNames& names,
                               const NodeResources& capacities, const NodeResources& free);

}  // namespace orbitwarp
