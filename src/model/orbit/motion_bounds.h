#pragma once

namespace orbitwarp {

/// Bounds on a node's motion in the inertial frame, valid at all times.
struct MotionBounds {
  double min_radius_km = 0;
  double max_radius_km = 0;
  double max_speed_km_per_s = 0;
  double max_acceleration_km_per_s2 = 0;
  /// Of a satellite's position vector, or of a site's zenith.
  double max_angular_rate_rad_per_s = 0;
};

}  // namespace orbitwarp
