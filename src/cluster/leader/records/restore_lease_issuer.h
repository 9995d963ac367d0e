#pragma once

#include "base/periodic_thread.h"
#include "cluster/leader/leader_context.h"
#include "cluster/metadata/member/metadata_service.h"

namespace orbitwarp {

/// Renews the lease of cluster/metadata/member/restore_lease.h while all nodes that are no etcd
/// members are up, and keeps its promise with an *external marker*: a commit marker on one of them.
/// Thread-safe.
class RestoreLeaseIssuer {
 public:
  /// A smaller cluster has no lease.
  static constexpr std::size_t kMinNodeCount = 6;

  RestoreLeaseIssuer(const LeaderContext& leader, FencedStore& store,
                     const MetadataCluster& metadata);

  /// Call before each answer to a client. Throws UnavailableError if a restore under a lease could
  /// lose a change of a run, or with `has_changed_nodes` a change of a node's membership.
  void confirm_writes(bool has_changed_nodes);

 private:
  /// The nodes that are no members, whether up or not.
  std::vector<NodeState> list_holders() const;
  /// Those that are up, with the slow ones last.
  std::vector<NodeState> rank_holders() const;
  void store_external_markers();
  void renew_lease();

  const LeaderContext& leader_;
  FencedStore& store_;
  const MetadataCluster& metadata_;
  /// No lease of this or an earlier leader lasts longer. Zero if there is none.
  std::atomic<SteadyClock::time_point> expiry_time_;
  PeriodicThread thread_;
};

}  // namespace orbitwarp
