// Decides which runs wait for a measurement of the idle nodes. Pure functions.
#pragma once

#include <chrono>

#include "cluster/scheduler/queue_policy.h"

namespace orbitwarp {

struct ProbePlan {
  /// The capacities of the idle nodes.
  NodeResources nodes;
  /// The ids of the runs that would wait, each after its longest wait. The shortest is first.
  std::set<std::pair<std::chrono::milliseconds, std::string>> runs;
};

/// A run waits if it is about to start or to take more machines, is long enough, and has a choice
/// among `capacities`. None waits while another run does, so the order of the queue is unaffected.
ProbePlan plan_probe(std::span<const QueueEntry> queue, std::span<const QueueDecision> decisions,
                     const NodeResources& capacities, double round_trip_s);

}  // namespace orbitwarp
