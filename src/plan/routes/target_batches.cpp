#include "plan/routes/target_batches.h"

#include <utility>

#include "plan/routes/route_table.h"

namespace orbitwarp {
namespace {

/// Breadth-first searches that share their memory.
class BreadthFirstSearch {
 public:
  explicit BreadthFirstSearch(const PortGraph& graph)
      : graph_(graph), last_search_(graph.get_router_count()), queue_(last_search_.size() + 1) {}

  /// Calls `visit_router` for routers in order of hops from `root`, while it returns true.
  template <typename Visitor>
  void visit_routers(NodeId root, const Visitor& visit_router) {
    const std::uint32_t search = ++search_count_;
    last_search_[root] = search;
    queue_[0] = root;
    for (std::size_t head = 0, size = 1; head < size && visit_router(queue_[head]); ++head) {
      if (head > 0 && queue_[head] >= graph_.relay_count) continue;
      for (const ForwardingPort& port : graph_.get_ports(queue_[head])) {
        queue_[size] = port.neighbor;
        size += std::exchange(last_search_[port.neighbor], search) != search;
      }
    }
  }

 private:
  const PortGraph& graph_;
  /// By router: the number of the last search that reached it.
  std::vector<std::uint32_t> last_search_;
  std::vector<NodeId> queue_;
  std::uint32_t search_count_ = 0;
};

}  // namespace

std::vector<NodeId> order_targets_in_batches(const PortGraph& graph,
                                             std::span<const NodeId> targets) {
  if (targets.size() <= RouteTable::kBatchColumns) return {targets.begin(), targets.end()};
  BreadthFirstSearch search(graph);

  // Growing batches from the far side of each component inward leaves few isolated targets.
  std::vector<NodeId> roots;
  std::vector<std::uint8_t> is_root(graph.get_router_count());
  for (const NodeId target : targets) {
    if (is_root[target] != 0) continue;
    search.visit_routers(target, [&](NodeId router) {
      roots.push_back(router);
      is_root[router] = 1;
      return true;
    });
  }

  std::vector<std::uint8_t> is_pending(graph.get_router_count());
  for (const NodeId target : targets) is_pending[target] = 1;
  std::vector<NodeId> ordered_targets;
  for (auto root = roots.rbegin(); root != roots.rend(); ++root) {
    if (is_pending[*root] == 0) continue;
    search.visit_routers(*root, [&](NodeId router) {
      if (std::exchange(is_pending[router], 0) != 0) ordered_targets.push_back(router);
      return ordered_targets.size() % RouteTable::kBatchColumns != 0;
    });
  }
  return ordered_targets;
}

}  // namespace orbitwarp
