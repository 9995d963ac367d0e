#pragma once

#include <algorithm>

#include "orbitwarp/congestion.h"

namespace orbitwarp {

/// What NewReno and CUBIC share: slow start, proportional rate reduction (PRR, RFC 6937), undoing a
/// reduction, and the restart after an idle period. A derived class that overrides one of the
/// public functions calls this one's too.
class LossBasedControl : public CongestionControl {
 public:
  TimeNs handle_transmission(TimeNs now_ns, SegmentNumber /*segment*/) override {
    ++prr_sent_count_;
    return now_ns;
  }

  void handle_ack(const AckEvent& ack) override {
    if (ack.delivered_count == 0) return;
    if (ack.is_reducing()) {
      reduce_proportionally(ack.delivered_count, ack.in_flight_count,
                            ack.acked_count > 0 && ack.lost_count == 0);
      return;
    }
    // On a path that reorders, a SACK is progress and no sign of loss.
    const bool is_progress =
        ack.acked_count > 0 || (ack.has_seen_reordering && ack.newest_segment != kNoSegment);
    if (is_progress && ack.is_window_limited) grow_window(ack.now_ns, ack.delivered_count);
  }

  void begin_reduction(TimeNs now_ns, CongestionSignal signal) override {
    reduce_threshold(now_ns, signal);
  }
  void handle_reordering_timeout(std::int32_t in_flight_count) override {
    reduce_proportionally(1, in_flight_count, false);
  }
  void end_reduction() override { window_ = slow_start_threshold_; }

  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t /*lost_count*/,
                      bool is_new_congestion) override {
    if (is_new_congestion) reduce_threshold(now_ns, CongestionSignal::kLoss);
    window_ = in_flight_count + 1;
  }

  void undo_reduction() override {
    window_ = std::max(window_, prior_window_);
    slow_start_threshold_ = std::max(slow_start_threshold_, prior_threshold_);
  }

  bool is_in_slow_start() const final { return window_ < slow_start_threshold_; }

  /// RFC 2861.
  void end_idle_period(TimeNs /*now_ns*/, TimeNs /*idle_ns*/, std::int64_t timeout_count) override {
    if (timeout_count == 0) return;
    slow_start_threshold_ = std::max(slow_start_threshold_, window_ * 3 / 4);
    window_ = std::max(window_ >> std::min<std::int64_t>(timeout_count, 31),
                       std::min(window_, kInitialWindow));
  }

  void declare_state(StateArchive& archive) override { transfer_state(archive); }
  /// The same for any kind of archive.
  void transfer_state(auto& archive) {
    archive(window_, slow_start_threshold_, growth_credit_, prior_window_, prior_threshold_,
            prr_delivered_count_, prr_sent_count_);
  }

 protected:
  /// Returns the slow start threshold after congestion at the current window. Less than 2 means 2.
  virtual std::int32_t handle_congestion(TimeNs now_ns, CongestionSignal signal) = 0;
  /// Advances congestion avoidance by `segment_count` deliveries. Returns how many deliveries it
  /// currently takes to add one segment to the window. Less than 1 means 1.
  virtual std::int32_t avoid_congestion(TimeNs now_ns, std::int32_t segment_count) = 0;

  std::int32_t get_slow_start_threshold() const { return slow_start_threshold_; }
  void end_slow_start() { slow_start_threshold_ = window_; }

 private:
  void grow_window(TimeNs now_ns, std::int32_t segment_count) {
    const std::int32_t slow_start_count =
        std::clamp(slow_start_threshold_ - window_, 0, segment_count);
    window_ += slow_start_count;
    segment_count -= slow_start_count;
    if (segment_count == 0) return;
    const std::int32_t deliveries_per_segment =
        std::clamp(avoid_congestion(now_ns, segment_count), 1, kMaxDeliveriesPerSegment);
    // Credit from a time of slower growth is worth at most one segment.
    growth_credit_ = std::min(growth_credit_, deliveries_per_segment) + segment_count;
    window_ = std::min(window_ + growth_credit_ / deliveries_per_segment, kMaxWindowSegments);
    growth_credit_ %= deliveries_per_segment;
  }

  void reduce_threshold(TimeNs now_ns, CongestionSignal signal) {
    prior_window_ = window_;
    prior_threshold_ = std::max(slow_start_threshold_, window_ * 3 / 4);
    slow_start_threshold_ = std::clamp(handle_congestion(now_ns, signal), 2, kMaxWindowSegments);
    growth_credit_ = 0;
    prr_delivered_count_ = 0;
    prr_sent_count_ = 0;
  }

  /// `is_safe_ack` means that the ACK advanced and revealed no further loss.
  void reduce_proportionally(std::int32_t delivered_count, std::int32_t in_flight_count,
                             bool is_safe_ack) {
    prr_delivered_count_ += delivered_count;
    std::int64_t window = in_flight_count;
    if (in_flight_count > slow_start_threshold_) {
      // prior_window_ is 0 if a derived class has withheld begin_reduction.
      const std::int64_t permitted_count =
          (prr_delivered_count_ * slow_start_threshold_ - 1) / std::max(prior_window_, 1) + 1;
      window += permitted_count - prr_sent_count_;
    } else {
      window += std::max<std::int64_t>(prr_delivered_count_ - prr_sent_count_, delivered_count);
      window = std::min<std::int64_t>(window + (is_safe_ack ? 1 : 0), slow_start_threshold_);
    }
    // The first retransmission is always permitted.
    window_ = std::max<std::int64_t>(window, in_flight_count + (prr_sent_count_ == 0 ? 1 : 0));
  }

  /// Keeps `growth_credit_` from overflowing.
  static constexpr std::int32_t kMaxDeliveriesPerSegment = 1 << 30;

  std::int32_t slow_start_threshold_ = kMaxWindowSegments;
  /// Delivered in congestion avoidance since the window last grew.
  std::int32_t growth_credit_ = 0;
  /// What undo_reduction restores.
  std::int32_t prior_window_ = 0;
  std::int32_t prior_threshold_ = 0;
  /// Since the latest reduction began.
  std::int64_t prr_delivered_count_ = 0;
  std::int64_t prr_sent_count_ = 0;
};

}  // namespace orbitwarp
