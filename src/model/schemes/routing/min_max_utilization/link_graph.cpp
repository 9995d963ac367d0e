#include "link_graph.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <queue>
#include <utility>

namespace orbitwarp::traffic_engineering {

LinkGraph::LinkGraph(const RoutingContext& context) : first_links{0} {
  const double epoch_s = static_cast<double>(context.get_epoch_ns()) / kSecond;
  for (NodeId router = 0; router < context.get_router_count(); ++router) {
    for (const DirectedLink& link : context.get_links(router)) {
      links.push_back({link.from, link.to, 0});
      delays_ns.push_back(static_cast<double>(link.delay_ns));
      utilizations_per_byte.push_back(8 / (static_cast<double>(link.rate_bps) * epoch_s));
    }
    first_links.push_back(links.size());
    relay_flags.push_back(context.can_relay(router) ? 1 : 0);
  }
  for (Link& link : links) link.reverse = find_link(link.to, link.from);
}

LinkId LinkGraph::find_link(NodeId from, NodeId to) const {
  return std::ranges::lower_bound(links.begin() + first_links[from],
                                  links.begin() + first_links[from + 1], to, {}, &Link::to) -
         links.begin();
}

std::vector<NodeId> LinkGraph::list_routers(const LinkPath& path) const {
  std::vector<NodeId> routers = {links[path.front()].from};
  for (const LinkId link : path) routers.push_back(links[link].to);
  return routers;
}

PathTree::PathTree(const LinkGraph& graph, std::span<const double> link_costs, NodeId root,
                   bool is_root_ingress, std::span<const NodeId> leaves)
    : graph_(graph),
      root_(root),
      is_root_ingress_(is_root_ingress),
      costs_(graph.get_router_count(), std::numeric_limits<double>::infinity()),
      parent_links_(graph.get_router_count()) {
  std::vector<std::uint8_t> leaf_flags(graph.get_router_count());
  for (const NodeId leaf : leaves) leaf_flags[leaf] = 1;
  std::vector<std::uint8_t> settled_flags(graph.get_router_count());
  std::size_t remaining_count = leaves.size();
  // An entry has the router in place of the low bits of its cost. Integers compare faster than
  // pairs, and no two differing entries tie, so the order does not depend on the library's heap.
  constexpr std::uint64_t kRouterMask = (1 << 24) - 1;
  const auto make_entry = [&](NodeId router) {
    return (std::bit_cast<std::uint64_t>(costs_[router]) & ~kRouterMask) | router;
  };
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> frontier;
  costs_[root] = 0;
  frontier.push(make_entry(root));
  while (!frontier.empty() && remaining_count > 0) {
    const NodeId router = frontier.top() & kRouterMask;
    frontier.pop();
    // Nearly equal costs leave the heap in any order. Correcting those could take exponential time.
    if (std::exchange(settled_flags[router], 1) != 0) continue;
    const double cost = costs_[router];
    remaining_count -= leaf_flags[router];
    if (router != root && graph.relay_flags[router] == 0) continue;
    for (LinkId id = graph.first_links[router]; id < graph.first_links[router + 1]; ++id) {
      const LinkGraph::Link& link = graph.links[id];
      const double neighbor_cost = cost + link_costs[is_root_ingress ? id : link.reverse];
      ++visited_link_count_;
      if (neighbor_cost >= costs_[link.to] || settled_flags[link.to] != 0) continue;
      parent_links_[link.to] = id;
      costs_[link.to] = neighbor_cost;
      frontier.push(make_entry(link.to));
    }
  }
}

LinkPath PathTree::get_path(NodeId leaf) const {
  LinkPath path;
  for (NodeId router = leaf; router != root_; router = graph_.links[parent_links_[router]].from) {
    const LinkId link = parent_links_[router];
    path.push_back(is_root_ingress_ ? link : graph_.links[link].reverse);
  }
  if (is_root_ingress_) std::ranges::reverse(path);
  return path;
}

}  // namespace orbitwarp::traffic_engineering
