#include "pair_search.h"

#include <algorithm>
#include <nanoflann.hpp>

namespace orbitwarp::mesh {
namespace {

constexpr std::size_t kPairsPerOrigin = 8;

/// A squared distance with its pair.
using MeasuredPair = std::pair<double, NodePair>;

/// The data set of a k-d tree. The names of the functions are those that nanoflann requires.
struct PhasePoints {
  std::size_t kdtree_get_point_count() const { return points.size(); }
  double kdtree_get_pt(std::size_t index, std::size_t axis) const { return points[index][axis]; }
  static bool kdtree_get_bbox(auto& /*box*/) { return false; }

  std::vector<PhasePoint> points;
};

/// The nanoflann result set of one origin.
struct NearestPairs {
  static bool full() { return true; }
  /// Enlarged, so that no tie depends on the shape of the tree.
  double worstDist() const { return squared_radius * (1 + 1e-9) + 1e-9; }

  bool addPoint(double squared_distance, std::uint32_t index) {
    const auto [node_a, node_b] = std::minmax(origin, search.partners[index]);
    const MeasuredPair pair(squared_distance, {node_a, node_b});
    if (node_a == node_b || squared_distance > squared_radius || !search.is_eligible(pair.second)) {
      return true;
    }
    pairs.insert(std::ranges::upper_bound(pairs, pair), pair);
    if (pairs.size() > kPairsPerOrigin) pairs.pop_back();
    if (pairs.size() == kPairsPerOrigin) squared_radius = pairs.back().first;
    return true;
  }

  const PairSearch& search;
  NodeId origin;
  double squared_radius;
  std::vector<MeasuredPair> pairs{};
};

}  // namespace

std::vector<NodePair> find_nearest_pairs(const RelativeMotion& motion, const PairSearch& search) {
  if (search.origins.empty()) return {};
  PhasePoints partners;
  for (const NodeId partner : search.partners) {
    partners.points.push_back(motion.get_phase_point(partner));
  }
  const int dimension_count = static_cast<int>(search.space);
  const nanoflann::KDTreeSingleIndexAdaptor<nanoflann::L2_Simple_Adaptor<double, PhasePoints>,
                                            PhasePoints>
      tree(dimension_count, partners);

  std::vector<MeasuredPair> measured_pairs;
  for (const NodeId origin : search.origins) {
    NearestPairs nearest{search, origin,
                         search.max_range_km * search.max_range_km * dimension_count / 3};
    tree.findNeighbors(nearest, motion.get_phase_point(origin).data(), {});
    for (const auto& [squared_distance, pair] : nearest.pairs) {
      measured_pairs.emplace_back(motion.compute_squared_phase_distance(pair), pair);
    }
  }
  std::ranges::sort(measured_pairs);
  std::vector<NodePair> pairs;
  for (const auto& [squared_distance, pair] : measured_pairs) {
    if (pairs.empty() || pairs.back() != pair) pairs.push_back(pair);
  }
  return pairs;
}

}  // namespace orbitwarp::mesh
