#include "cluster/leader/replication/orphan_collector.h"

#include <ranges>

#include "cluster/protocol/orphan_requests.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kRetryInterval = 5s;
/// For an upload that arrives long after its submission has failed.
constexpr Milliseconds kCollectionInterval = 1h;

}  // namespace

OrphanCollector::OrphanCollector(const LeaderContext& leader,
                                 std::function<bool(const std::string&)> is_pending)
    : leader_(leader),
      is_pending_(std::move(is_pending)),
      thread_("removal of orphaned inputs", kRetryInterval,
              [this](const std::stop_token&) { collect_if_due(); }) {}

void OrphanCollector::collect_if_due() {
  if (is_requested_.exchange(false)) due_time_ = {};
  const std::vector<NodeState> nodes = leader_.nodes.list_nodes();
  if (SteadyClock::now() < due_time_ || !std::ranges::all_of(nodes, &NodeState::is_up)) return;
  std::atomic<bool> is_complete = true;
  run_concurrently(nodes.size(), [&](std::size_t index) {
    if (!remove_orphans(nodes[index])) is_complete = false;
  });
  if (is_complete) due_time_ = SteadyClock::now() + kCollectionInterval;
}

bool OrphanCollector::remove_orphans(const NodeState& node) {
  NodeDirectory& nodes = leader_.nodes;
  const OrphanListing candidates =
      nodes.call_node(node.endpoint, ListOrphansRequest(), kTransferTimeout);
  OrphanListing orphans{candidates.token};
  bool is_complete = true;
  for (const std::string& id : candidates.run_ids) {
    // In this order, since a successful submission is pending until its record exists.
    const bool is_pending = is_pending_(id);
    if (leader_.runs.find_record(id)) continue;
    const auto inventories = nodes.broadcast(ListObjectsRequest{id});
    if (is_pending || inventories.size() < nodes.count_nodes()) {
      is_complete = false;
    } else if (std::ranges::all_of(std::views::values(inventories), has_only_inputs)) {
      orphans.run_ids.insert(id);
    }
  }
  if (!orphans.run_ids.empty()) nodes.call_node(node.endpoint, RemoveOrphansRequest{orphans});
  return is_complete;
}

}  // namespace orbitwarp
