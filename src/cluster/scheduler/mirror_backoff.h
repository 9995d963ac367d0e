#pragma once

#include "cluster/scheduler/queue_entry.h"
#include "run/profile/machine_recorder.h"

namespace orbitwarp {

/// Keeps one run from replacing its dropped copies so often that the switches cost more than the
/// mirrors gain. Not thread-safe.
class MirrorBackoff {
 public:
  /// `copies` are all that the run's current generation has dropped.
  void record_drops(const std::vector<DroppedCopy>& copies);
  /// Sets QueueEntry::may_add_mirrors and avoided_mirror_nodes. `entry.elapsed_s` must be set.
  void restrict_mirrors(QueueEntry& entry) const;

 private:
  struct NodeDrops {
    /// The time of the last drop, as in DroppedCopy.
    double time_s = 0;
    double avoidance_s = 0;
  };

  std::map<std::string, NodeDrops> drops_;
};

}  // namespace orbitwarp
