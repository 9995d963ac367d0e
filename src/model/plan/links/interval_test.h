// Decides from a few samples whether a condition holds throughout an interval.
#pragma once

#include <algorithm>
#include <numeric>

#include "model/orbit/earth.h"

namespace orbitwarp {

/// The greatest distance of a path from its chord over `length_ns`.
constexpr double bound_chord_deviation_km(double max_acceleration_km_per_s2, TimeNs length_ns) {
  const double length_s = convert_to_seconds(length_ns);
  return max_acceleration_km_per_s2 * length_s * length_s / 8;
}

/// A condition holds while its margin is not negative.
struct MarginSample {
  TimeNs time_ns = 0;
  double margin_km = 0;
};

/// True if `get_margin_km(time_ns)` is nowhere negative between `from` and `to`. The margin must
/// not fall more than bound_chord_deviation_km(max_curvature, length) below the lesser of its
/// values at the ends of any interval. Bisects until that bound or a negative sample decides. The
/// answer is exact, except that it may be false if the least margin is positive but below a
/// millimetre.
template <typename MarginFunction>
bool holds_throughout(const MarginFunction& get_margin_km, double max_curvature, MarginSample from,
                      MarginSample to) {
  constexpr double kResolutionKm = 1e-6;
  const double margin_km = std::min(from.margin_km, to.margin_km);
  if (margin_km >= bound_chord_deviation_km(max_curvature, to.time_ns - from.time_ns)) return true;
  if (margin_km < kResolutionKm) return false;
  const TimeNs middle_ns = std::midpoint(from.time_ns, to.time_ns);
  const MarginSample middle{middle_ns, get_margin_km(middle_ns)};
  return holds_throughout(get_margin_km, max_curvature, from, middle) &&
         holds_throughout(get_margin_km, max_curvature, middle, to);
}

}  // namespace orbitwarp
