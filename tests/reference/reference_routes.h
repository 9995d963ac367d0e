// The route revisions of the reference simulator, as docs/packet-rules.md defines them. Only the
// routes and the weights of the epoch's start come from the planner.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "model/plan/epoch_plan.h"

namespace orbitwarp::reference {

/// True if `port` belongs to the backup of a gateway for a failure that is not yet detected.
inline bool is_unused_backup(const EpochPlan& plan, const Port& port, TimeNs time_ns) {
  return std::ranges::any_of(plan.gateway_backups, [&](const GatewayBackup& backup) {
    return backup.link == port.link && time_ns < backup.detected_ns;
  });
}

class EpochRoutes {
 public:
  using IsKnownDown = std::function<bool(NodeId from, NodeId to, TimeNs time_ns)>;

  /// `is_known_down` is empty if the scheme's routes are never revised.
  EpochRoutes(const Scenario& scenario, const EpochPlan& plan, const IsKnownDown& is_known_down);

  /// By the last routes that were planned at or before `time_ns`. kNoNode if there is none.
  NodeId get_next_hop(NodeId router, NodeId target, TimeNs time_ns) const;
  /// True if those routes avoid no link between consecutive `routers`.
  bool are_links_up(std::span<const NodeId> routers, TimeNs time_ns) const;

 private:
  /// By router. A detour may weigh more than a Weight holds.
  using Distances = std::map<NodeId, __int128_t>;

  struct Revision {
    /// By (from, to).
    std::set<std::pair<NodeId, NodeId>> down_links;
    /// By target. Filled on demand.
    mutable std::map<NodeId, Distances> distances{};
  };

  NodeId get_initial_next_hop(NodeId router, NodeId target) const;
  Weight get_weight(NodeId from, NodeId to) const;
  bool is_path_intact(const Revision& revision, NodeId router, NodeId target) const;
  const Distances& find_distances(const Revision& revision, NodeId target) const;

  EpochPlan plan_;
  NodeId relay_count_;
  std::map<TimeNs, Revision> revisions_;
};

}  // namespace orbitwarp::reference
