#pragma once

#include <span>
#include <vector>

#include "placement/contraction.h"

namespace orbitwarp {

/// Returns the part of each group. Part `p` gets a load in proportion to `part_sizes[p]`, and
/// little traffic crosses between parts. A part may stay empty. Requires at least two parts.
std::vector<std::uint32_t> partition_groups(const RouterGraph& graph, const RouterGroups& groups,
                                            std::span<const double> part_sizes);

/// The integer weights that partition_groups() gives to METIS. Both arguments are positive and sum
/// to 1, and there are at least two groups per part.
std::vector<std::int32_t> compute_vertex_weights(std::span<const double> group_shares,
                                                 std::span<const double> part_shares);

}  // namespace orbitwarp
