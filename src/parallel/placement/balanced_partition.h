#pragma once

#include <functional>
#include <span>
#include <vector>

#include "parallel/placement/partition_refinement.h"

namespace orbitwarp {

/// Divides the groups of consecutive epochs.
class GroupPartitioner {
 public:
  /// Takes the part of each group, and returns the sizes that those parts should have instead.
  using ResizeParts = std::function<std::vector<double>(std::span<const std::uint32_t> parts)>;

  /// Returns the part of each group. Part `p` gets a load in proportion to `part_sizes[p]`, and
  /// little traffic crosses between parts. With `is_compact`, each part is a region with few peers.
  /// A part may stay empty. Requires at least two parts. `previous_parts` is empty, or an argument
  /// of refine_partition, whose result is kept while it is about as good as a new partition.
  std::vector<std::uint32_t> partition_groups(const RouterGraph& graph, const RouterGroups& groups,
                                              std::span<const double> part_sizes,
                                              std::vector<std::uint32_t> previous_parts,
                                              bool is_compact,
                                              const ResizeParts& resize_parts = {});

 private:
  /// The least GroupPartition::cost since METIS last ran.
  double least_cost_ = 0;
};

/// The integer weights that partition_groups() gives to METIS. Both arguments are positive and sum
/// to 1, and there are at least two groups per part.
std::vector<std::int32_t> compute_vertex_weights(std::span<const double> group_shares,
                                                 std::span<const double> part_shares);

}  // namespace orbitwarp
