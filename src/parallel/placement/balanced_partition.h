#pragma once

#include <span>
#include <vector>

#include "parallel/placement/contraction.h"

namespace orbitwarp {

struct GroupPartition {
  /// By group.
  std::vector<std::uint32_t> parts;
  /// The share of the traffic that crossed between parts when they were last computed from nothing.
  double initial_cut_share = 0;
};

/// Part `p` gets a load in proportion to `part_sizes[p]`, and little traffic crosses between parts.
/// A part may stay empty. Requires at least two parts. Unless `previous` is empty, it is refined,
/// and kept if that makes it about as good as a new partition.
GroupPartition partition_groups(const RouterGraph& graph, const RouterGroups& groups,
                                std::span<const double> part_sizes, GroupPartition previous);

/// The integer weights that partition_groups() gives to METIS. Both arguments are positive and sum
/// to 1, and there are at least two groups per part.
std::vector<std::int32_t> compute_vertex_weights(std::span<const double> group_shares,
                                                 std::span<const double> part_shares);

}  // namespace orbitwarp
