#include "model/plan/links/neighbor_search.h"

#include <memory>
#include <nanoflann.hpp>
#include <numeric>

namespace orbitwarp {

namespace {

/// A squared distance with its satellite. The order of pairs breaks ties by id.
using Neighbor = std::pair<double, NodeId>;

/// A k-d tree of satellites. The names of the members for nanoflann are those that it requires.
class SatelliteTree {
 public:
  SatelliteTree(std::span<const Vector3> positions, std::span<const NodeId> satellites)
      : satellites_(satellites), points_(positions, satellites), tree_(3, points_, {kLeafSize}) {}

  /// Calls `visit_neighbor` for at least the satellites within `squared_radius` of `center`. The
  /// visitor may decrease `squared_radius`.
  template <typename Visitor>
  void visit_neighbors(const Vector3& center, const double& squared_radius,
                       const Visitor& visit_neighbor) const {
    struct ResultSet {
      std::span<const NodeId> satellites;
      const double& squared_radius;
      const Visitor& visit_neighbor;

      static bool full() { return true; }
      /// Enlarged, so that no tie depends on the rounding or the shape of the tree.
      double worstDist() const { return squared_radius * (1 + 1e-9) + 1e-9; }
      bool addPoint(double squared_distance, std::uint32_t index) {
        visit_neighbor(Neighbor(squared_distance, satellites[index]));
        return true;
      }
    } results{satellites_, squared_radius, visit_neighbor};
    const std::array query = {center.x, center.y, center.z};
    tree_.findNeighbors(results, query.data(), {});
  }

 private:
  static constexpr std::size_t kLeafSize = 16;

  struct Points {
    Points(std::span<const Vector3> positions, std::span<const NodeId> satellites) {
      coordinates.reserve(satellites.size());
      for (const NodeId satellite : satellites) {
        const auto [x, y, z] = positions[satellite];
        coordinates.push_back({x, y, z});
      }
    }
    std::size_t kdtree_get_point_count() const { return coordinates.size(); }
    double kdtree_get_pt(std::size_t index, std::size_t axis) const {
      return coordinates[index][axis];
    }
    static bool kdtree_get_bbox(auto& /*box*/) { return false; }

    std::vector<std::array<double, 3>> coordinates;
  };

  std::span<const NodeId> satellites_;
  Points points_;
  nanoflann::KDTreeSingleIndexAdaptor<nanoflann::L2_Simple_Adaptor<double, Points>, Points, 3>
      tree_;
};

/// One tree for each shell, of those of the sorted `satellites` that are in it.
class ShellTrees {
 public:
  ShellTrees(const EpochGeometry& geometry, std::span<const NodeId> satellites)
      : shells_(geometry.get_scenario().shells), trees_(shells_.size()) {
    constexpr std::size_t kInsertionCostNs = 150;
    geometry.get_threads().run_tasks(
        shells_.size(), satellites.size() * kInsertionCostNs, [&](std::size_t shell) {
          const std::span members(
              std::ranges::lower_bound(satellites, shells_[shell].first_satellite),
              std::ranges::lower_bound(satellites, shells_[shell].get_end_satellite()));
          trees_[shell] = std::make_unique<SatelliteTree>(geometry.get_start_positions(), members);
        });
  }

  const SatelliteTree& get_shell_tree(NodeId satellite) const {
    return *trees_[std::ranges::upper_bound(shells_, satellite, {}, &Shell::get_end_satellite) -
                   shells_.begin()];
  }

 private:
  std::span<const Shell> shells_;
  std::vector<std::unique_ptr<SatelliteTree>> trees_;
};

constexpr std::size_t kQueryCostNs = 1000;

/// Sets `nearest` to the `count` nearest neighbors of `satellite`, in ascending order.
void find_nearest(const SatelliteTree& tree, NodeId satellite, const Vector3& position,
                  std::size_t count, std::vector<Neighbor>& nearest) {
  nearest.clear();
  double squared_radius = std::numeric_limits<double>::infinity();
  tree.visit_neighbors(position, squared_radius, [&](const Neighbor& neighbor) {
    if (neighbor.second == satellite) return;
    nearest.push_back(neighbor);
    auto slot = nearest.end() - 1;
    for (; slot != nearest.begin() && neighbor < slot[-1]; --slot) *slot = slot[-1];
    *slot = neighbor;
    if (nearest.size() > count) nearest.pop_back();
    if (nearest.size() == count) squared_radius = nearest.back().first;
  });
}

}  // namespace

std::vector<std::vector<NodeId>> search_nearest_in_shell(const EpochGeometry& geometry,
                                                         std::size_t count) {
  const std::span<const Vector3> positions = geometry.get_start_positions();
  std::vector<std::vector<NodeId>> lists(positions.size());
  if (count == 0) return lists;
  std::vector<NodeId> satellites(positions.size());
  std::iota(satellites.begin(), satellites.end(), 0);
  const ShellTrees trees(geometry, satellites);
  geometry.get_threads().run_chunks(satellites.size(), kQueryCostNs, [&](NodeId begin, NodeId end) {
    std::vector<Neighbor> nearest;
    for (NodeId satellite = begin; satellite < end; ++satellite) {
      find_nearest(trees.get_shell_tree(satellite), satellite, positions[satellite], count,
                   nearest);
      lists[satellite].resize(nearest.size());
      std::ranges::transform(nearest, lists[satellite].begin(), &Neighbor::second);
    }
  });
  return lists;
}

std::vector<NodePair> search_cross_plane_pairs(const EpochGeometry& geometry,
                                               const LaserConditions& conditions,
                                               std::vector<NodeId> satellites,
                                               double max_distance_km) {
  using MeasuredPair = std::pair<double, NodePair>;
  std::erase_if(satellites, [&](NodeId satellite) {
    return !geometry.is_available(satellite) || !conditions.is_within_latitude_limit(satellite);
  });
  std::ranges::sort(satellites);
  const ShellTrees trees(geometry, satellites);
  const double squared_radius = max_distance_km * std::abs(max_distance_km);
  std::vector<std::vector<MeasuredPair>> chunk_pairs(ThreadBudget::count_chunks(satellites.size()));
  geometry.get_threads().run_chunks(
      satellites.size(), kQueryCostNs, [&](std::size_t begin, std::size_t end) {
        std::vector<MeasuredPair> pairs;
        for (const NodeId satellite : std::span(satellites).subspan(begin, end - begin)) {
          const auto add_pair = [&](const Neighbor& neighbor) {
            const auto [squared_distance, other] = neighbor;
            if (other > satellite && squared_distance < squared_radius &&
                conditions.is_cross_plane(satellite, other) &&
                !conditions.find_violation(satellite, other)) {
              pairs.push_back({squared_distance, {satellite, other}});
            }
          };
          trees.get_shell_tree(satellite).visit_neighbors(geometry.get_start_positions()[satellite],
                                                          squared_radius, add_pair);
        }
        chunk_pairs[begin / ThreadBudget::kChunkSize] = std::move(pairs);
      });
  std::vector<MeasuredPair> all_pairs;
  for (const auto& pairs : chunk_pairs)
    all_pairs.insert(all_pairs.end(), pairs.begin(), pairs.end());
  std::ranges::sort(all_pairs);
  std::vector<NodePair> result(all_pairs.size());
  std::ranges::transform(all_pairs, result.begin(), &MeasuredPair::second);
  return result;
}

}  // namespace orbitwarp
