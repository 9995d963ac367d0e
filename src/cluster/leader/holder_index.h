#pragma once

#include <algorithm>
#include <set>
#include <unordered_map>

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// The inputs of a run are small, and nothing can recompute them.
enum class ObjectKind : std::uint8_t { kInput, kOutput };

/// The nodes that may hold objects of each run, so that the leader need not ask the others.
///
/// It is a hint: a write of an earlier leader can end after a node's listing. So no object counts
/// as missing before all nodes have been asked.
class HolderIndex {
 public:
  /// `run_hash` is as in ListRunsRequest. No entry is removed, since a listing can miss a write
  /// that is in progress.
  void add_holder(std::uint64_t run_hash, const Endpoint& node, ObjectKind kind) {
    Holders& holders = holders_by_run_[run_hash];
    const Holders::value_type holder(&*endpoints_.insert(node).first, kind);
    if (std::ranges::count(holders, holder) == 0) holders.push_back(holder);
  }

  bool is_holder(std::uint64_t run_hash, const Endpoint& node, bool requires_output) const {
    const auto entry = holders_by_run_.find(run_hash);
    return entry != holders_by_run_.end() &&
           std::ranges::any_of(entry->second, [&](const auto& holder) {
             return *holder.first == node &&
                    (!requires_output || holder.second == ObjectKind::kOutput);
           });
  }

 private:
  using Holders = std::vector<std::pair<const Endpoint*, ObjectKind>>;

  std::set<Endpoint> endpoints_;
  std::unordered_map<std::uint64_t, Holders> holders_by_run_;
};

}  // namespace orbitwarp
