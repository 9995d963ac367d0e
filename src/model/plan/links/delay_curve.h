#pragma once

#include <algorithm>
#include <cmath>

#include "model/orbit/earth.h"

namespace orbitwarp {

/// A quartic fit of a link's squared propagation delay, in ns^2, as a function of the seconds since
/// the start of the epoch. Unlike the delay itself, its square stays smooth at a close pass.
struct DelayCurve {
  static constexpr double kMinSquaredDelay = kMicrosecond * kMicrosecond;

  double constant = -1;
  double linear = 0;
  double quadratic = 0;
  /// These two terms are small, and single precision keeps a curve within half a cache line.
  float cubic = 0;
  float quartic = 0;

  /// False if no quartic is accurate enough. Such a link takes its delays from the ephemeris.
  bool is_fitted() const { return constant >= 0; }

  double get_squared_delay(double offset_s) const {
    const double squared_offset = offset_s * offset_s;
    return (constant + linear * offset_s) +
           (quadratic + cubic * offset_s + quartic * squared_offset) * squared_offset;
  }

  TimeNs get_delay_ns(TimeNs epoch_offset_ns) const {
    return to_delay_ns(
        std::max(get_squared_delay(convert_to_seconds(epoch_offset_ns)), kMinSquaredDelay));
  }

  static TimeNs to_delay_ns(double squared_delay) {
    // NOLINTNEXTLINE(bugprone-incorrect-roundings)
    return static_cast<TimeNs>(std::sqrt(squared_delay) + 0.5);
  }

  /// A quick test that the curve is fitted, and exceeds `delay_ns` for the first `length_ns`.
  bool is_certainly_above(TimeNs delay_ns, TimeNs length_ns) const {
    const DelayCurve falling{constant, std::min(linear, 0.0), std::min(quadratic, 0.0),
                             std::min(cubic, 0.0F), std::min(quartic, 0.0F)};
    return falling.get_delay_ns(length_ns) > delay_ns + kMicrosecond;
  }

  /// A lower bound of get_delay_ns over the closed interval: at least 1 microsecond, and within
  /// 0.01% and 2 ns of the minimum.
  TimeNs get_min_delay_ns(TimeNs from_offset_ns, TimeNs to_offset_ns) const;
};

}  // namespace orbitwarp
