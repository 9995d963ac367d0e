#include "model/orbit/ephemeris.h"

#include "base/parallel.h"

namespace orbitwarp {

Ephemeris::Ephemeris(const Scenario& scenario)
    : initial_rotation_rad_(math::to_radians(scenario.earth_rotation_angle_deg)) {
  orbits_.reserve(scenario.get_satellite_count());
  for (const OrbitalElements& elements : scenario.satellites) {
    orbits_.emplace_back(elements, scenario.has_j2_drift);
  }
  tracks_.resize(scenario.get_node_count() - orbits_.size(), SiteTrack(Site()));
  run_in_chunks(tracks_.size(), [&](NodeId index) {
    tracks_[index] = SiteTrack(scenario.get_site(orbits_.size() + index));
  });
}

Vector3 Ephemeris::get_position(NodeId node, TimeNs time_ns) const {
  if (is_satellite(node)) return orbits_[node].get_position(time_ns);
  return convert_to_inertial(get_site_track(node).get_pose(time_ns).position,
                             get_earth_rotation(time_ns));
}

Vector3 Ephemeris::get_earth_fixed_position(NodeId node, TimeNs time_ns) const {
  if (!is_satellite(node)) return get_site_track(node).get_pose(time_ns).position;
  return convert_to_earth_fixed(orbits_[node].get_position(time_ns), get_earth_rotation(time_ns));
}

GeodeticPosition Ephemeris::get_geodetic_position(NodeId node, TimeNs time_ns) const {
  return convert_to_geodetic(get_earth_fixed_position(node, time_ns));
}

double Ephemeris::get_distance_km(NodeId node_a, NodeId node_b, TimeNs time_ns) const {
  return get_distance(get_position(node_a, time_ns), get_position(node_b, time_ns));
}

TimeNs Ephemeris::get_delay_ns(NodeId node_a, NodeId node_b, TimeNs time_ns) const {
  return convert_to_delay_ns(get_distance_km(node_a, node_b, time_ns));
}

double Ephemeris::get_elevation_deg(NodeId site, NodeId satellite, TimeNs time_ns) const {
  return compute_elevation_deg(get_site_track(site).get_pose(time_ns),
                               get_earth_fixed_position(satellite, time_ns));
}

math::SineCosine Ephemeris::get_earth_rotation(TimeNs time_ns) const {
  return math::sincos(initial_rotation_rad_ + kEarthRotationRadPerS * convert_to_seconds(time_ns));
}

MotionBounds Ephemeris::get_motion_bounds(NodeId node) const {
  return is_satellite(node) ? orbits_[node].get_motion_bounds()
                            : get_site_track(node).get_motion_bounds();
}

MotionBounds Ephemeris::get_motion_bounds(NodeId first_node, NodeId end_node) const {
  MotionBounds merged{.min_radius_km = std::numeric_limits<double>::infinity()};
  for (NodeId node = first_node; node < end_node; ++node) {
    const MotionBounds bounds = get_motion_bounds(node);
    merged.min_radius_km = std::min(merged.min_radius_km, bounds.min_radius_km);
    for (const auto maximum :
         {&MotionBounds::max_radius_km, &MotionBounds::max_speed_km_per_s,
          &MotionBounds::max_acceleration_km_per_s2, &MotionBounds::max_angular_rate_rad_per_s}) {
      merged.*maximum = std::max(merged.*maximum, bounds.*maximum);
    }
  }
  return merged;
}

}  // namespace orbitwarp
