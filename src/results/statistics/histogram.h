#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <vector>

namespace orbitwarp {

/// The sum and the extremes of a set of durations.
struct DurationSummary {
  __uint128_t sum_ns = 0;
  std::uint64_t min_ns = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max_ns = 0;

  void merge(const DurationSummary& other) {
    sum_ns += other.sum_ns;
    min_ns = std::min(min_ns, other.min_ns);
    max_ns = std::max(max_ns, other.max_ns);
  }
};

/// A log-linear histogram of durations below 2^63 ns. A bucket is at most 1/256 of its values wide.
struct Histogram {
  static constexpr unsigned kPrecisionBits = 8;
  static constexpr std::size_t kMaxBucketCount = std::size_t{64 - kPrecisionBits} << kPrecisionBits;

  DurationSummary summary;
  /// By bucket, up to the last one that is not empty.
  std::vector<std::uint64_t> counts;

  static std::size_t get_bucket(std::uint64_t duration_ns) {
    const std::size_t shift =
        63 ^ static_cast<unsigned>(std::countl_zero(duration_ns >> kPrecisionBits | 1));
    return (shift << kPrecisionBits) + (duration_ns >> shift);
  }
  static std::uint64_t get_bucket_start_ns(std::size_t bucket);

  void add_to_bucket(std::size_t bucket, std::uint64_t count) {
    if (bucket >= counts.size()) [[unlikely]] {
      counts.resize(bucket + 1);
    }
    counts[bucket] += count;
  }
  void add_duration(std::uint64_t duration_ns) {
    summary.sum_ns += duration_ns;
    const std::size_t bucket = get_bucket(duration_ns);
    // The buckets up to that of the maximum exist.
    if (duration_ns < summary.min_ns || duration_ns > summary.max_ns) [[unlikely]] {
      summary.merge({0, duration_ns, duration_ns});
      return add_to_bucket(bucket, 1);
    }
    ++counts[bucket];
  }
  void merge(const Histogram& other);

  std::uint64_t count_durations() const;
  /// The nearest-rank quantile, interpolated within its bucket. Requires a duration.
  std::uint64_t compute_quantile_ns(unsigned numerator, unsigned denominator = 1000) const;
};

}  // namespace orbitwarp
