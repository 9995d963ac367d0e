#include "model/orbit/kepler_orbit.h"

#include "model/orbit/earth.h"

namespace orbitwarp {
namespace {

/// Solves Kepler's equation for the eccentric anomaly with Newton's method.
math::SineCosine solve_kepler_equation(double mean_anomaly_rad, double eccentricity) {
  if (eccentricity == 0) return math::sincos(mean_anomaly_rad);
  constexpr double kPi = std::numbers::pi;
  constexpr double kToleranceRad = 1e-9;
  const double reduced_rad = mean_anomaly_rad - 2 * kPi * std::round(mean_anomaly_rad / (2 * kPi));
  const double sign = std::copysign(1.0, reduced_rad);
  const double target_rad = std::abs(reduced_rad);
  // The equation is convex on [0, pi], so from an upper bound the iterates decrease to the root.
  double anomaly_rad = std::min(target_rad + eccentricity, kPi);
  while (true) {
    const auto [sine, cosine] = math::sincos(anomaly_rad);
    const double step_rad =
        (anomaly_rad - eccentricity * sine - target_rad) / (1 - eccentricity * cosine);
    if (step_rad < kToleranceRad)
      return {sign * (sine - step_rad * cosine), cosine + step_rad * sine};
    anomaly_rad -= step_rad;
  }
}

}  // namespace

KeplerOrbit::KeplerOrbit(const OrbitalElements& elements, bool has_j2_drift)
    : eccentricity_(elements.eccentricity),
      initial_mean_anomaly_rad_(math::to_radians(elements.mean_anomaly_deg)),
      mean_motion_rad_per_s_(std::sqrt(kGravitationalParameter / elements.semi_major_axis_km) /
                             elements.semi_major_axis_km),
      axis_ratio_(std::sqrt(1 - eccentricity_ * eccentricity_)),
      has_j2_drift_(has_j2_drift) {
  const auto raan = math::sincos(math::to_radians(elements.raan_deg));
  const auto inclination = math::sincos(math::to_radians(elements.inclination_deg));
  const auto perigee = math::sincos(math::to_radians(elements.argument_of_perigee_deg));
  const Vector3 ascending_node{raan.cosine, raan.sine, 0};
  const Vector3 apex{-raan.sine * inclination.cosine, raan.cosine * inclination.cosine,
                     inclination.sine};
  const double major_km = elements.semi_major_axis_km;
  const double minor_km = major_km * axis_ratio_;
  semi_major_axis_ = major_km * (perigee.cosine * ascending_node + perigee.sine * apex);
  semi_minor_axis_ = minor_km * (perigee.cosine * apex - perigee.sine * ascending_node);
  if (has_j2_drift) add_j2_drift(major_km, inclination);
}

/// The first-order secular rates, for a semi-major axis that is the mean radius of a circular
/// orbit.
void KeplerOrbit::add_j2_drift(double semi_major_axis_km, const math::SineCosine& inclination) {
  constexpr double kJ2 = 1.08262668e-3;
  const double radius_ratio =
      kEquatorialRadiusKm / (semi_major_axis_km * axis_ratio_ * axis_ratio_);
  const double drift_rate = 1.5 * kJ2 * radius_ratio * radius_ratio * mean_motion_rad_per_s_;
  const double squared_sine = inclination.sine * inclination.sine;
  raan_rate_rad_per_s_ = -drift_rate * inclination.cosine;
  perigee_rate_rad_per_s_ = drift_rate * (2 - 2.5 * squared_sine);
  mean_motion_rad_per_s_ -= drift_rate * axis_ratio_ * (0.5 - 0.75 * squared_sine);
}

Vector3 KeplerOrbit::get_position(TimeNs time_ns) const {
  const double time_s = convert_to_seconds(time_ns);
  const auto [sine, cosine] = solve_kepler_equation(
      initial_mean_anomaly_rad_ + mean_motion_rad_per_s_ * time_s, eccentricity_);
  const double major_share = cosine - eccentricity_;
  const Vector3 position = major_share * semi_major_axis_ + sine * semi_minor_axis_;
  if (!has_j2_drift_) return position;

  // Rotates the position within the orbital plane, and then about the Earth's axis.
  const Vector3 perpendicular =
      (major_share / axis_ratio_) * semi_minor_axis_ - (sine * axis_ratio_) * semi_major_axis_;
  const auto perigee = math::sincos(perigee_rate_rad_per_s_ * time_s);
  return convert_to_inertial(perigee.cosine * position + perigee.sine * perpendicular,
                             math::sincos(raan_rate_rad_per_s_ * time_s));
}

MotionBounds KeplerOrbit::get_motion_bounds() const {
  const double major_km = get_length(semi_major_axis_);
  const double perigee_km = major_km * (1 - eccentricity_);
  // Each drift rate is below 0.33% of the mean motion, and the three add up to less than 0.6%.
  const double drift_factor = has_j2_drift_ ? 1.02 : 1;
  const double speed =
      drift_factor * std::sqrt(kGravitationalParameter * (1 + eccentricity_) / perigee_km);
  return {.min_radius_km = perigee_km,
          .max_radius_km = major_km * (1 + eccentricity_),
          .max_speed_km_per_s = speed,
          .max_acceleration_km_per_s2 =
              drift_factor * drift_factor * kGravitationalParameter / (perigee_km * perigee_km),
          .max_angular_rate_rad_per_s = speed / perigee_km};
}

OrbitalElements advance_elements(OrbitalElements elements, bool has_j2_drift, TimeNs time_ns) {
  const KeplerOrbit orbit(elements, has_j2_drift);
  for (const auto& [angle_deg, rate_rad_per_s] :
       {std::pair(&elements.mean_anomaly_deg, orbit.mean_motion_rad_per_s_),
        {&elements.raan_deg, orbit.raan_rate_rad_per_s_},
        {&elements.argument_of_perigee_deg, orbit.perigee_rate_rad_per_s_}}) {
    *angle_deg = advance_angle_deg(*angle_deg, rate_rad_per_s, time_ns);
  }
  return elements;
}

double advance_angle_deg(double angle_deg, double rate_rad_per_s, TimeNs time_ns) {
  return std::fmod(angle_deg + math::to_degrees(rate_rad_per_s * convert_to_seconds(time_ns)), 360);
}

}  // namespace orbitwarp
