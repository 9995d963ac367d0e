#include "cluster/leader/holder_index.h"

#include <utility>

#include "base/hash.h"

namespace orbitwarp {

void HolderIndex::add_holder(const Endpoint& node, const std::string& run_id) {
  const std::scoped_lock lock(mutex_);
  runs_by_node_[node].run_hashes.insert(hash_bytes(run_id));
}

bool HolderIndex::may_hold_run(const Endpoint& node, std::uint64_t store_version,
                               const std::string& run_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = runs_by_node_.find(node);
  return entry == runs_by_node_.end() || entry->second.listed_store_version != store_version ||
         entry->second.run_hashes.contains(hash_bytes(run_id));
}

bool HolderIndex::begin_listing(const Endpoint& node, std::uint64_t store_version) {
  const std::scoped_lock lock(mutex_);
  NodeRuns& runs = runs_by_node_[node];
  return runs.listed_store_version != store_version && !std::exchange(runs.is_listing, true);
}

void HolderIndex::end_listing(const Endpoint& node, std::uint64_t store_version,
                              const ListRunsRequest::Response& run_hashes) {
  const std::scoped_lock lock(mutex_);
  NodeRuns& runs = runs_by_node_.at(node);
  // The earlier entries stay, since the listing may have missed a write that was in progress.
  runs.run_hashes.insert(run_hashes.begin(), run_hashes.end());
  runs.listed_store_version = store_version;
  runs.is_listing = false;
}

void HolderIndex::abort_listing(const Endpoint& node) {
  const std::scoped_lock lock(mutex_);
  runs_by_node_.at(node).is_listing = false;
}

}  // namespace orbitwarp
