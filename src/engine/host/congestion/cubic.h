#pragma once

#include "engine/host/congestion/loss_based_control.h"

namespace orbitwarp {

/// Detects that slow start has filled the path, as Linux's HyStart does: the closely spaced ACKs at
/// the start of a round trip last half the least RTT, or the RTT of a whole round has risen.
class HyStart {
 public:
  /// Requires an RTT sample in `ack`. Unless `is_sampled`, the ACK can only start a round.
  bool detect_full_path(const AckEvent& ack, TimeNs min_rtt_ns, bool is_sampled);

 private:
  SegmentNumber round_end_ = 0;
  TimeNs round_start_ns_ = 0;
  TimeNs train_end_ns_ = 0;
  TimeNs round_min_rtt_ns_ = kInfiniteTime;
  std::int64_t sample_count_ = 0;
};

/// CUBIC (RFC 9438), with Linux's choices. docs/tcp.md lists them.
class Cubic final : public LossBasedControl {
 public:
  explicit Cubic(bool is_persistent = false) : is_persistent_(is_persistent) {}

  void handle_ack(const AckEvent& ack) override;
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override;
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override;
  void serialize_state(TcpStateArchive& archive) override;

 private:
  static constexpr TimeNs kNoStage = -kInfiniteTime;

  std::int32_t handle_congestion() override;
  std::int32_t avoid_congestion(TimeNs now_ns, std::int32_t segment_count) override;
  void start_stage(TimeNs now_ns);

  /// When the current congestion avoidance stage began.
  TimeNs stage_start_ns_ = kNoStage;
  /// Since the latest timeout. 0 without a sample.
  TimeNs min_rtt_ns_ = 0;
  /// K and W_est of the RFC.
  double plateau_s_ = 0;
  double reno_window_ = 0;
  /// W_max of the RFC. 0 at the start and after a timeout.
  std::int32_t max_window_ = 0;
  /// The value of the cubic function at `plateau_s_`.
  std::int32_t plateau_window_ = 0;
  bool is_hystart_finished_ = false;
  /// HyStart then takes no samples while the window is too small to end slow start. That delays its
  /// decision by a round after an idle period, when the least RTT is that of an earlier path.
  bool is_persistent_;
  HyStart hystart_;
};

}  // namespace orbitwarp
