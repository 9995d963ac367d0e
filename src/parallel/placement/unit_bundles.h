// Packs the units of heavy routers into *bundles*, which the partitioner then treats like routers.
#pragma once

#include <span>
#include <vector>

#include "parallel/placement/unit_edges.h"

namespace orbitwarp {

/// The vertex of a router has all its units that are in no other bundle. Further vertices follow
/// those of the routers.
struct UnitBundles {
  /// By unit: its vertex, or kNoNode if it is not to be placed.
  std::vector<NodeId> vertices;
  /// By vertex after those of the routers: the router of its first unit.
  std::vector<NodeId> extra_routers;
  /// The bundles that short edges join to other vertices, but on no cycle.
  std::vector<NodeId> ordered_vertices;
  /// True if each unit has the vertex of its router.
  bool has_whole_routers = true;
};

/// The units of one epoch, or of one machine.
struct UnitSet {
  const UnitMap& map;
  std::span<const UnitEdge> edges;
  /// By unit: its predicted events per second, or kAbsentLoad.
  std::vector<double> loads;

  static constexpr double kAbsentLoad = -1;

  bool contains(UnitId unit) const { return loads[unit] != kAbsentLoad; }
};

/// For `worker_count` workers of one machine. Without `may_order`, no
/// short edge is cut.
UnitBundles bundle_for_workers(const UnitSet& units, std::size_t worker_count, bool may_order);

/// For machines, the largest of which should get `machine_load`. No short edge leaves a further
/// vertex.
UnitBundles bundle_for_machines(const UnitSet& units, double machine_load, bool may_order);

/// The graph whose routers are the vertices of `bundles`.
RouterGraph make_bundle_graph(const RouterGraph& graph, const UnitSet& units,
                              const UnitBundles& bundles);

}  // namespace orbitwarp
