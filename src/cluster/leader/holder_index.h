#pragma once

#include <algorithm>
#include <set>
#include <unordered_map>

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// The nodes that may hold objects of each run, so that the leader need not ask the others.
///
/// It is a hint: a write of an earlier leader can end after a node's listing. So no object counts
/// as missing before all nodes have been asked.
class HolderIndex {
 public:
  /// `run_hash` is as in ListRunsRequest. No entry is removed, since a listing can miss a write
  /// that is in progress.
  void add_holder(std::uint64_t run_hash, const Endpoint& node) {
    std::vector<const Endpoint*>& holders = holders_by_run_[run_hash];
    const Endpoint* holder = &*endpoints_.insert(node).first;
    if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
  }

  bool is_holder(std::uint64_t run_hash, const Endpoint& node) const {
    const auto entry = holders_by_run_.find(run_hash);
    return entry != holders_by_run_.end() &&
           std::ranges::any_of(entry->second,
                               [&](const Endpoint* holder) { return *holder == node; });
  }

 private:
  std::set<Endpoint> endpoints_;
  std::unordered_map<std::uint64_t, std::vector<const Endpoint*>> holders_by_run_;
};

}  // namespace orbitwarp
