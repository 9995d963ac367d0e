#pragma once

#include <vector>

#include "run/time_ranges/range_plan.h"

namespace orbitwarp {

/// Predicts from TimeRangePlan::load_percents how long ranges run and where they join. Positions
/// are in segments from time 0. The unit of work is a segment of mean load.
class RangeForecast {
 public:
  explicit RangeForecast(const TimeRangePlan& plan);

  double predict_work(double from_segment, double to_segment) const {
    return work_.get_integral(to_segment) - work_.get_integral(from_segment);
  }
  /// Where a range that starts empty at `first_segment` reaches the true state.
  double predict_join_segment(double first_segment) const {
    return convergence_.advance_position(first_segment, kExpectedOverlapSegments);
  }

  struct Spread {
    /// At least one segment apart.
    std::vector<double> first_segments;
    /// Where the last range is when the others have joined.
    double end_segment = 0;
  };
  /// Places `range_count` ranges, the first at `first_segment`, so that each joins after `work`.
  Spread spread_ranges(double first_segment, std::size_t range_count, double work) const;
  /// The least `work` with which spread_ranges reaches `end_segment`.
  double find_range_work(double first_segment, std::size_t range_count, double end_segment) const;

 private:
  /// A positive rate that is constant on each of several equal slices. The outer two are unbounded.
  class StepFunction {
   public:
    StepFunction(std::vector<double> rates, double slice_length);

    /// From position 0.
    double get_integral(double position) const;
    /// The position whose integral exceeds that of `position` by `amount`, which may be negative.
    double advance_position(double position, double amount) const;

   private:
    std::vector<double> rates_;
    double slice_length_;
    /// By slice: the integral at its start.
    std::vector<double> integrals_;
  };

  StepFunction work_;
  /// How fast a range forgets its start, relative to the usual speed.
  StepFunction convergence_;
};

}  // namespace orbitwarp
