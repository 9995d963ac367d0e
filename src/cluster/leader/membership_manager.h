#pragma once

#include "cluster/leader/records/node_table.h"
#include "cluster/leader/replication/replicator.h"
#include "cluster/metadata/member/metadata_service.h"
#include "cluster/scheduler/scheduler.h"

namespace orbitwarp {

/// Drains, removes and readmits nodes, and chooses the members of etcd. Thread-safe.
class MembershipManager {
 public:
  MembershipManager(const LeaderContext& context, FencedStore& store, NodeTable& node_table,
                    MetadataCluster& metadata, Scheduler& scheduler, Replicator& replicator)
      : context_(context),
        store_(store),
        node_table_(node_table),
        metadata_(metadata),
        scheduler_(scheduler),
        replicator_(replicator) {}

  std::optional<Endpoint> find_node(const FindNodeRequest& request);
  /// Returns false until the change is complete. The client repeats the request meanwhile.
  bool set_membership(const SetMembershipRequest& request);
  /// Gives etcd three members once three nodes are up, records the new address of a member, and
  /// replaces a new member that is down or fails to join.
  void add_metadata_members();

 private:
  /// Whether the status of every run shows what the removal of a node has cost it.
  bool are_losses_recorded() const;
  /// Returns false until the node is no longer a member of etcd.
  bool remove_metadata_member(const std::string& name);
  /// The caller holds `mutex_`.
  void update_join_times(const MetadataStatus& metadata);
  /// One or three of the nodes that are up and not leaving: the current members first, then those
  /// that accept work, and last those that failed to join. The caller holds `mutex_`.
  std::vector<MemberAddress> select_metadata_members(const MetadataStatus& metadata) const;

  const LeaderContext& context_;
  FencedStore& store_;
  NodeTable& node_table_;
  MetadataCluster& metadata_;
  Scheduler& scheduler_;
  Replicator& replicator_;
  std::mutex mutex_;
  /// The draining nodes whose removal has been requested.
  NodeNames leaving_names_;
  /// When each node was selected that has not become a voter since.
  std::map<std::string, SteadyClock::time_point> join_start_times_;
};

}  // namespace orbitwarp
