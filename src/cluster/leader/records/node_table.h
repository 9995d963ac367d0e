#pragma once

#include "cluster/leader/records/fenced_store.h"

namespace orbitwarp {

/// The nodes that have registered in etcd and are not removed.
std::vector<NodeRecord> read_node_records(MetadataStore& store);

/// Changes the records of the nodes in etcd, and copies them to the NodeDirectory. Thread-safe.
class NodeTable {
 public:
  /// Adds the nodes of kSurveyedNodesKey to `nodes`.
  NodeTable(FencedStore& store, NodeDirectory& nodes);

  /// Reads the nodes that have registered or changed their membership.
  void refresh_nodes();
  /// Throws InputError if fewer than two active nodes would remain, and UnavailableError if a
  /// concurrent change interferes. Only a draining node can be removed.
  void store_membership(const std::string& name, Membership membership);
  /// Removes a node that has never registered, since the cluster file of a later leader may list
  /// it. Throws UnavailableError if it registers first.
  void remove_unregistered_node(const std::string& name, const Endpoint& endpoint);

 private:
  /// Ignores `record` if the directory has a later revision.
  void register_node(const NodeRecord& record, Revision revision);

  FencedStore& store_;
  NodeDirectory& nodes_;
  std::mutex mutex_;
  /// Of the records in `nodes_`, by name.
  std::map<std::string, Revision> revisions_;
};

}  // namespace orbitwarp
