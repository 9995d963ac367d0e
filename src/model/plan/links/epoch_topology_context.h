#pragma once

#include <array>
#include <vector>

#include "model/plan/links/epoch_link_context.h"
#include "model/plan/links/laser_conditions.h"
#include "orbitwarp/topology.h"

namespace orbitwarp {

/// The TopologyContext of one epoch. It holds only valid links.
class EpochTopologyContext final : public EpochLinkContext<TopologyContext> {
 public:
  EpochTopologyContext(const EpochGeometry& geometry, const LaserConditions& conditions,
                       std::span<const NodePair> previous_links, MeasuredLinks measured_links);

  double get_max_range_km() const override { return get_scenario().lasers.max_range_km; }
  bool is_feasible(NodeId satellite_a, NodeId satellite_b) const override;
  bool try_add_link(NodeId satellite_a, NodeId satellite_b) override;
  void add_link(NodeId satellite_a, NodeId satellite_b) override;
  std::span<const NodeId> get_neighbors(NodeId satellite) const override;
  std::span<const NodePair> get_previous_links() const override { return previous_links_; }
  std::vector<std::vector<NodeId>> find_nearest_in_shell(std::size_t count) const override;
  std::vector<NodePair> find_cross_plane_pairs(std::span<const NodeId> satellites,
                                               double max_distance_km) const override;

  /// The added links, in ascending order.
  std::vector<NodePair> list_links() const;

 private:
  struct Lasers {
    /// The first `count` are in use, in ascending order.
    std::array<NodeId, kMaxLasersPerSatellite> neighbors{kNoNode, kNoNode, kNoNode, kNoNode};
    std::uint32_t count = 0;

    void add_neighbor(NodeId neighbor);
  };

  std::optional<std::string_view> find_violation(NodeId satellite_a, NodeId satellite_b) const;

  const LaserConditions& conditions_;
  std::span<const NodePair> previous_links_;
  /// By satellite.
  std::vector<Lasers> lasers_;
};

}  // namespace orbitwarp
