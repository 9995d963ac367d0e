#pragma once

#include "model/plan/routes/path_table.h"
#include "model/scenario/revision_limits.h"

namespace orbitwarp {

inline std::size_t bound_link_count(const Scenario& scenario) {
  return 2 * scenario.get_node_count() +
         scenario.gateways.sites.size() * scenario.gateways.antennas +
         scenario.terrestrial_links.size();
}

/// Address space for the links of one epoch, with their counters, its demand and the placement.
inline std::size_t get_link_capacity_bytes(const Scenario& scenario) {
  return (1 << 27) + 1024 * bound_link_count(scenario) +
         2 * sizeof(std::uint64_t) * scenario.flows.size();
}

/// The same, and a route and a distance per pair of routers, for each route table. Revisions beyond
/// the limit add one table, and the changes of the two ports of each link. The scheme may add
/// weighted paths and planned data.
inline std::size_t get_plan_capacity_bytes(const Scenario& scenario) {
  const std::size_t router_count = scenario.get_router_count();
  const std::size_t revision_count = bound_revision_count(scenario);
  const std::size_t table_count =
      1 + std::min(revision_count, get_revision_table_limit(scenario) + 1);
  const std::size_t scheme_bytes =
      kMaxTotalPathRouters * (sizeof(PathTable::Step) + sizeof(PathTable::Path) / 2) +
      2 * scenario.flows.size() * sizeof(PathTable::Choice) + kMaxPlannedDataBytes;
  return scheme_bytes +
         table_count * (get_link_capacity_bytes(scenario) + 12 * router_count * router_count) +
         revision_count * 2 * sizeof(std::uint16_t) * bound_link_count(scenario);
}

}  // namespace orbitwarp
