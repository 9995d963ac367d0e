// Divides the cluster among the runs of the queue. Pure functions; see journal/fair-queue.md.
#pragma once

#include <span>

#include "cluster/scheduler/queue_entry.h"

namespace orbitwarp {

/// A younger generation is not resized, so that a burst of submissions costs it one restart.
inline constexpr double kMinResizeAgeS = 2;

struct Allocation {
  NodeResources layout;
  /// Why `layout` is empty.
  std::string reason;
  /// The new QueueEntry::pass_count.
  std::uint64_t pass_count = 0;
};

/// Returns the layout that each run of `queue`, which is in the order of submission, should have.
///
/// The runs of one user and priority are a *group*. The group with the greatest priority, and then
/// the fewest cores, repeatedly takes one step: it places its next waiting run or, if none is left,
/// adds a core to its narrowest *elastic* run. That is a run on one machine without a process
/// count, and it starts from one core. A step preempts runs of a lesser priority, or of a group
/// that would still have at least as many cores afterwards.
///
/// The first run of each group that does not fit reserves the resources that the oldest runs will
/// release, skipping those that last much longer. That binds only the later steps, so groups with
/// fewer cores still *pass* it. Passes count unless the group's earlier runs hold more than half of
/// an equal share of the cores. An overdue run takes the first step of its priority, and only a
/// greater priority preempts it.
std::vector<Allocation> allocate_layouts(std::span<const QueueEntry> queue,
                                         const NodeResources& capacities);

/// Whether `run` would end sooner if it restarted with `core_ratio` times as many cores.
bool is_widening_profitable(const QueueEntry& run, double core_ratio);

}  // namespace orbitwarp
