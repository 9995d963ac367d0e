// The two windowed maxima in the path model of BBR version 3.
#pragma once

#include <algorithm>
#include <array>

#include "orbitwarp/congestion_events.h"

namespace orbitwarp {

/// The greatest delivery rate of the current and the previous cycle of ProbeBW: `max_bw`.
class CycleBandwidthFilter {
 public:
  double get_maximum() const { return std::max(maxima_[0], maxima_[1]); }

  void add_sample(double segments_per_s) { maxima_[0] = std::max(maxima_[0], segments_per_s); }
  /// A cycle without a sample does not displace the previous one.
  void advance_cycle() {
    if (maxima_[0] > 0) maxima_ = {0, maxima_[0]};
  }

 private:
  std::array<double, 2> maxima_{};
};

/// By how many segments bursts of ACKs have exceeded the bandwidth: `extra_acked`.
class AckExcessFilter {
 public:
  /// The greatest excess of the last ten rounds.
  std::int32_t get_maximum() const { return maximum_; }

  void start_interval(TimeNs now_ns) {
    interval_start_ns_ = now_ns;
    interval_count_ = 0;
  }
  /// `forgets_past` leaves only the new round in the filter.
  void start_round(std::int64_t round, bool forgets_past) {
    if (forgets_past) round_maxima_ = {};
    round_index_ = round % round_maxima_.size();
    round_maxima_[round_index_] = 0;
    maximum_ = std::ranges::max(round_maxima_);
  }
  void record_ack(const AckEvent& ack, double segments_per_s, std::int32_t window) {
    double expected_count = segments_per_s * (ack.now_ns - interval_start_ns_) * (1.0 / kSecond);
    if (interval_count_ <= expected_count) {
      start_interval(ack.now_ns);
      expected_count = 0;
    }
    interval_count_ += ack.delivered_count;
    const auto excess_count =
        static_cast<std::int32_t>(std::min<double>(interval_count_ - expected_count, window));
    round_maxima_[round_index_] = std::max(round_maxima_[round_index_], excess_count);
    maximum_ = std::max(maximum_, excess_count);
  }

 private:
  TimeNs interval_start_ns_ = 0;
  std::int64_t interval_count_ = 0;
  std::int32_t maximum_ = 0;
  std::uint32_t round_index_ = 0;
  std::array<std::int32_t, 10> round_maxima_{};
};

}  // namespace orbitwarp
