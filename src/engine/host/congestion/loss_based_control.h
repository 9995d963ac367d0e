#pragma once

#include "engine/host/congestion/congestion_control.h"

namespace orbitwarp {

/// What NewReno and CUBIC share: slow start, proportional rate reduction (PRR, RFC 6937) during
/// fast recovery, and undoing a reduction. They are not paced.
class LossBasedControl : public CongestionControl {
 public:
  TimeNs handle_transmission(TimeNs now_ns, SegmentNumber segment) final;
  void handle_ack(const AckEvent& ack) override;
  void begin_fast_recovery() final;
  void handle_reordering_timeout(std::int32_t in_flight_count) final;
  void end_fast_recovery() final { window_ = slow_start_threshold_; }
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override;
  void undo_reduction() final;
  bool is_in_slow_start() const final { return window_ < slow_start_threshold_; }
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override;
  void serialize_state(TcpStateArchive& archive) override;

 protected:
  /// Returns the slow start threshold after a loss at the current window.
  virtual std::int32_t handle_congestion() = 0;
  /// Advances congestion avoidance by `segment_count` deliveries. Returns how many deliveries it
  /// currently takes to add one segment to the window.
  virtual std::int32_t avoid_congestion(TimeNs now_ns, std::int32_t segment_count) = 0;

  void end_slow_start() { slow_start_threshold_ = window_; }

 private:
  void grow_window(TimeNs now_ns, std::int32_t segment_count);
  void reduce_threshold();
  /// `is_safe_ack` means that the ACK advanced and revealed no further loss.
  void reduce_proportionally(std::int32_t delivered_count, std::int32_t in_flight_count,
                             bool is_safe_ack);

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
