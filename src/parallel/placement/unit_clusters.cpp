#include "parallel/placement/unit_clusters.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/connected_components.hpp>
#include <boost/graph/strong_components.hpp>
#include <map>

#include "parallel/placement/cut_order.h"

namespace orbitwarp {
namespace {

/// By vertex: the index of its connected component. `get_vertex` maps the ends of the edges.
std::vector<std::uint32_t> find_components(std::span<const CutEdge> edges, std::size_t vertex_count,
                                           auto get_vertex) {
  boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS> graph(vertex_count);
  for (const CutEdge& edge : edges)
    boost::add_edge(get_vertex(edge.sender), get_vertex(edge.receiver), graph);
  std::vector<std::uint32_t> components(vertex_count);
  boost::connected_components(graph, components.data());
  return components;
}

std::vector<CutEdge> list_short_edges(const UnitSet& units, TimeNs min_delay_ns,
                                      bool joins_endpoint_groups) {
  std::vector<CutEdge> edges;
  for (const UnitEdge& edge : units.edges) {
    if (edge.min_delay_ns >= min_delay_ns || !units.contains(edge.sender)) continue;
    for_each_receiver(units.map, edge, [&](UnitId receiver) {
      if (receiver != edge.sender && units.contains(receiver))
        edges.push_back({edge.sender, receiver, edge.min_delay_ns});
    });
    if (joins_endpoint_groups && edge.min_delay_ns == 0)
      edges.push_back({edge.receiver, edge.sender});
  }
  return edges;
}

/// The ends of `edges` are indices into `members`.
UnitCluster build_cluster(const UnitSet& units, std::span<const UnitId> members,
                          std::vector<CutEdge> edges) {
  boost::adjacency_list<> graph(members.size());
  for (const CutEdge& edge : edges) boost::add_edge(edge.sender, edge.receiver, graph);
  std::vector<std::uint32_t> item_indices(members.size());
  UnitCluster cluster;
  cluster.items.resize(boost::strong_components(graph, item_indices.data()));
  std::map<NodeId, double> router_loads;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const UnitId unit = members[index];
    cluster.items[item_indices[index]].add_item({{unit}, units.loads[unit]});
    router_loads[units.map.get_router(unit)] += units.loads[unit];
  }
  cluster.heaviest_router = std::ranges::max_element(router_loads, {}, [](const auto& entry) {
                              return entry.second;
                            })->first;

  for (CutEdge& edge : edges)
    edge = {item_indices[edge.sender], item_indices[edge.receiver], edge.delay_ns};
  std::erase_if(edges, [](const CutEdge& edge) { return edge.sender == edge.receiver; });
  for (const CutEdge& edge : edges) {
    cluster.items[edge.sender].receivers.push_back(edge.receiver);
    cluster.items[edge.sender].has_short_link |= edge.delay_ns > 0;
  }
  const auto components = find_components(edges, cluster.items.size(), std::identity());
  cluster.components.resize(std::ranges::max(components) + 1);
  const std::vector<std::uint32_t> levels = find_levels(edges, cluster.items.size()).value();
  for (std::uint32_t index = 0; index < levels.size(); ++index) {
    cluster.items[index].level = levels[index];
    cluster.components[components[index]].push_back(index);
  }
  return cluster;
}

}  // namespace

std::vector<UnitCluster> find_heavy_clusters(const UnitSet& units, TimeNs min_delay_ns,
                                             double min_load, bool joins_endpoint_groups) {
  const UnitMap& map = units.map;
  const std::vector<CutEdge> edges = list_short_edges(units, min_delay_ns, joins_endpoint_groups);
  const auto components =
      find_components(edges, map.router_count, [&](UnitId unit) { return map.get_router(unit); });
  const auto get_component = [&](UnitId unit) { return components[map.get_router(unit)]; };
  std::vector<double> loads(map.router_count);
  std::vector<bool> has_division(map.router_count);
  for (UnitId unit = 0; unit < units.loads.size(); ++unit) {
    if (!units.contains(unit)) continue;
    loads[get_component(unit)] += units.loads[unit];
    if (unit >= map.router_count) has_division[get_component(unit)] = true;
  }

  // By component: the units, and the edges between their indices.
  std::map<NodeId, std::pair<std::vector<UnitId>, std::vector<CutEdge>>> subgraphs;
  std::vector<std::uint32_t> indices(units.loads.size());
  for (UnitId unit = 0; unit < units.loads.size(); ++unit) {
    const std::uint32_t component = get_component(unit);
    if (!units.contains(unit) || loads[component] <= min_load || !has_division[component]) continue;
    std::vector<UnitId>& members = subgraphs[component].first;
    indices[unit] = members.size();
    members.push_back(unit);
  }
  for (const CutEdge& edge : edges) {
    if (const auto entry = subgraphs.find(get_component(edge.sender)); entry != subgraphs.end())
      entry->second.second.push_back({indices[edge.sender], indices[edge.receiver], edge.delay_ns});
  }
  std::vector<UnitCluster> clusters;
  clusters.reserve(subgraphs.size());
  for (auto& [component, subgraph] : subgraphs)
    clusters.push_back(build_cluster(units, subgraph.first, std::move(subgraph.second)));
  return clusters;
}

}  // namespace orbitwarp
