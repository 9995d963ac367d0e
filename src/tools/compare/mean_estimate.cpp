#include "tools/compare/mean_estimate.h"

#include <boost/math/distributions/students_t.hpp>
#include <boost/math/statistics/univariate_statistics.hpp>
#include <cmath>
#include <vector>

namespace orbitwarp {
namespace {

/// The upper end of a two-sided 95% interval.
constexpr double kUpperProbability = 0.975;

}  // namespace

bool MeanEstimate::is_significant() const { return half_width && std::abs(mean) > *half_width; }

MeanEstimate estimate_mean(const SeedValues& values) {
  std::vector<double> samples;
  for (const auto& [seed, value] : values) samples.push_back(value);
  if (samples.size() == 1) return {1, samples.front()};

  const auto [mean, variance] = boost::math::statistics::mean_and_sample_variance(samples);
  const double quantile =
      boost::math::quantile(boost::math::students_t(samples.size() - 1), kUpperProbability);
  return {samples.size(), mean, quantile * std::sqrt(variance / samples.size())};
}

std::optional<MeanEstimate> estimate_paired_difference(const SeedValues& values,
                                                       const SeedValues& baseline) {
  SeedValues differences;
  for (const auto& [seed, value] : values) {
    if (baseline.contains(seed)) differences[seed] = value - baseline.at(seed);
  }
  if (differences.empty()) return std::nullopt;
  return estimate_mean(differences);
}

}  // namespace orbitwarp
