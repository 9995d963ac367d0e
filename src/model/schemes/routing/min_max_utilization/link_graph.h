#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "orbitwarp/routing.h"

namespace orbitwarp::traffic_engineering {

/// Index into LinkGraph::links.
using LinkId = std::uint32_t;
/// From the ingress to the target.
using LinkPath = std::vector<LinkId>;

/// The directed links of one epoch.
struct LinkGraph {
  struct Link {
    NodeId from;
    NodeId to;
    /// The opposite direction.
    LinkId reverse;
  };

  explicit LinkGraph(const RoutingContext& context);

  NodeId get_router_count() const { return first_links.size() - 1; }
  /// The link must exist.
  LinkId find_link(NodeId from, NodeId to) const;
  std::vector<NodeId> list_routers(const LinkPath& path) const;

  /// Sorted by (from, to). Those of router r are [first_links[r], first_links[r + 1]).
  std::vector<Link> links;
  std::vector<LinkId> first_links;
  // By link.
  std::vector<double> delays_ns;
  /// The utilization that one byte in an epoch causes.
  std::vector<double> utilizations_per_byte;
  /// By router.
  std::vector<std::uint8_t> relay_flags;
};

/// The cheapest paths from one root to some routers, or from those to the root.
class PathTree {
 public:
  /// `link_costs` are positive. The search ends once it has reached all `leaves`.
  PathTree(const LinkGraph& graph, std::span<const double> link_costs, NodeId root,
           bool is_root_ingress, std::span<const NodeId> leaves);

  // `leaf` is one of `leaves`, and has a path.
  double get_cost(NodeId leaf) const { return costs_[leaf]; }
  LinkPath get_path(NodeId leaf) const;

  std::size_t get_visited_link_count() const { return visited_link_count_; }

 private:
  const LinkGraph& graph_;
  NodeId root_;
  bool is_root_ingress_;
  // By router.
  std::vector<double> costs_;
  /// The link from its neighbor toward the root.
  std::vector<LinkId> parent_links_;
  std::size_t visited_link_count_ = 0;
};

}  // namespace orbitwarp::traffic_engineering
