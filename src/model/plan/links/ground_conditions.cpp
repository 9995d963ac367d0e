#include "model/plan/links/ground_conditions.h"

#include "model/plan/links/gso_arc.h"
#include "orbitwarp/handover.h"

namespace orbitwarp {

namespace {

/// The height `dot(offset, zenith)` has a second derivative with three terms. The range is a convex
/// function of the offset, so it exceeds its chord only by the acceleration of the offset.
double bound_path_curvature(const MotionBounds& satellites, const MotionBounds& sites,
                            double range_weight) {
  const double acceleration =
      satellites.max_acceleration_km_per_s2 + sites.max_acceleration_km_per_s2;
  const double speed = satellites.max_speed_km_per_s + sites.max_speed_km_per_s;
  const double range_km = satellites.max_radius_km + sites.max_radius_km;
  const double rate = sites.max_angular_rate_rad_per_s;
  return acceleration + 2 * speed * rate + range_km * rate * rate + range_weight * acceleration;
}

/// The margin to the geostationary arc adds the range instead, so its convexity counts as well.
double bound_range_convexity(const MotionBounds& satellites, const MotionBounds& sites) {
  const double speed = satellites.max_speed_km_per_s + sites.max_speed_km_per_s;
  return speed * speed / std::max(satellites.min_radius_km - sites.max_radius_km, 1.0);
}

}  // namespace

GroundConditions::GroundConditions(const EpochGeometry& geometry, const SiteTable& table,
                                   SiteRange sites)
    : geometry_(geometry),
      min_elevation_sine_(math::sin(math::to_radians(table.min_elevation_deg))),
      max_range_km_(table.max_range_km),
      max_gso_cosine_(math::sincos(math::to_radians(table.gso_avoidance_deg)).cosine) {
  const MotionBounds& satellite_bounds = geometry.get_satellite_bounds();
  const MotionBounds site_bounds =
      geometry.get_ephemeris().get_motion_bounds(sites.first_site, sites.end_site);
  max_curvature_ = max_path_curvature_ = bound_path_curvature(
      satellite_bounds, site_bounds, avoids_gso_arc() ? 1 : min_elevation_sine_);
  if (avoids_gso_arc()) max_curvature_ += bound_range_convexity(satellite_bounds, site_bounds);
}

double GroundConditions::compute_gso_margin_km(const Vector3& site, const Vector3& offset) const {
  // A lower bound serves as the margin, unless it is so small that it would cost bisections.
  constexpr double kMinBoundedMarginKm = 10;
  const double range_km = get_length(offset);
  const Vector3 direction = (1 / range_km) * offset;
  const double bound_km = range_km * (max_gso_cosine_ - bound_gso_cosine(site, direction));
  if (bound_km >= kMinBoundedMarginKm) return bound_km;
  return range_km * (max_gso_cosine_ - compute_gso_cosine(site, direction));
}

double GroundConditions::compute_margin_km(const SiteTrack& site, NodeId satellite,
                                           TimeNs time_ns) const {
  return compute_margin_km(site.get_pose(time_ns),
                           geometry_.get_ephemeris().get_earth_fixed_position(satellite, time_ns));
}

bool GroundConditions::is_visible_between(const SiteTrack& site, NodeId satellite,
                                          MarginSample from, MarginSample to) const {
  return holds_throughout(
      [&](TimeNs time_ns) { return compute_margin_km(site, satellite, time_ns); }, max_curvature_,
      from, to);
}

bool GroundConditions::is_visible_throughout_epoch(const SiteTrack& site, NodeId satellite) const {
  const auto sample_boundary = [&](TimeNs time_ns, std::span<const Vector3> positions) {
    return site.apply_to_pose(time_ns, [&](const SitePose& pose) {
      return MarginSample{time_ns, compute_margin_km(pose, positions[satellite])};
    });
  };
  const MarginSample from =
      sample_boundary(geometry_.get_start_ns(), geometry_.get_start_positions());
  const MarginSample to = sample_boundary(geometry_.get_end_ns(), geometry_.get_end_positions());
  const double margin_km = std::min(from.margin_km, to.margin_km);
  if (margin_km >= get_sufficient_margin_km()) return true;
  if (avoids_gso_arc() && margin_km >= get_chord_margin_km()) {
    const Vector3 start =
        geometry_.get_start_positions()[satellite] - site.get_pose(from.time_ns).position;
    const Vector3 end =
        geometry_.get_end_positions()[satellite] - site.get_pose(to.time_ns).position;
    if (bound_gso_margin_on_chord_km<double>({from.margin_km, get_length(start)},
                                             {to.margin_km, get_length(end)},
                                             dot(start, end)) >= get_chord_margin_km())
      return true;
  }
  return is_visible_between(site, satellite, from, to);
}

TimeNs GroundConditions::predict_visibility_end_ns(const SiteTrack& site, NodeId satellite) const {
  constexpr TimeNs kInitialStepNs = 128 * kSecond;
  const TimeNs horizon_ns = geometry_.get_end_ns() + kVisibilityHorizonNs;
  // Brackets the end by doubling the step. The satellite stays visible until `lower`, not `upper`.
  MarginSample lower = sample_margin(site, satellite, geometry_.get_end_ns());
  if (lower.margin_km < 0) return lower.time_ns;
  MarginSample upper = sample_margin(site, satellite, lower.time_ns + kInitialStepNs);
  for (TimeNs step_ns = kInitialStepNs; is_visible_between(site, satellite, lower, upper);
       step_ns *= 2) {
    if (upper.time_ns == horizon_ns) return horizon_ns;
    lower = upper;
    upper = sample_margin(site, satellite, std::min(lower.time_ns + step_ns, horizon_ns));
  }
  // Narrows the bracket by the secant method, and by bisection where that does not converge.
  constexpr int kMaxSecantStepCount = 10;
  MarginSample previous = lower;
  MarginSample latest = upper;
  for (int step = 0; upper.time_ns - lower.time_ns > kMicrosecond; ++step) {
    const TimeNs width_ns = upper.time_ns - lower.time_ns;
    const double root_ns =
        (latest.time_ns - lower.time_ns) + (latest.time_ns - previous.time_ns) * latest.margin_km /
                                               (previous.margin_km - latest.margin_km);
    const bool use_secant = step < kMaxSecantStepCount && root_ns >= 0 && root_ns <= width_ns;
    const TimeNs offset_ns = std::clamp(use_secant ? static_cast<TimeNs>(root_ns) : width_ns / 2,
                                        kMicrosecond, width_ns - kMicrosecond);
    previous = std::exchange(
        latest,
        sample_margin(site, satellite, lower.time_ns + offset_ns - offset_ns % kMicrosecond));
    (is_visible_between(site, satellite, lower, latest) ? lower : upper) = latest;
  }
  return lower.time_ns;
}

}  // namespace orbitwarp
