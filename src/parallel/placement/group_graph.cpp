#include "parallel/placement/group_graph.h"

#include <algorithm>
#include <array>
#include <nanoflann.hpp>

namespace orbitwarp {
namespace {

// The total weights beside that of the traffic. journal/compact-regions.md has the measurements.
/// Divided equally among the links, so that idle ones count too.
constexpr double kLinkWeight = 0.1;
constexpr double kProximityWeight = 0.2;
constexpr std::size_t kNearbyRouterCount = 6;

using RouterPair = std::pair<NodeId, NodeId>;

/// The directions of routers from the Earth's center, with the members that nanoflann requires.
struct Directions {
  std::size_t kdtree_get_point_count() const { return points.size(); }
  float kdtree_get_pt(std::size_t index, std::size_t axis) const { return points[index][axis]; }
  static bool kdtree_get_bbox(auto& /*box*/) { return false; }

  std::vector<std::array<float, 3>> points;
};

/// Pairs each router that has a group with the nearest such routers, itself included.
std::vector<RouterPair> find_nearby_pairs(const RouterGraph& graph, const RouterGroups& groups) {
  std::vector<NodeId> routers;
  Directions directions;
  for (NodeId router = 0; router < groups.groups.size(); ++router) {
    if (groups.groups[router] == RouterGroups::kNoGroup) continue;
    const Vector3 position = graph.get_midpoint_position(router);
    const auto [x, y, z] = (1 / get_length(position)) * position;
    routers.push_back(router);
    directions.points.push_back(
        {static_cast<float>(x), static_cast<float>(y), static_cast<float>(z)});
  }
  if (routers.empty()) return {};
  const nanoflann::KDTreeSingleIndexAdaptor<nanoflann::L2_Simple_Adaptor<float, Directions>,
                                            Directions, 3>
      tree(3, directions);
  std::vector<RouterPair> pairs;
  std::array<std::uint32_t, kNearbyRouterCount + 1> indices{};
  std::array<float, indices.size()> squared_distances{};
  for (std::size_t index = 0; index < routers.size(); ++index) {
    const std::size_t count = tree.knnSearch(directions.points[index].data(), indices.size(),
                                             indices.data(), squared_distances.data());
    for (const std::uint32_t other : std::span(indices).first(count))
      pairs.emplace_back(routers[index], routers[other]);
  }
  return pairs;
}

GroupGraph merge_parallel_edges(const GroupGraph& graph) {
  const std::size_t group_count = graph.offsets.size() - 1;
  GroupGraph result{.offsets = {0}};
  result.values.reserve(graph.values.size());
  // By neighbor: the index that follows its latest edge in the result.
  std::vector<std::uint32_t> edge_ends(group_count);
  for (std::size_t group = 0; group < group_count; ++group) {
    for (const GroupEdge& edge : graph[group]) {
      std::uint32_t& edge_end = edge_ends[edge.neighbor];
      if (edge_end <= result.offsets.back()) {
        result.values.push_back({edge.neighbor});
        edge_end = result.values.size();
      }
      result.values[edge_end - 1].weight += edge.weight;
      result.values[edge_end - 1].link_count += edge.link_count;
    }
    result.offsets.push_back(result.values.size());
  }
  return result;
}

}  // namespace

GroupGraph build_group_graph(const RouterGraph& graph, const RouterGroups& groups,
                             bool joins_nearby_routers) {
  const std::vector<float>& link_packets = graph.get_load().link_packets;
  std::vector<RouterEdge> edges;
  double total_pps = 1;
  for (const RouterEdge& edge : graph.get_edges()) {
    if (std::max(groups.groups[edge.router_a], groups.groups[edge.router_b]) ==
        RouterGroups::kNoGroup)
      continue;
    edges.push_back(edge);
    total_pps += link_packets[edge.link];
  }
  const std::vector<RouterPair> nearby_pairs =
      joins_nearby_routers ? find_nearby_pairs(graph, groups) : std::vector<RouterPair>();

  return merge_parallel_edges(group_values<GroupEdge>(groups.loads.size(), [&](auto emit) {
    const auto add_edge = [&](NodeId router_a, NodeId router_b, double weight,
                              std::uint32_t link_count) {
      const std::uint32_t group_a = groups.groups[router_a];
      const std::uint32_t group_b = groups.groups[router_b];
      if (group_a == group_b) return;
      emit(group_a, GroupEdge{group_b, static_cast<float>(weight), link_count});
      emit(group_b, GroupEdge{group_a, static_cast<float>(weight), link_count});
    };
    for (const RouterEdge& edge : edges) {
      add_edge(edge.router_a, edge.router_b,
               kLinkWeight / edges.size() + link_packets[edge.link] / total_pps, 1);
    }
    for (const auto& [router_a, router_b] : nearby_pairs)
      add_edge(router_a, router_b, kProximityWeight / nearby_pairs.size(), 0);
  }));
}

}  // namespace orbitwarp
