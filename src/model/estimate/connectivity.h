#pragma once

#include <vector>

#include "model/plan/links/link_plan.h"

namespace orbitwarp {

/// Which nodes the links of one epoch connect.
struct Connectivity {
  std::size_t laser_link_count = 0;
  /// The satellite count of each connected component, in descending order: by laser links alone,
  /// and by all paths through nodes that relay.
  std::vector<NodeId> laser_component_sizes;
  std::vector<NodeId> component_sizes;
  /// Gateways and terminals without a satellite, and servers without a link.
  std::vector<NodeId> uncovered_sites;
  /// No path joins their ends, whatever the routing scheme.
  std::vector<FlowId> flows_without_route;
};

Connectivity measure_connectivity(const Scenario& scenario, std::span<const Link> links);

}  // namespace orbitwarp
