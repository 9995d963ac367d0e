#pragma once

#include "scenario/revision_limits.h"

namespace orbitwarp {

/// Address space for the links of one epoch, with their counters and the placement.
inline std::size_t get_link_capacity_bytes(const Scenario& scenario) {
  const std::size_t link_count = 2 * scenario.get_node_count() +
                                 scenario.gateways.sites.size() * scenario.gateways.antennas +
                                 scenario.terrestrial_links.size();
  return (1 << 28) + 1024 * link_count;
}

/// The same, and a route and a distance per pair of routers, for each route table.
inline std::size_t get_plan_capacity_bytes(const Scenario& scenario) {
  const std::size_t router_count = scenario.get_router_count();
  return (1 + bound_revision_count(scenario)) *
         (get_link_capacity_bytes(scenario) + 12 * router_count * router_count);
}

}  // namespace orbitwarp
