// Means with Student-t confidence intervals.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace orbitwarp {

/// One value of a metric per seed.
using SeedValues = std::map<std::uint64_t, double>;

struct MeanEstimate {
  std::size_t sample_count = 0;
  double mean = 0;
  /// Half the width of the 95% confidence interval. Absent if the samples cannot give one.
  std::optional<double> half_width;
  /// True if every sample is 0.
  bool is_always_zero = false;

  /// True if there is an interval, and it excludes 0.
  bool is_significant() const;
};

/// `values` must not be empty.
MeanEstimate estimate_mean(const SeedValues& values);

/// The mean of `values` minus `baseline` over the seeds that both have. Absent if there are none.
/// The interval is that of the paired t-test, and wider if a seed has nearly equal values. There is
/// none if all values are equal.
std::optional<MeanEstimate> estimate_paired_difference(const SeedValues& values,
                                                       const SeedValues& baseline);

}  // namespace orbitwarp
