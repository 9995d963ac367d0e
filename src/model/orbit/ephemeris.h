#pragma once

#include <vector>

#include "base/large_vector.h"
#include "model/orbit/earth.h"
#include "model/orbit/kepler_orbit.h"
#include "model/orbit/site_track.h"
#include "model/scenario/scenario.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

/// Exact positions of all nodes, in kilometres. Keeps no reference to the scenario. Thread-safe.
class Ephemeris {
 public:
  explicit Ephemeris(const Scenario& scenario);

  /// Earth-centred inertial position.
  Vector3 get_position(NodeId node, TimeNs time_ns) const;
  Vector3 get_earth_fixed_position(NodeId node, TimeNs time_ns) const;
  GeodeticPosition get_geodetic_position(NodeId node, TimeNs time_ns) const;

  double get_distance_km(NodeId node_a, NodeId node_b, TimeNs time_ns) const;

  /// Distance at `time_ns` over c, rounded to the nearest nanosecond and at least 1 microsecond.
  TimeNs get_delay_ns(NodeId node_a, NodeId node_b, TimeNs time_ns) const;

  double get_elevation_deg(NodeId site, NodeId satellite, TimeNs time_ns) const;

  /// The argument of convert_to_earth_fixed and convert_to_inertial.
  math::SineCosine get_earth_rotation(TimeNs time_ns) const;

  const SiteTrack& get_site_track(NodeId site) const { return tracks_[site - orbits_.size()]; }

  MotionBounds get_motion_bounds(NodeId node) const;
  /// Bounds that hold for every node in [first_node, end_node).
  MotionBounds get_motion_bounds(NodeId first_node, NodeId end_node) const;

 private:
  bool is_satellite(NodeId node) const { return node < orbits_.size(); }

  std::vector<KeplerOrbit> orbits_;
  LargeVector<SiteTrack> tracks_;
  double initial_rotation_rad_;
};

}  // namespace orbitwarp
