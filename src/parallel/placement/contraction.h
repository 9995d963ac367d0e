#pragma once

#include <span>
#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// Links shorter than this are cut only if the work could not be spread over the cores otherwise.
inline constexpr TimeNs kShortLinkNs = 1020 * kMicrosecond;

/// Sets of routers that are joined by short links, and so stay in one part.
struct RouterGroups {
  static constexpr std::uint32_t kNoGroup = std::numeric_limits<std::uint32_t>::max();

  /// By router; kNoGroup for a router outside the subset.
  std::vector<std::uint32_t> groups;
  /// By group: predicted events per second.
  std::vector<double> loads;
};

/// What runs the parts.
struct PartResources {
  /// The number of parts that can run at a time.
  std::size_t parallelism = 1;
  /// The parts are machines. A short link between them costs more than any imbalance.
  bool are_machines = false;
};

/// Contracts the links among `routers`, shortest first, for as long as the groups stay small enough
/// to balance `part_count` parts.
RouterGroups contract_short_links(const RouterGraph& graph, std::span<const NodeId> routers,
                                  std::size_t part_count, PartResources resources);

}  // namespace orbitwarp
