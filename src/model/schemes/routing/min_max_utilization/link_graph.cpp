#include "link_graph.h"

#include <algorithm>
#include <limits>
#include <queue>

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
  std::size_t remaining_count = leaves.size();
  // The router breaks ties, so the order does not depend on the library's heap.
  using Entry = std::pair<double, NodeId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> frontier;
  frontier.emplace(costs_[root] = 0, root);
  while (!frontier.empty() && remaining_count > 0) {
    const auto [cost, router] = frontier.top();
    frontier.pop();
    if (cost > costs_[router]) continue;
    remaining_count -= leaf_flags[router];
    if (router != root && graph.relay_flags[router] == 0) continue;
    for (LinkId id = graph.first_links[router]; id < graph.first_links[router + 1]; ++id) {
      const LinkGraph::Link& link = graph.links[id];
      const double neighbor_cost = cost + link_costs[is_root_ingress ? id : link.reverse];
      ++visited_link_count_;
      if (neighbor_cost >= costs_[link.to]) continue;
      parent_links_[link.to] = id;
      frontier.emplace(costs_[link.to] = neighbor_cost, link.to);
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
