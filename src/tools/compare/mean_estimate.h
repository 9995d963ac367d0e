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
  /// Half the width of the 95% confidence interval. Absent for a single sample.
  std::optional<double> half_width;

  /// True if there is an interval, and it excludes 0.
  bool is_significant() const;
};

/// `values` must not be empty.
MeanEstimate estimate_mean(const SeedValues& values);

/// The mean of `values` minus `baseline` over the seeds that both have. Absent if there are none.
std::optional<MeanEstimate> estimate_paired_difference(const SeedValues& values,
                                                       const SeedValues& baseline);

}  // namespace orbitwarp
