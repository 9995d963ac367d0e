#pragma once

#include <functional>
#include <span>
#include <vector>

#include "relative_motion.h"

namespace orbitwarp::mesh {

/// The value is the number of leading coordinates of a PhasePoint that count.
enum class SearchSpace : int { kPosition = 3, kPhase = 6 };

struct PairSearch {
  SearchSpace space;
  double max_range_km;
  /// Each pair has one end in `origins` and the other in `partners`.
  std::span<const NodeId> origins;
  std::span<const NodeId> partners;
  std::function<bool(NodePair)> is_eligible;
};

/// The pairs of each origin with its few nearest eligible partners. They are distinct, and in
/// ascending order of phase distance, ties to lower ids.
std::vector<NodePair> find_nearest_pairs(const RelativeMotion& motion, const PairSearch& search);

}  // namespace orbitwarp::mesh
