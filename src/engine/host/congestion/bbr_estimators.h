// The measurements on which BBR bases its model of the path. Rates are in segments per nanosecond.
#pragma once

#include <array>

#include "base/prefetch.h"
#include "engine/host/tcp/segment_window.h"

namespace orbitwarp {

/// Measures the delivery rate during the flight of each segment
/// (draft-cheng-iccrg-delivery-rate-estimation).
class DeliveryRateSampler {
 public:
  struct Sample {
    /// The total when the newest reported segment was sent.
    std::int64_t prior_delivered = -1;
    /// 0 if the ACK gives no valid sample.
    double rate = 0;
    TimeNs interval_ns = 0;
  };

  std::int64_t get_total_delivered() const { return current_.total_delivered; }

  void prefetch_entries() const {
    prefetch(&segments_[segments_.get_begin() + 1]);
    prefetch(&segments_[segments_.get_begin() + 2]);
    prefetch(&segments_[segments_.get_end()]);
    prefetch(&segments_[segments_.get_end() + 1]);
  }
  void record_transmission(TimeNs now_ns, SegmentNumber segment);
  Sample record_ack(const AckEvent& ack);
  void release_memory() { segments_.release_memory(); }
  void serialize_state(TcpStateArchive& archive);

 private:
  struct Progress {
    std::int64_t total_delivered;
    /// When the most recently delivered segment was sent, and when it was acknowledged.
    TimeNs sent_ns;
    TimeNs delivered_ns;
  };

  Progress current_{};
  /// `current_` at the latest transmission of each outstanding segment.
  SegmentWindow<Progress, 1> segments_;
};

/// The greatest rate of the ten rounds up to that of the latest sample.
class BandwidthFilter {
 public:
  double get_maximum() const { return maximum_; }

  void add_sample(std::int64_t round, double rate);
  void serialize_state(TcpStateArchive& archive);

 private:
  static constexpr std::int64_t kRoundCount = 10;

  double maximum_ = 0;
  std::int64_t round_ = 0;
  std::array<double, kRoundCount> round_maxima_{};
};

/// Estimates by how many segments bursts of ACKs exceed the bandwidth. The window must cover the
/// pauses between those bursts.
class AckAggregationFilter {
 public:
  /// The maximum of the last five to ten rounds.
  std::int32_t get_excess_count() const { return std::max(maxima_[0], maxima_[1]); }

  void record_ack(const AckEvent& ack, std::int64_t round, double bandwidth, std::int32_t window);

 private:
  TimeNs burst_start_ns_ = 0;
  std::int64_t burst_count_ = 0;
  std::int64_t period_ = 0;
  /// Of the current and the previous period.
  std::array<std::int32_t, 2> maxima_{};
};

/// Linux's long-term bandwidth estimate: two consecutive intervals with heavy loss and a similar
/// delivery rate are attributed to a traffic policer, whose rate then applies for 48 rounds.
class PolicerDetector {
 public:
  /// 0 unless a policer is presumed.
  double get_policed_rate() const { return is_policed_ ? rate_ : 0; }

  /// Returns true if the policed rate has just expired.
  bool count_round(bool is_probing_bandwidth);
  void record_segments(TimeNs now_ns, std::int32_t delivered_count, std::int32_t lost_count);
  void serialize_state(TcpStateArchive& archive);

 private:
  void start_interval(TimeNs now_ns);

  /// Infinite until a loss starts an interval.
  TimeNs interval_start_ns_ = kInfiniteTime;
  std::int64_t delivered_count_ = 0;
  std::int64_t lost_count_ = 0;
  /// Of the previous interval, or of the policer.
  double rate_ = 0;
  std::int32_t round_count_ = 0;
  bool is_policed_ = false;
};

}  // namespace orbitwarp
