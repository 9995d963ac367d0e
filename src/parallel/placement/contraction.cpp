#include "parallel/placement/contraction.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// Cutting a shorter link costs more rounds than any balance could repay.
constexpr TimeNs kUncuttableLinkNs = 100 * kMicrosecond;
/// More lookahead than this gains less than the coarser groups cost.
constexpr TimeNs kSufficientLookaheadNs = 2500 * kMicrosecond;
/// The greatest load of a group that is not forced by short links, relative to that of a part.
constexpr double kMaxGroupShare = 0.3;
/// The same for machines, between which lookahead is worth more, and for a group whose router is
/// nearly that heavy by itself.
constexpr double kMaxLargeGroupShare = 0.8;
/// Parts that share cores need lookahead more than balance, so one group may exceed a part's share.
constexpr double kMaxSharedCoreImbalance = 1.15;
/// Allows the busiest ground station to join its nearest satellites.
constexpr double kBusiestRouterGrowth = 1.5;

/// Union-find over routers, with the load of each set.
class DisjointSets {
 public:
  DisjointSets(std::vector<double> loads, std::span<const NodeId> members)
      : parents_(loads.size(), kNoNode), loads_(std::move(loads)) {
    for (const NodeId member : members) parents_[member] = member;
  }

  bool contains(NodeId router) const { return parents_[router] != kNoNode; }
  double get_load(NodeId root) const { return loads_[root]; }

  NodeId find_root(NodeId router) {
    while (parents_[router] != router) router = parents_[router] = parents_[parents_[router]];
    return router;
  }

  /// Returns false, and merges nothing, if the merged set would exceed `max_load`.
  bool try_merge(NodeId router_a, NodeId router_b, double max_load) {
    const NodeId root_a = find_root(router_a);
    const NodeId root_b = find_root(router_b);
    if (root_a == root_b) return true;
    if (loads_[root_a] + loads_[root_b] > max_load) return false;
    parents_[root_b] = root_a;
    loads_[root_a] += loads_[root_b];
    return true;
  }

 private:
  std::vector<NodeId> parents_;
  std::vector<double> loads_;
};

}  // namespace

RouterGroups contract_short_links(const RouterGraph& graph, std::span<const NodeId> routers,
                                  std::size_t part_count, PartResources resources) {
  DisjointSets sets(graph.get_load().router_events, routers);
  double total_load = 0;
  double busiest_load = 0;
  for (const NodeId router : routers) {
    total_load += sets.get_load(router);
    busiest_load = std::max(busiest_load, sets.get_load(router));
  }
  const double core_load =
      total_load / static_cast<double>(std::min(part_count, resources.parallelism));
  const double part_load = total_load / static_cast<double>(part_count);
  double balanced_load = std::clamp(kBusiestRouterGrowth * busiest_load, kMaxGroupShare * part_load,
                                    kMaxLargeGroupShare * part_load);
  if (resources.are_machines) {
    balanced_load =
        std::max(kMaxLargeGroupShare * part_load, kMaxSharedCoreImbalance * busiest_load);
  } else if (part_count > resources.parallelism) {
    balanced_load = kMaxSharedCoreImbalance * std::max(part_load, busiest_load);
  }

  std::vector<RouterEdge> edges;
  std::ranges::copy_if(graph.get_edges(), std::back_inserter(edges), [&](const RouterEdge& edge) {
    return edge.min_delay_ns < kSufficientLookaheadNs && sets.contains(edge.router_a) &&
           sets.contains(edge.router_b);
  });
  std::ranges::sort(edges, {}, &RouterEdge::min_delay_ns);
  for (const RouterEdge& edge : edges) {
    const double max_load = edge.min_delay_ns < kUncuttableLinkNs
                                ? std::numeric_limits<double>::infinity()
                            : edge.min_delay_ns < kShortLinkNs ? std::max(core_load, balanced_load)
                                                               : balanced_load;
    const bool is_merged = sets.try_merge(edge.router_a, edge.router_b, max_load);
    // The first link that may be cut sets the lookahead, so contracting longer ones gains nothing.
    if (!is_merged && edge.min_delay_ns >= kShortLinkNs) break;
  }

  RouterGroups result{std::vector(graph.get_router_count(), RouterGroups::kNoGroup)};
  for (const NodeId router : routers) {
    const NodeId root = sets.find_root(router);
    if (result.groups[root] == RouterGroups::kNoGroup) {
      result.groups[root] = result.loads.size();
      result.loads.push_back(sets.get_load(root));
    }
    result.groups[router] = result.groups[root];
  }
  return result;
}

}  // namespace orbitwarp
