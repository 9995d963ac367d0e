#pragma once

#include <optional>
#include <span>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// A dependency between two different vertices, such as units, workers or machines.
struct CutEdge {
  std::uint32_t sender = 0;
  std::uint32_t receiver = 0;
  TimeNs delay_ns = 0;
};

/// By vertex: the number of edges on the longest path to it. Empty if `edges` have a cycle.
std::optional<std::vector<std::uint32_t>> find_levels(std::span<const CutEdge> edges,
                                                      std::size_t vertex_count);

/// How far partitions can advance at a time. A short edge that is on no cycle of short edges only
/// makes its receiver follow its sender.
struct CutOrder {
  /// Every cycle has an edge of at least this delay.
  TimeNs lookahead_ns = kInfiniteTime;
  /// The most consecutive edges with a shorter delay, the *ordered* ones.
  std::uint32_t depth = 0;
};

/// Only edges below kShortLinkNs can be ordered.
CutOrder order_cut(std::vector<CutEdge> edges, std::size_t partition_count);

}  // namespace orbitwarp
