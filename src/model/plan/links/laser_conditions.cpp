#include "model/plan/links/laser_conditions.h"

#include "model/plan/links/interval_test.h"

namespace orbitwarp {

namespace {

/// Two accelerations bound the range and the latitude margin. The clearance also falls where a
/// point of the link moves along a straight line past the Earth.
double bound_margin_curvature(const MotionBounds& satellites) {
  return 2 * satellites.max_acceleration_km_per_s2 +
         satellites.max_speed_km_per_s * satellites.max_speed_km_per_s / kMinLaserClearanceKm;
}

}  // namespace

LaserConditions::LaserConditions(const EpochGeometry& geometry)
    : geometry_(geometry),
      settings_(geometry.get_scenario().lasers),
      max_latitude_sine_(math::sin(math::to_radians(settings_.max_latitude_deg))),
      max_curvature_(bound_margin_curvature(geometry.get_satellite_bounds())) {
  for (const Shell& shell : geometry.get_scenario().shells) {
    for (std::uint32_t plane = 0; plane < shell.planes; ++plane) {
      planes_.insert(planes_.end(), shell.satellites_per_plane, shell.get_satellite(plane, 0));
    }
  }
}

template <typename MarginFunction, typename... Satellites>
bool LaserConditions::holds_in_epoch(const MarginFunction& compute_margin_km,
                                     Satellites... satellites) const {
  return holds_throughout(
      [&](TimeNs time_ns) {
        return compute_margin_km(geometry_.get_ephemeris().get_position(satellites, time_ns)...);
      },
      max_curvature_,
      {geometry_.get_start_ns(), compute_margin_km(geometry_.get_start_positions()[satellites]...)},
      {geometry_.get_end_ns(), compute_margin_km(geometry_.get_end_positions()[satellites]...)});
}

std::optional<std::string_view> LaserConditions::find_violation(NodeId satellite_a,
                                                                NodeId satellite_b) const {
  // A fixed order of the ends makes the rounding, and so the answer, symmetric.
  if (satellite_a > satellite_b) std::swap(satellite_a, satellite_b);
  if (satellite_a == satellite_b) return "both ends are the same satellite";
  if (!geometry_.is_available(satellite_a) || !geometry_.is_available(satellite_b)) {
    return "an end is in an outage or a detected failure";
  }
  if (!geometry_.is_link_available(satellite_a, satellite_b)) return "it is in a detected failure";
  if (is_cross_plane(satellite_a, satellite_b) &&
      !(is_within_latitude_limit(satellite_a) && is_within_latitude_limit(satellite_b))) {
    return "an end exceeds lasers.max_latitude_deg";
  }
  const auto compute_range_margin_km = [&](const Vector3& a, const Vector3& b) {
    return settings_.max_range_km - get_distance(a, b);
  };
  if (!holds_in_epoch(compute_range_margin_km, satellite_a, satellite_b)) {
    return "its length exceeds lasers.max_range_km";
  }
  const auto compute_clearance_margin_km = [](const Vector3& a, const Vector3& b) {
    return compute_clearance_km(a, b) - kMinLaserClearanceKm;
  };
  if (!holds_in_epoch(compute_clearance_margin_km, satellite_a, satellite_b)) {
    return "it passes less than 80 km above the Earth";
  }
  return std::nullopt;
}

bool LaserConditions::is_within_latitude_limit(NodeId satellite) const {
  const double inclination_deg = geometry_.get_scenario().satellites[satellite].inclination_deg;
  if (std::min(std::abs(inclination_deg), std::abs(180 - inclination_deg)) <=
      settings_.max_latitude_deg)
    return true;
  return holds_in_epoch(
      [&](const Vector3& position) {
        return max_latitude_sine_ * get_length(position) - std::abs(position.z);
      },
      satellite);
}

}  // namespace orbitwarp
