#pragma once

#include <array>

#include "model/orbit/ephemeris.h"

namespace orbitwarp {

/// Bounds the distance between two nodes during a short interval, with a cubic through four exact
/// values of the vector between them.
class DistanceInterpolator {
 public:
  static constexpr TimeNs kIntervalNs = 15 * kSecond;

  DistanceInterpolator(const Ephemeris& ephemeris, NodeId node_a, NodeId node_b, TimeNs start_ns);

  /// True only if the exact distance at `start_ns + elapsed_ns` is within `tolerance_km` of
  /// `distance_km`. Requires `elapsed_ns <= kIntervalNs` and `tolerance_km <= distance_km`.
  bool is_near(TimeNs elapsed_ns, double distance_km, double tolerance_km) const {
    const double x = elapsed_ns * (1.0 / kSpacingNs);
    const auto& [c0, c1, c2, c3] = coefficients_;
    const Vector3 offset = c0 + x * (c1 + (x - 1) * (c2 + (x - 2) * c3));
    const double squared_length = dot(offset, offset);
    const double min_km = distance_km - (tolerance_km - kMaxErrorKm);
    const double max_km = distance_km + (tolerance_km - kMaxErrorKm);
    return squared_length >= min_km * min_km && squared_length <= max_km * max_km;
  }

 private:
  static constexpr TimeNs kSpacingNs = kIntervalNs / 3;
  /// With spacing h, the error is at most h^4 / 24 times the fourth derivative. That is at most
  /// 14 mu^2 / r^5 for an orbit, or 2e-7 km/s^4 at the least altitude, and less for a site. Two
  /// nodes therefore give 1.1e-5 km.
  static constexpr double kMaxErrorKm = 3e-5;

  /// Newton's divided differences.
  std::array<Vector3, 4> coefficients_;
};

}  // namespace orbitwarp
