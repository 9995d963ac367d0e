// journal/time-ranges.md has the measurements behind the constants.
#include "run/time_ranges/range_forecast.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {
namespace {

/// The share of a segment of mean load that goes to its plan, hand-off and checkpoint.
constexpr double kFixedWorkShare = 0.2;
/// The most by which a surge lengthens the overlap of two ranges.
constexpr double kMaxOverlapFactor = 2;

std::vector<double> list_work_rates(const TimeRangePlan& plan) {
  std::vector<double> rates(plan.load_percents.begin(), plan.load_percents.end());
  for (double& rate : rates) rate = kFixedWorkShare + (1 - kFixedWorkShare) * rate / 100;
  return rates;
}

/// A surge, which is load above the lower quartile, saturates queues, and those remember their
/// past.
std::vector<double> list_convergence_rates(const TimeRangePlan& plan) {
  std::vector<double> rates(plan.load_percents.begin(), plan.load_percents.end());
  std::vector<double> sorted = rates;
  std::ranges::sort(sorted);
  const double base_load = sorted[sorted.size() / 4];
  for (double& rate : rates)
    rate = rate <= base_load ? 1 : std::max(base_load / rate, 1 / kMaxOverlapFactor);
  return rates;
}

double get_slice_segments(const TimeRangePlan& plan) {
  return std::max<double>(plan.count_segments(), 1) / plan.load_percents.size();
}

}  // namespace

RangeForecast::StepFunction::StepFunction(std::vector<double> rates, double slice_length)
    : rates_(std::move(rates)), slice_length_(slice_length), integrals_(rates_.size()) {
  for (std::size_t slice = 1; slice < rates_.size(); ++slice)
    integrals_[slice] = integrals_[slice - 1] + rates_[slice - 1] * slice_length;
}

double RangeForecast::StepFunction::get_integral(double position) const {
  const std::size_t slice = std::clamp<double>(position / slice_length_, 0, rates_.size() - 1);
  return integrals_[slice] + rates_[slice] * (position - slice * slice_length_);
}

double RangeForecast::StepFunction::advance_position(double position, double amount) const {
  const double integral = get_integral(position) + amount;
  const std::size_t slice =
      std::upper_bound(integrals_.begin() + 1, integrals_.end(), integral) - integrals_.begin() - 1;
  return slice * slice_length_ + (integral - integrals_[slice]) / rates_[slice];
}

RangeForecast::RangeForecast(const TimeRangePlan& plan)
    : work_(list_work_rates(plan), get_slice_segments(plan)),
      convergence_(list_convergence_rates(plan), get_slice_segments(plan)) {}

RangeForecast::Spread RangeForecast::spread_ranges(double first_segment, std::size_t range_count,
                                                   double work) const {
  Spread spread;
  for (double segment = first_segment; spread.first_segments.size() < range_count;) {
    spread.first_segments.push_back(segment);
    spread.end_segment = work_.advance_position(segment, work);
    segment = std::max(
        segment + 1, convergence_.advance_position(spread.end_segment, -kExpectedOverlapSegments));
  }
  return spread;
}

double RangeForecast::find_range_work(double first_segment, std::size_t range_count,
                                      double end_segment) const {
  constexpr double kTolerance = 1e-4;
  double low_work = 0;
  double high_work = predict_work(first_segment, end_segment);
  while (high_work - low_work > kTolerance) {
    const double work = std::midpoint(low_work, high_work);
    const bool is_enough =
        spread_ranges(first_segment, range_count, work).end_segment >= end_segment;
    (is_enough ? high_work : low_work) = work;
  }
  return high_work;
}

}  // namespace orbitwarp
