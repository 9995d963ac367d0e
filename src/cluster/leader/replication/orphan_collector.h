#pragma once

#include "base/periodic_thread.h"
#include "cluster/leader/leader_context.h"

namespace orbitwarp {

/// Removes *orphans*: the inputs of submissions that failed before they created a record.
/// Thread-safe.
///
/// The nodes list their candidates first. A submission that is still pending then, or has created
/// its record, keeps the run. One that starts later uploads again, which either cancels the node's
/// removal or follows it. Since etcd may have lost a record, every node must also confirm that it
/// has neither a marker nor output.
class OrphanCollector {
 public:
  /// `is_pending` tells whether this leader is handling a submission with the given run id.
  OrphanCollector(const LeaderContext& leader, std::function<bool(const std::string&)> is_pending);

  void request_collection() { is_requested_ = true; }

 private:
  void collect_if_due();
  /// Returns false if a pending submission or a silent node leaves a candidate undecided.
  bool remove_orphans(const NodeState& node);

  const LeaderContext& leader_;
  const std::function<bool(const std::string&)> is_pending_;
  std::atomic<bool> is_requested_ = false;
  SteadyClock::time_point due_time_;
  PeriodicThread thread_;
};

}  // namespace orbitwarp
