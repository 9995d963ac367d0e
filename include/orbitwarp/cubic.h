// The algorithm `cubic`, from which a plugin can derive a variant.
#pragma once

#include "orbitwarp/loss_based_control.h"

namespace orbitwarp {

/// Detects that slow start has filled the path, as Linux's HyStart does: the closely spaced ACKs at
/// the start of a round trip last half the least RTT, or the RTT of a whole round has risen.
class HyStart {
 public:
  /// Requires an RTT sample in `ack`. Unless `is_sampled`, the ACK can only start a round.
  bool detect_full_path(const AckEvent& ack, TimeNs min_rtt_ns, bool is_sampled) {
    if (ack.outstanding.begin > round_end_) {
      *this = {};
      round_end_ = ack.outstanding.end;
      round_start_ns_ = train_end_ns_ = ack.now_ns;
    }
    if (!is_sampled) return false;
    if (ack.now_ns - train_end_ns_ <= kMaxAckTrainGapNs) train_end_ns_ = ack.now_ns;
    round_min_rtt_ns_ = std::min(round_min_rtt_ns_, ack.shortest_rtt_ns);
    ++sample_count_;
    const TimeNs rise_ns = std::clamp(min_rtt_ns / 8, 4 * kMillisecond, 16 * kMillisecond);
    return train_end_ns_ - round_start_ns_ > (min_rtt_ns + kMillisecond) / 2 ||
           (sample_count_ > kMinSampleCount && round_min_rtt_ns_ > min_rtt_ns + rise_ns);
  }

 private:
  static constexpr std::int64_t kMinSampleCount = 8;
  static constexpr TimeNs kMaxAckTrainGapNs = 2 * kMillisecond;

  SegmentNumber round_end_ = 0;
  TimeNs round_start_ns_ = 0;
  TimeNs train_end_ns_ = 0;
  TimeNs round_min_rtt_ns_ = kInfiniteTime;
  std::int64_t sample_count_ = 0;
};

/// CUBIC (RFC 9438), with Linux's choices. docs/tcp.md lists them.
class Cubic : public LossBasedControl {
 public:
  /// Takes CongestionConnection::is_persistent.
  explicit Cubic(bool is_persistent) : is_persistent_(is_persistent) {}

  [[gnu::flatten]] void handle_ack(const AckEvent& ack) override {
    // The queue that caused a loss inflates the samples of the next second.
    if (ack.shortest_rtt_ns > 0 && ack.now_ns - stage_start_ns_ >= kSecond) {
      if (min_rtt_ns_ == 0 || ack.shortest_rtt_ns < min_rtt_ns_) min_rtt_ns_ = ack.shortest_rtt_ns;
      if (is_in_slow_start() && !is_hystart_finished_ && !ack.is_reducing() &&
          hystart_.detect_full_path(ack, min_rtt_ns_,
                                    !is_persistent_ || window_ >= kMinHyStartWindow) &&
          window_ >= kMinHyStartWindow) {
        is_hystart_finished_ = true;
        end_slow_start();
      }
    }
    LossBasedControl::handle_ack(ack);
  }

  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override {
    LossBasedControl::handle_timeout(now_ns, in_flight_count, lost_count, is_new_congestion);
    stage_start_ns_ = kNoStage;
    min_rtt_ns_ = 0;
    max_window_ = 0;
    is_hystart_finished_ = false;
    hystart_ = {};
  }

  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override {
    LossBasedControl::end_idle_period(now_ns, idle_ns, timeout_count);
    // The cubic function does not advance while the connection is idle.
    if (stage_start_ns_ != kNoStage) stage_start_ns_ = std::min(stage_start_ns_ + idle_ns, now_ns);
  }

  void declare_state(StateArchive& archive) override { transfer_state(archive); }
  void transfer_state(auto& archive) {
    LossBasedControl::transfer_state(archive);
    archive(stage_start_ns_, min_rtt_ns_, plateau_s_, reno_window_, max_window_, plateau_window_,
            is_hystart_finished_, hystart_);
  }

 protected:
  std::int32_t handle_congestion(TimeNs /*now_ns*/, CongestionSignal /*signal*/) override {
    stage_start_ns_ = kNoStage;
    // Fast convergence: a flow whose share is shrinking aims lower.
    max_window_ = window_ < max_window_ ? window_ * (100 + kBetaPercent) / 200 : window_;
    return window_ * kBetaPercent / 100;
  }

  std::int32_t avoid_congestion(TimeNs now_ns, std::int32_t segment_count) override {
    if (stage_start_ns_ == kNoStage) start_stage(now_ns);
    reno_window_ += kRenoFriendlyAlpha * segment_count / window_;
    const double offset_s = (now_ns + min_rtt_ns_ - stage_start_ns_) * (1.0 / kSecond) - plateau_s_;
    const std::int64_t cubic_window =
        plateau_window_ +
        static_cast<std::int64_t>(kCubicCoefficient * offset_s * offset_s * offset_s);
    const std::int64_t target = std::max(cubic_window, static_cast<std::int64_t>(reno_window_));
    const double min_increase =
        max_window_ == 0 ? kMinGrowthWithoutMaximum * window_ : kMinIncrease;
    return static_cast<std::int32_t>(
        window_ / std::clamp<double>(target - window_, min_increase, kMaxGrowth * window_));
  }

 private:
  static constexpr TimeNs kNoStage = -kInfiniteTime;
  static constexpr std::int32_t kMinHyStartWindow = 16;
  /// C, in segments per cubed second.
  static constexpr double kCubicCoefficient = 0.4;
  static constexpr std::int32_t kBetaPercent = 70;
  static constexpr double kRenoFriendlyAlpha = 3.0 * (100 - kBetaPercent) / (100 + kBetaPercent);
  /// Bounds of the growth per round trip: in segments, and as shares of the window.
  static constexpr double kMinIncrease = 0.01;
  static constexpr double kMinGrowthWithoutMaximum = 0.05;
  static constexpr double kMaxGrowth = 0.5;

  void start_stage(TimeNs now_ns) {
    stage_start_ns_ = now_ns;
    reno_window_ = window_;
    plateau_window_ = std::max(max_window_, window_);
    plateau_s_ = math::cbrt((plateau_window_ - window_) / kCubicCoefficient);
  }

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
