#pragma once

#include <algorithm>
#include <vector>

namespace orbitwarp {

/// The lower median, or 0 if `values` is empty.
inline double compute_median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace orbitwarp
