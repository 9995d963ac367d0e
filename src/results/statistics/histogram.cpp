#include "results/statistics/histogram.h"

#include <numeric>

namespace orbitwarp {

std::uint64_t Histogram::get_bucket_start_ns(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket >> kPrecisionBits, 1) - 1;
  return (bucket - (shift << kPrecisionBits)) << shift;
}

void Histogram::merge(const Histogram& other) {
  summary.merge(other.summary);
  for (std::size_t bucket = 0; bucket < other.counts.size(); ++bucket) {
    add_to_bucket(bucket, other.counts[bucket]);
  }
}

std::uint64_t Histogram::count_durations() const {
  return std::reduce(counts.begin(), counts.end());
}

std::uint64_t Histogram::compute_quantile_ns(unsigned numerator, unsigned denominator) const {
  __uint128_t rank = std::max<std::uint64_t>(
      (__uint128_t{count_durations()} * numerator + denominator - 1) / denominator, 1);
  std::size_t bucket = 0;
  for (; rank > counts[bucket]; ++bucket) rank -= counts[bucket];
  const std::uint64_t lowest_ns = std::max(get_bucket_start_ns(bucket), summary.min_ns);
  const std::uint64_t highest_ns = std::min(get_bucket_start_ns(bucket + 1) - 1, summary.max_ns);
  return lowest_ns + (highest_ns - lowest_ns) * (2 * rank - 1) / counts[bucket] / 2;
}

}  // namespace orbitwarp
