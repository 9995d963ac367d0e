// Gives runs mirrors on what the queue policy leaves unused. Pure functions; see docs/mirrors.md.
#pragma once

#include <functional>
#include <span>

#include "cluster/scheduler/queue_policy.h"

namespace orbitwarp {

/// For a run that has a generation.
struct MirrorDecision {
  /// Its mirrors on these nodes must stop, since the room is needed.
  std::vector<std::string> released_nodes;
  /// If not empty: its layout with further mirrors, for which there is room.
  NodeResources extended_layout;
};

/// Sets Resources::mirror_node in the layouts with which `decisions` start runs, and returns one
/// element per run of `queue`. The slowest machine gets the fastest of the remaining nodes.
std::vector<MirrorDecision> allocate_mirrors(std::span<const QueueEntry> queue,
                                             std::span<QueueDecision> decisions,
                                             const NodeResources& capacities);

/// Sets Resources::runs_mirror.
void mark_mirror_nodes(std::span<const QueueEntry> queue, NodeResources& capacities);

/// What the mirrors of `layout` hold, by their nodes.
NodeResources list_mirrors(const NodeResources& layout);

/// `layout` without the nodes that are not `is_used`. A mirror replaces the machine that it lost.
NodeResources remove_unused_nodes(const NodeResources& layout,
                                  const std::function<bool(const std::string&)>& is_used);

/// A note for the user, if `demand` asks for mirrors and some machine would have none even on the
/// idle cluster.
std::optional<std::string> describe_missing_mirrors(const RunDemand& demand,
                                                    const NodeResources& capacities);

}  // namespace orbitwarp
