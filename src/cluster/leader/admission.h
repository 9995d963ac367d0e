// Decides which waiting runs start, and where. Pure functions.
#pragma once

#include <map>
#include <span>

#include "cluster/run_record.h"

namespace orbitwarp {

struct Resources {
  std::int64_t slots = 0;
  std::int64_t cores = 0;
  std::int64_t memory_bytes = 0;
  std::int64_t disk_bytes = 0;
  /// Of a node. etcd takes CPU time from the workers, so an otherwise equal node is preferred.
  bool runs_etcd = false;
};

/// By node name: what a run holds, or what the nodes offer.
using NodeResources = std::map<std::string, Resources>;

/// A layout, or the reason why there is none.
struct Admission {
  NodeResources layout;
  std::string reason;
};

/// Chooses nodes for `demand` among `capacities`, of which `free` is unused.
///
/// Without a process count, a run waits for cores of its own, and takes one machine unless it asks
/// for more, since light traffic finishes soonest there. With a process count, it may share cores.
Admission choose_layout(const RunDemand& demand, const NodeResources& capacities,
                        const NodeResources& free);

/// The demand of a run that has started, reduced to the nodes that remain.
RunDemand shrink_demand(RunDemand demand, const NodeResources& capacities);

struct QueueEntry {
  std::string id;
  RunDemand demand;
  /// Empty while the run waits.
  NodeResources layout;
};

/// Decides on each waiting run of `queue`, which is in the order of submission.
///
/// A run may pass the first blocked run only if that one would fit beside all later runs. So the
/// blocked run waits only for earlier ones, however many small runs arrive.
std::map<std::string, Admission> admit_runs(std::span<const QueueEntry> queue,
                                            const NodeResources& capacities);

}  // namespace orbitwarp
