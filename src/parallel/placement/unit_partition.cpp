#include "parallel/placement/unit_partition.h"

#include <numeric>

#include "parallel/placement/crossing_load.h"
#include "parallel/placement/cut_order.h"
#include "parallel/placement/hot_routers.h"
#include "parallel/placement/load_leveling.h"

namespace orbitwarp {
namespace {

/// Returns the part of each vertex.
std::vector<std::uint32_t> partition_bundles(const RouterGraph& bundle_graph,
                                             const UnitBundles& bundles, Partitioner& partitioner) {
  std::vector<bool> is_used(bundle_graph.get_router_count());
  for (const NodeId vertex : bundles.vertices) {
    if (vertex != kNoNode) is_used[vertex] = true;
  }
  std::vector<NodeId> vertices = bundle_graph.list_routers();
  std::erase_if(vertices, [&](NodeId vertex) { return !is_used[vertex]; });
  // The ports of a router, and so the content of its bundles, change with each epoch.
  if (!bundles.has_whole_routers) partitioner.expire_partition();
  return partitioner.update(bundle_graph, vertices);
}

std::vector<std::uint32_t> get_unit_parts(const UnitBundles& bundles,
                                          std::span<const std::uint32_t> vertex_parts) {
  std::vector<std::uint32_t> parts(bundles.vertices.size());
  std::ranges::transform(bundles.vertices, parts.begin(), [&](NodeId vertex) {
    return vertex == kNoNode ? kNoPart : vertex_parts[vertex];
  });
  return parts;
}

/// Gives each of `vertices` a part of its own. The lighter of two moves to the emptiest free part.
void separate_vertices(std::vector<NodeId> vertices, std::span<const double> loads,
                       std::size_t part_count, std::span<std::uint32_t> parts) {
  std::vector<double> part_loads(part_count);
  for (NodeId vertex = 0; vertex < parts.size(); ++vertex) {
    if (parts[vertex] != kNoPart) part_loads[parts[vertex]] += loads[vertex];
  }
  constexpr double kTaken = std::numeric_limits<double>::infinity();
  std::ranges::sort(vertices, std::greater(), [&](NodeId vertex) { return loads[vertex]; });
  std::vector<NodeId> moving_vertices;
  for (const NodeId vertex : vertices) {
    if (std::exchange(part_loads[parts[vertex]], kTaken) == kTaken)
      moving_vertices.push_back(vertex);
  }
  for (const NodeId vertex : moving_vertices) {
    parts[vertex] = std::ranges::min_element(part_loads) - part_loads.begin();
    part_loads[parts[vertex]] = kTaken;
  }
}

}  // namespace

std::vector<std::uint32_t> partition_among_workers(const RouterGraph& graph, const UnitSet& units,
                                                   Partitioner& partitioner) {
  const std::size_t worker_count = partitioner.get_speeds().size();
  const UnitBundles bundles = bundle_for_workers(units, worker_count, graph.allows_zero_delay());
  UnitSet weighted_units = units;
  add_short_link_loads(graph, units.map, weighted_units.loads, [&](UnitId unit_a, UnitId unit_b) {
    return units.contains(unit_a) && units.contains(unit_b) &&
           (bundles.vertices[unit_a] == bundles.vertices[unit_b] ||
            std::ranges::count(bundles.ordered_vertices, bundles.vertices[unit_a]) == 0);
  });
  const RouterGraph bundle_graph = make_bundle_graph(graph, weighted_units, bundles);
  std::vector<std::uint32_t> parts = partition_bundles(bundle_graph, bundles, partitioner);
  separate_vertices(bundles.ordered_vertices, bundle_graph.get_load().router_events, worker_count,
                    parts);
  level_loads(bundle_graph,
              compute_capacities(bundle_graph, parts, partitioner.get_speeds(), false),
              bundles.ordered_vertices, parts);
  return get_unit_parts(bundles, parts);
}

std::vector<std::uint32_t> partition_among_machines(const RouterGraph& graph, const UnitSet& units,
                                                    Partitioner& partitioner) {
  const std::span<const double> speeds = partitioner.get_speeds();
  const double machine_load = std::reduce(units.loads.begin(), units.loads.end()) *
                              std::ranges::max(speeds) / std::reduce(speeds.begin(), speeds.end());
  const UnitBundles bundles = bundle_for_machines(units, machine_load, graph.allows_zero_delay());
  const RouterGraph bundle_graph = make_bundle_graph(graph, units, bundles);
  std::vector<std::uint32_t> parts = partition_bundles(bundle_graph, bundles, partitioner);
  // Leveling costs peers and lookahead, which a router on several machines has lowered already.
  if (!bundles.has_whole_routers)
    level_loads(bundle_graph, compute_capacities(bundle_graph, parts, speeds, true), {}, parts);
  // A bundle returns to the machine of its router if it would close a cycle.
  std::vector<CutEdge> edges;
  for (const NodeId vertex : bundles.ordered_vertices) {
    const std::uint32_t home = parts[bundles.extra_routers[vertex - units.map.router_count]];
    if (parts[vertex] == home) continue;
    edges.push_back({home, parts[vertex]});
    if (find_levels(edges, speeds.size())) continue;
    edges.pop_back();
    parts[vertex] = home;
  }
  return get_unit_parts(bundles, parts);
}

TimeNs find_cycle_lookahead_ns(const UnitSet& units, std::span<const std::uint32_t> parts,
                               std::size_t part_count) {
  std::vector delays_ns(part_count * part_count, kInfiniteTime);
  for (const UnitEdge& edge : units.edges) {
    for_each_receiver(units.map, edge, [&](UnitId receiver) {
      TimeNs& delay_ns = delays_ns[parts[edge.sender] * part_count + parts[receiver]];
      delay_ns = std::min(delay_ns, edge.min_delay_ns);
    });
  }
  std::vector<CutEdge> edges;
  for (std::uint32_t sender = 0; sender < part_count; ++sender) {
    for (std::uint32_t receiver = 0; receiver < part_count; ++receiver) {
      const TimeNs delay_ns = delays_ns[sender * part_count + receiver];
      if (sender != receiver && delay_ns < kInfiniteTime)
        edges.push_back({sender, receiver, delay_ns});
    }
  }
  return order_cut(std::move(edges), part_count).lookahead_ns;
}

}  // namespace orbitwarp
