#include "tools/verify/distance_interpolator.h"

namespace orbitwarp {

DistanceInterpolator::DistanceInterpolator(const Ephemeris& ephemeris, NodeId node_a, NodeId node_b,
                                           TimeNs start_ns) {
  for (std::size_t i = 0; i < coefficients_.size(); ++i) {
    const TimeNs time_ns = start_ns + i * kSpacingNs;
    coefficients_[i] =
        ephemeris.get_position(node_a, time_ns) - ephemeris.get_position(node_b, time_ns);
  }
  for (std::size_t order = 1; order < coefficients_.size(); ++order) {
    for (std::size_t i = coefficients_.size() - 1; i >= order; --i) {
      coefficients_[i] = (1.0 / order) * (coefficients_[i] - coefficients_[i - 1]);
    }
  }
}

}  // namespace orbitwarp
