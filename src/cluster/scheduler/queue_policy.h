// Decides which runs start and which are suspended. Pure functions.
#pragma once

#include <span>

#include "cluster/scheduler/queue_entry.h"

namespace orbitwarp {

struct QueueDecision {
  /// If not empty, the waiting run starts with it.
  NodeResources layout;
  /// The running run stops at its next checkpoint, and waits again.
  bool suspends = false;
  /// The displaced run could share cores only with a greater priority, so it waits in the queue.
  bool is_preempted = false;
  /// The layout that is kept for the run while it or other runs are being suspended.
  NodeResources next_layout;
  /// Why the run waits or is suspended.
  std::string reason;
  /// Of a run that keeps waiting, from 1: the order of the starts if no run ended or arrived.
  std::optional<std::uint32_t> queue_position;
  /// The runs that have passed it while it was blocked. See allocate_layouts.
  std::uint64_t pass_count = 0;
};

/// Returns, for each run of `queue`, the next step toward the result of allocate_layouts. `queue`
/// is in the order of submission.
std::vector<QueueDecision> schedule_runs(std::span<const QueueEntry> queue,
                                         const NodeResources& capacities);

}  // namespace orbitwarp
