#include "model/plan/links/epoch_topology_context.h"

#include "model/plan/links/neighbor_search.h"

namespace orbitwarp {

namespace {

[[noreturn]] void throw_invalid_link(NodeId node_a, NodeId node_b, std::string_view reason) {
  throw Error("cannot add a laser link between nodes {} and {}: {}", node_a, node_b, reason);
}

}  // namespace

EpochTopologyContext::EpochTopologyContext(const EpochGeometry& geometry,
                                           const LaserConditions& conditions,
                                           std::span<const NodePair> previous_links,
                                           MeasuredLinks measured_links)
    : EpochLinkContext(geometry, measured_links, RandomPurpose::kLaserTopology),
      conditions_(conditions),
      previous_links_(previous_links),
      lasers_(get_satellite_count()) {}

inline void EpochTopologyContext::Lasers::add_neighbor(NodeId neighbor) {
  std::size_t slot = count++;
  for (; slot > 0 && neighbors[slot - 1] > neighbor; --slot) neighbors[slot] = neighbors[slot - 1];
  neighbors[slot] = neighbor;
}

inline std::optional<std::string_view> EpochTopologyContext::find_violation(
    NodeId satellite_a, NodeId satellite_b) const {
  if (std::max(satellite_a, satellite_b) >= get_satellite_count()) {
    throw_invalid_link(satellite_a, satellite_b, "an end is not a satellite");
  }
  if (std::ranges::count(lasers_[satellite_a].neighbors, satellite_b) > 0)
    return "it is added twice";
  if (std::max(lasers_[satellite_a].count, lasers_[satellite_b].count) == kMaxLasersPerSatellite) {
    return "an end already has 4 laser links";
  }
  return conditions_.find_violation(satellite_a, satellite_b);
}

bool EpochTopologyContext::is_feasible(NodeId satellite_a, NodeId satellite_b) const {
  return !conditions_.find_violation(validate_satellite(satellite_a),
                                     validate_satellite(satellite_b));
}

bool EpochTopologyContext::try_add_link(NodeId satellite_a, NodeId satellite_b) {
  if (find_violation(satellite_a, satellite_b)) return false;
  lasers_[satellite_a].add_neighbor(satellite_b);
  lasers_[satellite_b].add_neighbor(satellite_a);
  return true;
}

void EpochTopologyContext::add_link(NodeId satellite_a, NodeId satellite_b) {
  if (try_add_link(satellite_a, satellite_b)) return;
  throw_invalid_link(satellite_a, satellite_b, find_violation(satellite_a, satellite_b).value());
}

std::span<const NodeId> EpochTopologyContext::get_neighbors(NodeId satellite) const {
  const Lasers& lasers = lasers_[validate_satellite(satellite)];
  return {lasers.neighbors.data(), lasers.count};
}

std::vector<std::vector<NodeId>> EpochTopologyContext::find_nearest_in_shell(
    std::size_t count) const {
  return search_nearest_in_shell(get_geometry(), count);
}

std::vector<NodePair> EpochTopologyContext::find_cross_plane_pairs(
    std::span<const NodeId> satellites, double max_distance_km) const {
  for (const NodeId satellite : satellites) validate_satellite(satellite);
  return search_cross_plane_pairs(get_geometry(), conditions_,
                                  {satellites.begin(), satellites.end()}, max_distance_km);
}

std::vector<NodePair> EpochTopologyContext::list_links() const {
  std::vector<NodePair> links;
  links.reserve(lasers_.size() * kMaxLasersPerSatellite / 2);
  for (NodeId satellite = 0; satellite < get_satellite_count(); ++satellite) {
    for (const NodeId neighbor : get_neighbors(satellite)) {
      if (neighbor > satellite) links.push_back({satellite, neighbor});
    }
  }
  return links;
}

}  // namespace orbitwarp
