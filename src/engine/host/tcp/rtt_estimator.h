#pragma once

#include <algorithm>
#include <cstdlib>

#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

/// The smoothed and the least RTT, and the retransmission timeout (RTO). It follows RFC 6298 with
/// Linux's changes: `min_rto_ns` bounds the margin above the smoothed RTT, not the sum, and that
/// margin shrinks only once per round trip.
class RttEstimator {
 public:
  explicit RttEstimator(TimeNs min_rto_ns) : min_rto_ns_(min_rto_ns) { set_rto(kSecond); }

  /// 0 before the first sample.
  TimeNs get_smoothed_rtt_ns() const { return smoothed_rtt_ns_; }
  /// Of the current and the previous period of kMinRttPeriodNs.
  TimeNs get_min_rtt_ns() const { return min_rtt_ns_; }
  TimeNs get_rto_ns() const { return rto_ns_; }

  /// `outstanding` is the range of unacknowledged segments.
  void add_sample(TimeNs rtt_ns, SegmentRange outstanding) {
    update_averages(rtt_ns);
    round_margin_ns_ = std::max({round_margin_ns_, 4 * deviation_ns_, min_rto_ns_});
    margin_ns_ = std::max(margin_ns_, round_margin_ns_);
    if (outstanding.begin > round_end_) {
      margin_ns_ -= (margin_ns_ - round_margin_ns_) / 4;
      round_margin_ns_ = 0;
      round_end_ = outstanding.end;
    }
    set_rto(smoothed_rtt_ns_ + margin_ns_);
  }

  void update_min_rtt(TimeNs now_ns, TimeNs rtt_ns) {
    period_min_rtt_ns_ = std::min(period_min_rtt_ns_, rtt_ns);
    min_rtt_ns_ = std::min(min_rtt_ns_, rtt_ns);
    if (now_ns < period_end_ns_) return;
    min_rtt_ns_ = period_min_rtt_ns_;
    period_min_rtt_ns_ = rtt_ns;
    period_end_ns_ = now_ns + kMinRttPeriodNs;
  }

  /// Lasts until the next sample.
  void double_rto() { set_rto(2 * rto_ns_); }

 private:
  static constexpr TimeNs kMaxRtoNs = 60 * kSecond;
  static constexpr TimeNs kMinRttPeriodNs = 150 * kSecond;

  void set_rto(TimeNs rto_ns) { rto_ns_ = std::max(min_rto_ns_, std::min(rto_ns, kMaxRtoNs)); }

  void update_averages(TimeNs rtt_ns) {
    if (smoothed_rtt_ns_ == 0) {
      smoothed_rtt_ns_ = rtt_ns;
      deviation_ns_ = rtt_ns / 2;
      return;
    }
    const TimeNs error_ns = rtt_ns - smoothed_rtt_ns_;
    const TimeNs excess_ns = std::abs(error_ns) - deviation_ns_;
    // A falling RTT is no reason for a longer timeout, so it has an eighth of the gain.
    deviation_ns_ += error_ns < -deviation_ns_ ? excess_ns / 32 : excess_ns / 4;
    smoothed_rtt_ns_ += error_ns / 8;
  }

  TimeNs min_rto_ns_;
  TimeNs smoothed_rtt_ns_ = 0;
  TimeNs deviation_ns_ = 0;
  TimeNs margin_ns_ = 0;
  /// The largest margin that a sample required in the round trip that lasts until `round_end_`.
  TimeNs round_margin_ns_ = 0;
  SegmentNumber round_end_ = 0;
  TimeNs rto_ns_ = 0;
  TimeNs min_rtt_ns_ = kInfiniteTime;
  TimeNs period_min_rtt_ns_ = kInfiniteTime;
  TimeNs period_end_ns_ = 0;
};

}  // namespace orbitwarp
