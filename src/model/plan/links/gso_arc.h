// The angle between a ground link and the geostationary arc.
#pragma once

#include <algorithm>
#include <cmath>

#include "model/orbit/earth.h"

namespace orbitwarp {

/// The cosine of the least angle between the unit vector `direction` and a point of the arc, as
/// seen from `site`. It may be slightly too small for angles above 70 degrees.
inline double compute_gso_cosine(const Vector3& site, const Vector3& direction) {
  // At the least angle, the arc's point has the longitude of `range_km * direction + cosine *
  // site`. Both factors change slowly along the arc, so a fixed-point iteration converges quickly.
  constexpr int kIterationCount = 5;
  double range_km = kGeostationaryRadiusKm;
  double cosine = 1;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    Vector3 radial = range_km * direction + cosine * site;
    radial.z = 0;
    if (get_squared_length(radial) == 0) radial.x = 1;
    const Vector3 offset = (kGeostationaryRadiusKm / get_length(radial)) * radial - site;
    range_km = get_length(offset);
    cosine = dot(offset, direction) / range_km;
  }
  return cosine;
}

/// The least and the greatest sine of the declinations that the arc can have from `site`.
inline std::pair<double, double> bound_gso_declination_sines(const Vector3& site) {
  const double radius_km = get_length(site);
  return std::minmax({-site.z / (kGeostationaryRadiusKm - radius_km),
                      -site.z / (kGeostationaryRadiusKm + radius_km)});
}

/// An upper bound of compute_gso_cosine, from those declinations.
inline double bound_gso_cosine(const Vector3& site, const Vector3& direction) {
  const auto [min_sine, max_sine] = bound_gso_declination_sines(site);
  const double sine = std::clamp(direction.z, min_sine, max_sine);
  return direction.z * sine +
         std::sqrt(std::max(0.0, (1 - direction.z * direction.z) * (1 - sine * sine)));
}

/// A line of sight at one end of an interval, with a lower bound of its margin to the arc.
template <typename Real>
struct GsoSample {
  Real margin_km;
  Real range_km;
};

/// A lower bound of the margin while the offset moves straight from `from` to `to`.
/// `offset_product` is the dot product of the two offsets. The margin is concave apart from the
/// range, which is at least the projection of the offset onto the direction at either end.
template <typename Real>
[[gnu::always_inline]] inline Real bound_gso_margin_on_chord_km(GsoSample<Real> from,
                                                                GsoSample<Real> to,
                                                                Real offset_product) {
  const Real from_bound_km = from.margin_km - from.range_km + offset_product / to.range_km;
  const Real to_bound_km = to.margin_km - to.range_km + offset_product / from.range_km;
  return std::max(std::min(from.margin_km, to_bound_km), std::min(to.margin_km, from_bound_km));
}

}  // namespace orbitwarp
