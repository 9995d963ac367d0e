#pragma once

#include <map>
#include <mutex>
#include <unordered_set>

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// The nodes that may hold objects of each run, so that the leader need not ask the others.
/// Thread-safe.
///
/// It is a hint: a write of an earlier leader can end after a node's listing. So no object counts
/// as missing before all nodes have been asked.
class HolderIndex {
 public:
  /// Must precede the first write of the run on the node.
  void add_holder(const Endpoint& node, const std::string& run_id);
  /// True until the node's store of `store_version` is listed.
  bool may_hold_run(const Endpoint& node, std::uint64_t store_version,
                    const std::string& run_id) const;

  /// Returns false if that version is listed or a listing is in progress. Otherwise end_listing or
  /// abort_listing must follow.
  bool begin_listing(const Endpoint& node, std::uint64_t store_version);
  void end_listing(const Endpoint& node, std::uint64_t store_version,
                   const ListRunsRequest::Response& run_hashes);
  void abort_listing(const Endpoint& node);

 private:
  struct NodeRuns {
    std::unordered_set<std::uint64_t> run_hashes;
    std::optional<std::uint64_t> listed_store_version;
    bool is_listing = false;
  };

  mutable std::mutex mutex_;
  std::map<Endpoint, NodeRuns> runs_by_node_;
};

}  // namespace orbitwarp
