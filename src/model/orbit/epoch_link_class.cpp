#include "model/orbit/epoch_link_class.h"

#include <algorithm>

namespace orbitwarp {

LinkClassIndex find_epoch_link_class(const Scenario& scenario, const Ephemeris& ephemeris,
                                     Epoch epoch, NodeId from_node, NodeId to_node,
                                     std::span<const Vector3> midpoint_positions) {
  const LinkClassIndex nominal_class = find_link_class(scenario, from_node, to_node);
  const auto [satellite, site] = std::minmax(from_node, to_node);
  const NodeId satellite_count = scenario.get_satellite_count();
  if (site < satellite_count || satellite >= satellite_count) return nominal_class;
  const std::vector<RateStep>& steps = scenario.get_site_table(site).rate_steps;
  if (steps.empty()) return nominal_class;

  const TimeNs time_ns = epoch * scenario.epoch_ns + scenario.epoch_ns / 2;
  const double elevation_deg = compute_elevation_deg(
      ephemeris.get_site_track(site).get_pose(time_ns),
      midpoint_positions.empty() ? ephemeris.get_earth_fixed_position(satellite, time_ns)
                                 : midpoint_positions[satellite]);
  const auto next_step = std::ranges::upper_bound(steps.begin() + 1, steps.end(), elevation_deg, {},
                                                  &RateStep::elevation_deg);
  return find_rate_step_class(scenario, nominal_class, next_step - steps.begin() - 1);
}

}  // namespace orbitwarp
