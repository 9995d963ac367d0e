#include "parallel/placement/unit_bundles.h"

#include <algorithm>

#include "parallel/placement/contraction.h"
#include "parallel/placement/crossing_load.h"
#include "parallel/placement/hot_routers.h"
#include "parallel/placement/unit_clusters.h"

namespace orbitwarp {
namespace {

// Loads relative to that of a part. journal/hot-nodes.md has the measurements.
/// A heavier cluster is spread over several workers.
constexpr double kMaxWorkerClusterLoad = 0.5;
/// Heavier units that short edges join are spread too, over at least two bundles.
constexpr double kMaxComponentLoad = 0.75;
constexpr double kMaxOrderedBundleLoad = 0.98;
/// Bundles may grow to this load so that every short link is cut.
constexpr double kMaxSeparatingLoad = 1.5;
constexpr double kUnlimitedLoad = std::numeric_limits<double>::infinity();
constexpr double kWorkerBundleLoad = 0.25;
constexpr double kMaxMachineClusterLoad = 0.8;
constexpr double kMachineBundleLoad = 0.5;
/// Workers can afford to exchange promises over a link of at least this delay.
constexpr TimeNs kMinWorkerLinkNs = 250 * kMicrosecond;

struct Bundle {
  void add_item(const UnitCluster::Item& item) {
    units.insert(units.end(), item.units.begin(), item.units.end());
    load += item.load;
  }

  std::vector<UnitId> units;
  double load = 0;
};

/// Adds `item` to the first bundle from `first_index` on that has room, and returns its index.
std::size_t pack_item(const UnitCluster::Item& item, double max_load, std::size_t first_index,
                      std::vector<Bundle>& bundles) {
  std::size_t index = first_index;
  while (index < bundles.size() && bundles[index].load + item.load > max_load) ++index;
  if (index == bundles.size()) bundles.emplace_back();
  bundles[index].add_item(item);
  return index;
}

/// Packs the `items` of `cluster` so that each short edge leads to the same or a later bundle.
/// With `cuts_short_links`, a link leads to a later one. Its hops then take the engine's fast path,
/// which a packet that arrives in the same calendar bucket leaves.
std::vector<Bundle> pack_in_order(const UnitCluster& cluster, std::vector<std::uint32_t> items,
                                  double max_load, bool cuts_short_links) {
  // The leaves fill the gaps that the others leave.
  std::ranges::sort(items, {}, [&](std::uint32_t index) {
    const UnitCluster::Item& item = cluster.items[index];
    return std::tuple(item.receivers.empty() ? UINT32_MAX : item.level, -item.load, index);
  });
  std::vector<Bundle> bundles;
  std::vector<std::size_t> first_indices(cluster.items.size());
  for (const std::uint32_t index : items) {
    const UnitCluster::Item& item = cluster.items[index];
    const std::size_t bundle = pack_item(item, max_load, first_indices[index], bundles);
    const std::size_t first_index = bundle + (cuts_short_links && item.has_short_link ? 1 : 0);
    for (const std::uint32_t receiver : item.receivers)
      first_indices[receiver] = std::max(first_indices[receiver], first_index);
  }
  return bundles;
}

/// Gives `bundle` the vertex of its first base, or else a new one.
NodeId add_vertex(const UnitMap& map, const Bundle& bundle, UnitBundles& result) {
  NodeId vertex = std::ranges::min(bundle.units);
  if (vertex >= map.router_count) {
    result.extra_routers.push_back(map.get_router(vertex));
    vertex = map.router_count + result.extra_routers.size() - 1;
  }
  for (const UnitId unit : bundle.units) result.vertices[unit] = vertex;
  result.has_whole_routers = false;
  return vertex;
}

UnitBundles bundle_whole_routers(const UnitSet& units) {
  UnitBundles result{std::vector<NodeId>(units.loads.size())};
  for (UnitId unit = 0; unit < units.loads.size(); ++unit)
    result.vertices[unit] = units.contains(unit) ? units.map.get_router(unit) : kNoNode;
  return result;
}

UnitBundles pack_clusters(const UnitSet& units, std::span<const UnitCluster> clusters,
                          double free_load, double max_load, bool cuts_short_links) {
  UnitBundles result = bundle_whole_routers(units);
  for (const UnitCluster& cluster : clusters) {
    std::vector<Bundle> free_bundles;
    for (const std::vector<std::uint32_t>& component : cluster.components) {
      UnitCluster::Item whole;
      for (const std::uint32_t index : component) whole.add_item(cluster.items[index]);
      if (whole.load <= max_load * kMaxComponentLoad || component.size() == 1) {
        pack_item(whole, free_load, 0, free_bundles);
        continue;
      }
      const double bundle_load = std::min(max_load, kMaxComponentLoad * whole.load);
      for (const Bundle& bundle : pack_in_order(cluster, component, bundle_load, cuts_short_links))
        result.ordered_vertices.push_back(add_vertex(units.map, bundle, result));
    }
    for (const Bundle& bundle : free_bundles) add_vertex(units.map, bundle, result);
  }
  return result;
}

}  // namespace

UnitBundles bundle_for_workers(const UnitSet& units, std::size_t worker_count, bool may_order) {
  double worker_load = 0;
  for (const double load : units.loads) worker_load += std::max(load, 0.0) / worker_count;
  if (worker_load == 0 || !needs_fine_balance(worker_load)) return bundle_whole_routers(units);
  const std::vector<UnitCluster> clusters =
      find_heavy_clusters(units, kMinWorkerLinkNs, kMaxWorkerClusterLoad * worker_load, false);
  const double free_load = kWorkerBundleLoad * worker_load;
  if (!may_order) return pack_clusters(units, clusters, free_load, kUnlimitedLoad, false);
  // Each ordered bundle needs a worker of its own.
  const auto pack_up_to = [&](double max_load, bool cuts_short_links) {
    for (double load = kMaxOrderedBundleLoad;; load *= 1.02) {
      UnitBundles result =
          pack_clusters(units, clusters, free_load, load * worker_load, cuts_short_links);
      if (result.ordered_vertices.size() <= worker_count || load >= max_load) return result;
    }
  };
  UnitBundles result = pack_up_to(kMaxSeparatingLoad, true);
  return result.ordered_vertices.size() <= worker_count ? result
                                                        : pack_up_to(kUnlimitedLoad, false);
}

UnitBundles bundle_for_machines(const UnitSet& units, double machine_load, bool may_order) {
  UnitBundles result = bundle_whole_routers(units);
  const double bundle_load = kMachineBundleLoad * machine_load;
  for (const UnitCluster& cluster :
       find_heavy_clusters(units, kShortLinkNs, kMaxMachineClusterLoad * machine_load, true)) {
    // Only the ports and downlinks of the heaviest router leave, and only if no short edge leaves
    // them.
    Bundle home;
    std::vector<const UnitCluster::Item*> leaves;
    for (const UnitCluster::Item& item : cluster.items) {
      const bool may_leave = item.receivers.empty() && (may_order || item.level == 0) &&
                             std::ranges::all_of(item.units, [&](UnitId unit) {
                               return unit >= units.map.router_count &&
                                      units.map.get_router(unit) == cluster.heaviest_router;
                             });
      may_leave ? leaves.push_back(&item) : home.add_item(item);
    }
    std::ranges::stable_sort(leaves, {}, &UnitCluster::Item::load);
    std::vector<Bundle> bundles;
    auto first_moved = leaves.begin();
    for (; first_moved != leaves.end() &&
           ((*first_moved)->load == 0 || home.load + (*first_moved)->load <= bundle_load);
         ++first_moved) {
      home.add_item(**first_moved);
    }
    for (auto leaf = leaves.end(); leaf != first_moved;)
      pack_item(**--leaf, bundle_load, 0, bundles);
    if (bundles.empty()) continue;
    // The home needs no vertex: the partitioner keeps the ends of a short link on one machine.
    for (const Bundle& bundle : bundles) {
      const NodeId vertex = add_vertex(units.map, bundle, result);
      if (cluster.components.size() < cluster.items.size())
        result.ordered_vertices.push_back(vertex);
    }
  }
  return result;
}

RouterGraph make_bundle_graph(const RouterGraph& graph, const UnitSet& units,
                              const UnitBundles& bundles) {
  const EpochPlan& plan = graph.get_plan();
  // The partitioner needs positive loads.
  std::vector<double> loads(units.map.router_count + bundles.extra_routers.size(), 1);
  for (UnitId unit = 0; unit < units.loads.size(); ++unit) {
    if (units.contains(unit)) loads[bundles.vertices[unit]] += units.loads[unit];
  }
  std::vector<bool> is_ordered(loads.size());
  for (const NodeId vertex : bundles.ordered_vertices) is_ordered[vertex] = true;
  std::vector<RouterEdge> edges;
  for (RouterEdge edge : graph.get_edges()) {
    const Link& link = plan.links[edge.link];
    edge.router_a =
        bundles.vertices[units.map.find_transmitter_unit(plan, link.node_a, link.node_b)];
    edge.router_b =
        bundles.vertices[units.map.find_transmitter_unit(plan, link.node_b, link.node_a)];
    if (edge.router_a == edge.router_b) continue;
    if (const auto [vertex, other] = std::minmax(edge.router_a, edge.router_b); other == kNoNode) {
      loads[vertex] += kMachineCrossingCost * graph.get_load().link_packets[edge.link];
      continue;
    }
    // The partitioner must not join ordered bundles again.
    if (is_ordered[edge.router_a] && is_ordered[edge.router_b]) continue;
    edges.push_back(edge);
  }
  return graph.make_derived_graph(bundles.extra_routers, std::move(loads), std::move(edges));
}

}  // namespace orbitwarp
