#include "model/plan/links/delay_curve.h"

namespace orbitwarp {
namespace {

/// A polynomial is at least the least of its Bernstein coefficients. Bisects until that bound is
/// close to the value at an end of the interval.
double bound_squared_delay(const DelayCurve& curve, double from_s, double length_s) {
  constexpr double kRelativeTolerance = 2e-4;
  constexpr double kMinLengthS = 1e-6;
  const double cubic = curve.cubic;
  const double quartic = curve.quartic;
  const auto get_slope = [&](double t) {
    return curve.linear + t * (2 * curve.quadratic + t * (3 * cubic + t * 4 * quartic));
  };
  const double half_curvature = curve.quadratic + from_s * (3 * cubic + from_s * 6 * quartic);
  const double first = curve.get_squared_delay(from_s);
  const double last = curve.get_squared_delay(from_s + length_s);
  const double first_step = get_slope(from_s) * length_s / 4;
  const double upper_bound = std::min(first, last);
  const double lower_bound =
      std::max(DelayCurve::kMinSquaredDelay,
               std::min({upper_bound, first + first_step,
                         first + 2 * first_step + half_curvature * length_s * length_s / 6,
                         last - get_slope(from_s + length_s) * length_s / 4}));
  if (lower_bound >= upper_bound * (1 - kRelativeTolerance) || length_s < kMinLengthS)
    return lower_bound;
  const double half_s = length_s / 2;
  return std::min(bound_squared_delay(curve, from_s, half_s),
                  bound_squared_delay(curve, from_s + half_s, half_s));
}

}  // namespace

TimeNs DelayCurve::get_min_delay_ns(TimeNs from_offset_ns, TimeNs to_offset_ns) const {
  // Truncation, where get_delay_ns rounds, absorbs floating-point error.
  return static_cast<TimeNs>(
      std::sqrt(bound_squared_delay(*this, convert_to_seconds(from_offset_ns),
                                    convert_to_seconds(to_offset_ns - from_offset_ns))));
}

}  // namespace orbitwarp
