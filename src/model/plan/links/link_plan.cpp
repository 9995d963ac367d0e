#include "model/plan/links/link_plan.h"

#include "model/plan/links/interval_test.h"

namespace orbitwarp {
namespace {

/// Bounds the distance between two nodes from below, by branch and bound over time.
class DistanceBound {
 public:
  DistanceBound(const Ephemeris& ephemeris, const Link& link)
      : ephemeris_(ephemeris),
        link_(link),
        max_acceleration_(ephemeris.get_motion_bounds(link.node_a).max_acceleration_km_per_s2 +
                          ephemeris.get_motion_bounds(link.node_b).max_acceleration_km_per_s2) {}

  double compute_bound_km(TimeNs from_ns, TimeNs to_ns) {
    return compute_bound_km(take_sample(from_ns), take_sample(to_ns));
  }

 private:
  struct Sample {
    TimeNs time_ns;
    Vector3 offset;
  };

  Sample take_sample(TimeNs time_ns) {
    const Vector3 offset = ephemeris_.get_position(link_.node_a, time_ns) -
                           ephemeris_.get_position(link_.node_b, time_ns);
    min_sampled_km_ = std::min(min_sampled_km_, get_length(offset));
    return {time_ns, offset};
  }

  double compute_bound_km(const Sample& from, const Sample& to) {
    constexpr double kRelativeTolerance = 0.01;
    constexpr double kAbsoluteToleranceKm = 0.001;
    const double deviation_km =
        bound_chord_deviation_km(max_acceleration_, to.time_ns - from.time_ns);
    const double bound_km = compute_clearance_km(from.offset, to.offset) - deviation_km;
    if (bound_km >= min_sampled_km_ * (1 - kRelativeTolerance) ||
        deviation_km < kAbsoluteToleranceKm) {
      return std::max(bound_km, 0.0);
    }
    const Sample middle = take_sample(std::midpoint(from.time_ns, to.time_ns));
    const double first_half_km = compute_bound_km(from, middle);
    return std::min(first_half_km, compute_bound_km(middle, to));
  }

  const Ephemeris& ephemeris_;
  const Link& link_;
  double max_acceleration_;
  double min_sampled_km_ = std::numeric_limits<double>::infinity();
};

}  // namespace

TimeNs LinkPlan::get_min_delay_ns(const Ephemeris& ephemeris, const Link& link, TimeNs from_ns,
                                  TimeNs to_ns) const {
  if (link.curve.is_fitted())
    return link.curve.get_min_delay_ns(from_ns - start_ns, to_ns - start_ns);
  const double bound_km = DistanceBound(ephemeris, link).compute_bound_km(from_ns, to_ns);
  return std::max(convert_to_delay_ns(bound_km) - 1, kMicrosecond) + get_access_delay_ns(link);
}

}  // namespace orbitwarp
