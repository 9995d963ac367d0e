#include "tools/export/node_names.h"

#include <fmt/core.h>

#include <algorithm>

namespace orbitwarp {

std::string get_node_name(const Scenario& catalog, NodeId node) {
  if (node >= catalog.get_satellite_count()) return catalog.get_site(node).name;
  if (node < catalog.satellite_names.size() && !catalog.satellite_names[node].empty()) {
    return catalog.satellite_names[node];
  }
  const Shell& shell =
      *(std::ranges::upper_bound(catalog.shells, node, {}, &Shell::first_satellite) - 1);
  const NodeId index = node - shell.first_satellite;
  return fmt::format("{}-{}-{}", shell.name, index / shell.satellites_per_plane,
                     index % shell.satellites_per_plane);
}

std::string format_node(const Scenario& catalog, NodeId node) {
  return fmt::format("{} ({})", get_node_name(catalog, node), node);
}

}  // namespace orbitwarp
