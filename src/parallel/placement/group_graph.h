#pragma once

#include <span>
#include <vector>

#include "base/grouped_values.h"
#include "parallel/placement/contraction.h"

namespace orbitwarp {

struct GroupEdge {
  std::uint32_t neighbor = 0;
  /// The cost of cutting the edge. All traffic between the routers of the graph weighs 1.
  float weight = 0;
  /// 0 if the groups are only near each other.
  std::uint32_t link_count = 0;
};

/// By group: its edges, at most one per neighbor. Each edge is listed at both ends.
using GroupGraph = GroupedValues<GroupEdge>;

/// Weights the links between `groups` by their predicted traffic. With `joins_nearby_routers`,
/// further edges join routers above about the same place, whatever their shells. A ground station
/// or a terminal then finds all its satellites in a few parts.
GroupGraph build_group_graph(const RouterGraph& graph, const RouterGroups& groups,
                             bool joins_nearby_routers);

}  // namespace orbitwarp
