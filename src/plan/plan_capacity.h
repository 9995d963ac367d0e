#pragma once

#include "scenario/scenario.h"

namespace orbitwarp {

/// Address space for the arena of one epoch: a route and a distance per pair of routers, and all
/// links.
inline std::size_t get_plan_capacity_bytes(const Scenario& scenario) {
  const std::size_t router_count = scenario.get_router_count();
  const std::size_t link_count = 2 * scenario.get_node_count() +
                                 scenario.gateways.sites.size() * scenario.gateways.antennas +
                                 scenario.terrestrial_links.size();
  return (1 << 28) + 12 * router_count * router_count + 1024 * link_count;
}

}  // namespace orbitwarp
