#pragma once

#include <span>
#include <vector>

#include "parallel/placement/group_graph.h"

namespace orbitwarp {

/// A graph to divide. Both lists of shares are positive and sum to 1.
struct PartitionProblem {
  GroupGraph graph;
  /// By group: its share of the load.
  std::vector<double> group_shares;
  /// By part: the share of the load that it should get.
  std::vector<double> part_shares;
  /// Counts each pair of parts that a link joins as a cost. Takes memory for all pairs.
  bool minimizes_peers = false;
};

struct GroupPartition {
  /// By group.
  std::vector<std::uint32_t> parts;
  /// The greatest load of a part over its share.
  double imbalance = 1;
  /// Approximates the wall time, relative to that of equal parts without links between them.
  double cost = 1;
};

/// Moves single groups to neighboring parts, and returns the cheapest partition that it finds.
/// `parts` is indexed by group. A group with kNoPart first joins a neighbor.
GroupPartition refine_partition(const PartitionProblem& problem, std::vector<std::uint32_t> parts);

}  // namespace orbitwarp
