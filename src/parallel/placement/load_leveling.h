#pragma once

#include <span>
#include <vector>

#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// Moves single vertices of `graph` out of the parts that exceed their share of `speeds`, to any
/// other part. The partitioner moves only groups, and only to neighboring parts, which leaves
/// uneven loads if a part has few vertices. The ends of short links stay, and no two
/// `exclusive_vertices` come to share a part.
void level_loads(const RouterGraph& graph, std::span<const double> speeds,
                 std::span<const NodeId> exclusive_vertices, std::span<std::uint32_t> parts);

}  // namespace orbitwarp
