#include "tools/compare/mean_estimate.h"

#include <algorithm>
#include <array>
#include <boost/math/distributions/students_t.hpp>
#include <boost/math/statistics/univariate_statistics.hpp>
#include <cmath>
#include <limits>
#include <vector>

namespace orbitwarp {
namespace {

/// The upper end of a two-sided 95% interval.
constexpr double kUpperProbability = 0.975;
/// A seed is a *tie* if its difference is at most this many standard deviations of the metric, and
/// at most one of the differences.
constexpr double kMaxTieDeviations = 0.001;

double get_t_quantile(std::size_t sample_count) {
  return boost::math::quantile(boost::math::students_t(sample_count - 1), kUpperProbability);
}

}  // namespace

bool MeanEstimate::is_significant() const { return half_width && std::abs(mean) > *half_width; }

MeanEstimate estimate_mean(const SeedValues& values) {
  std::vector<double> samples;
  for (const auto& [seed, value] : values) samples.push_back(value);
  const bool is_always_zero = std::ranges::all_of(samples, [](double value) { return value == 0; });
  if (samples.size() == 1) return {1, samples.front(), std::nullopt, is_always_zero};

  const auto [mean, variance] = boost::math::statistics::mean_and_sample_variance(samples);
  return {samples.size(), mean,
          get_t_quantile(samples.size()) * std::sqrt(variance / samples.size()), is_always_zero};
}

std::optional<MeanEstimate> estimate_paired_difference(const SeedValues& values,
                                                       const SeedValues& baseline) {
  SeedValues differences;
  std::array<std::vector<double>, 2> paired_values;
  double least_difference = std::numeric_limits<double>::infinity();
  for (const auto& [seed, value] : values) {
    if (!baseline.contains(seed)) continue;
    paired_values[0].push_back(value);
    paired_values[1].push_back(baseline.at(seed));
    differences[seed] = value - baseline.at(seed);
    least_difference = std::min(least_difference, std::abs(differences[seed]));
  }
  if (differences.empty()) return std::nullopt;
  MeanEstimate estimate = estimate_mean(differences);
  if (!estimate.half_width) return estimate;

  using boost::math::statistics::sample_variance;
  const std::size_t count = estimate.sample_count;
  const double deviation =
      std::sqrt((sample_variance(paired_values[0]) + sample_variance(paired_values[1])) / 2);
  const double difference_deviation =
      *estimate.half_width / get_t_quantile(count) * std::sqrt(count);
  if (least_difference > std::min(kMaxTieDeviations * deviation, difference_deviation))
    return estimate;
  // A tie shows that the setting acts only under some seeds, so the sample may lack the large
  // differences. The interval allows for one of `deviation` (journal/start-times.md).
  estimate.half_width = std::hypot(*estimate.half_width, get_t_quantile(count) * deviation / count);
  // Equal values in all runs do not bound the effect of a rare event.
  if (estimate.half_width == 0) estimate.half_width.reset();
  return estimate;
}

}  // namespace orbitwarp
