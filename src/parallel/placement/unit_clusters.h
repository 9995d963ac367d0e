#pragma once

#include <vector>

#include "parallel/placement/unit_bundles.h"

namespace orbitwarp {

/// The units of routers that short edges join.
struct UnitCluster {
  /// Units that stay together, because their short edges form cycles.
  struct Item {
    /// Takes only the units and the load.
    void add_item(const Item& other) {
      units.insert(units.end(), other.units.begin(), other.units.end());
      load += other.load;
    }

    std::vector<UnitId> units;
    double load = 0;
    /// The indices of the items to which its short edges lead.
    std::vector<std::uint32_t> receivers;
    /// One of those edges is a link, and does not lead from an endpoint group to its parent.
    bool has_short_link = false;
    /// The number of items on the longest path of short edges to this one.
    std::uint32_t level = 0;
  };

  std::vector<Item> items;
  /// The indices of the items, grouped so that no short edge joins two groups.
  std::vector<std::vector<std::uint32_t>> components;
  NodeId heaviest_router = 0;
};

/// The clusters that exceed `min_load` and have a divided router. An edge is short below
/// `min_delay_ns`. With `joins_endpoint_groups`, each of those is in the item of its parent.
std::vector<UnitCluster> find_heavy_clusters(const UnitSet& units, TimeNs min_delay_ns,
                                             double min_load, bool joins_endpoint_groups);

}  // namespace orbitwarp
