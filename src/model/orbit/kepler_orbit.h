#pragma once

#include "model/orbit/motion_bounds.h"
#include "model/scenario/scenario.h"
#include "orbitwarp/math.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

/// A two-body orbit with an eccentricity in [0, 1). With `has_j2_drift`, its node, perigee and mean
/// anomaly also drift at the constant rates that the Earth's oblateness causes.
class KeplerOrbit {
 public:
  KeplerOrbit(const OrbitalElements& elements, bool has_j2_drift);

  /// Earth-centred inertial position, in kilometres.
  Vector3 get_position(TimeNs time_ns) const;

  MotionBounds get_motion_bounds() const;

 private:
  friend OrbitalElements advance_elements(OrbitalElements elements, bool has_j2_drift,
                                          TimeNs time_ns);

  void add_j2_drift(double semi_major_axis_km, const math::SineCosine& inclination);

  /// From the centre of the ellipse to the perigee, and to the point a quarter turn later.
  Vector3 semi_major_axis_;
  Vector3 semi_minor_axis_;
  double eccentricity_;
  double initial_mean_anomaly_rad_;
  double mean_motion_rad_per_s_;
  /// The semi-minor axis over the semi-major axis.
  double axis_ratio_;
  bool has_j2_drift_;
  double raan_rate_rad_per_s_ = 0;
  double perigee_rate_rad_per_s_ = 0;
};

/// The elements with which the orbit is at time 0 where that of `elements` is at `time_ns`.
OrbitalElements advance_elements(OrbitalElements elements, bool has_j2_drift, TimeNs time_ns);

/// `angle_deg` after `time_ns` at `rate_rad_per_s`, less any whole turns.
double advance_angle_deg(double angle_deg, double rate_rad_per_s, TimeNs time_ns);

}  // namespace orbitwarp
