#include "engine/host/congestion/bbr.h"

#include <numbers>

#include "base/random.h"

namespace orbitwarp {
namespace {

constexpr double kHighGain = 2 / std::numbers::ln2;
constexpr double kProbeBandwidthWindowGain = 2;
constexpr std::array<double, 8> kPacingGainCycle = {1.25, 0.75, 1, 1, 1, 1, 1, 1};
/// Pacing 1% below the estimate drains the bottleneck's queue.
constexpr double kPacingMargin = 0.99;
constexpr std::int32_t kMinPipeWindow = 4;
/// Linux's bounds of the send quantum, 1.2 Mbit/s and 64 KiB, for segments of 1,160 bytes.
constexpr double kMinRateForTwoSegments = 130.0 / kSecond;
constexpr double kMaxSendQuantum = 56;
constexpr double kFullPipeGrowth = 1.25;
constexpr int kFullPipeRounds = 3;
constexpr TimeNs kMinRttLifetimeNs = 10 * kSecond;
/// In place of the time of the least RTT: the next sample replaces it, without a ProbeRTT.
constexpr TimeNs kExpiredWhileIdle = -kInfiniteTime;
constexpr TimeNs kProbeRttDurationNs = 200 * kMillisecond;
constexpr TimeNs kMaxAggregationNs = 100 * kMillisecond;

}  // namespace

void Bbr::finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) {
  window_ = window;
  min_rtt_ns_ = rtt_ns;
  min_rtt_updated_ns_ = now_ns;
  pacing_rate_ = kPacingMargin * kHighGain * window / rtt_ns;
}

TimeNs Bbr::handle_transmission(TimeNs now_ns, SegmentNumber segment) {
  sampler_.record_transmission(now_ns, segment);
  if (unpaced_count_ == 0) return now_ns + static_cast<TimeNs>(1 / pacing_rate_);
  --unpaced_count_;
  return now_ns;
}

[[gnu::flatten]] void Bbr::handle_ack(const AckEvent& ack) {
  const DeliveryRateSampler::Sample sample = sampler_.record_ack(ack);
  if (!ack.has_unsent_data) mark_application_limited(ack);
  if (sample.rate > 0) update_bandwidth(ack, sample);
  policer_.record_segments(ack.now_ns, ack.delivered_count, ack.lost_count);
  if (mode_ == Mode::kProbeBandwidth && is_phase_finished(ack)) start_phase(ack, phase_ + 1);
  if (mode_ == Mode::kStartup && is_pipe_full()) mode_ = Mode::kDrain;
  if (mode_ == Mode::kDrain && ack.in_flight_count <= compute_target(1)) {
    enter_probe_bandwidth(ack);
  }
  update_min_rtt(ack);
  if (mode_ == Mode::kProbeRtt) probe_rtt(ack);

  const double rate = kPacingMargin * get_pacing_gain() * get_bandwidth();
  if (rate > (is_pipe_full() ? 0 : pacing_rate_)) pacing_rate_ = rate;
  if (ack.delivered_count > 0) update_window(ack);
  if (mode_ == Mode::kProbeRtt) window_ = std::min(window_, kMinPipeWindow);
}

void Bbr::handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                         bool is_new_congestion) {
  if (is_new_congestion) save_window();
  window_ = in_flight_count + 1;
  recovery_phase_ = RecoveryPhase::kTimeoutRecovery;
  full_bandwidth_ = 0;
  policer_.record_segments(now_ns, 0, lost_count);
}

void Bbr::undo_reduction() {
  full_bandwidth_ = 0;
  policer_ = {};
}

void Bbr::end_idle_period(TimeNs now_ns, TimeNs /*idle_ns*/, std::int64_t /*timeout_count*/) {
  if (mode_ == Mode::kProbeBandwidth && get_bandwidth() > 0) {
    pacing_rate_ = kPacingMargin * get_bandwidth();
  } else if (mode_ == Mode::kProbeRtt && now_ns > probe_rtt_end_ns_) {
    AckEvent restart;
    restart.now_ns = now_ns;
    finish_probe_rtt(restart);
  }
  if (now_ns + min_rtt_ns_ > min_rtt_updated_ns_ + kMinRttLifetimeNs)
    min_rtt_updated_ns_ = kExpiredWhileIdle;
}

void Bbr::handle_application_limit(std::int32_t in_flight_count) {
  // Segments of the previous range may be in flight for up to a window after its end.
  const std::int64_t total_delivered = sampler_.get_total_delivered();
  if (in_flight_count == 0 || total_delivered >= limited_end_ + window_)
    limited_begin_ = total_delivered;
  limited_end_ = total_delivered + in_flight_count + 1;
}

void Bbr::transfer_state(TcpStateArchive& archive) {
  archive(window_, round_count_, round_start_delivered_, pacing_rate_, full_bandwidth_, min_rtt_ns_,
          min_rtt_updated_ns_, phase_start_ns_, probe_rtt_end_ns_, probe_rtt_round_, limited_begin_,
          limited_end_, saved_window_, phase_, plateau_round_count_, unpaced_count_, mode_,
          recovery_phase_, is_conserving_packets_, aggregation_);
  sampler_.serialize_state(archive);
  policer_.serialize_state(archive);
  bandwidth_.serialize_state(archive);
}

bool Bbr::is_pipe_full() const { return plateau_round_count_ >= kFullPipeRounds; }

double Bbr::get_bandwidth() const {
  return policer_.get_policed_rate() > 0 ? policer_.get_policed_rate() : bandwidth_.get_maximum();
}

double Bbr::get_pacing_gain() const {
  if (mode_ == Mode::kStartup) return kHighGain;
  if (mode_ == Mode::kDrain) return 1 / kHighGain;
  return mode_ == Mode::kProbeRtt || policer_.get_policed_rate() > 0 ? 1 : kPacingGainCycle[phase_];
}

std::int32_t Bbr::get_send_quantum() const {
  if (pacing_rate_ < kMinRateForTwoSegments) return 1;
  return static_cast<std::int32_t>(std::clamp(pacing_rate_ * kMillisecond, 2.0, kMaxSendQuantum));
}

std::int32_t Bbr::compute_target(double gain) const {
  const double product = std::min<double>(gain * get_bandwidth() * min_rtt_ns_, kMaxWindowSegments);
  const std::int32_t target = static_cast<std::int32_t>(product) + 1 + 3 * get_send_quantum();
  // An even window avoids a delayed ACK, and two more segments let a small window probe at all.
  return target + target % 2 + (mode_ == Mode::kProbeBandwidth && phase_ == 0 ? 2 : 0);
}

void Bbr::mark_application_limited(const AckEvent& ack) {
  const std::int64_t total_delivered = sampler_.get_total_delivered();
  if (total_delivered >= limited_end_) limited_begin_ = total_delivered;
  limited_end_ = total_delivered + ack.in_flight_count + 1;
}

void Bbr::update_bandwidth(const AckEvent& ack, const DeliveryRateSampler::Sample& sample) {
  const bool is_round_start = sample.prior_delivered >= round_start_delivered_;
  if (is_round_start) {
    start_round();
    ++round_count_;
    is_conserving_packets_ = false;
    if (policer_.count_round(mode_ == Mode::kProbeBandwidth)) enter_probe_bandwidth(ack);
  }
  const bool is_application_limited =
      limited_begin_ <= sample.prior_delivered && sample.prior_delivered < limited_end_;
  if (sample.rate >= bandwidth_.get_maximum() || !is_application_limited) {
    bandwidth_.add_sample(round_count_, sample.rate);
  }
  aggregation_.record_ack(ack, round_count_, get_bandwidth(), window_);
  if (is_round_start && !is_pipe_full() && !is_application_limited) check_bandwidth_growth();
}

void Bbr::check_bandwidth_growth() {
  if (bandwidth_.get_maximum() >= kFullPipeGrowth * full_bandwidth_) {
    full_bandwidth_ = bandwidth_.get_maximum();
    plateau_round_count_ = 0;
  } else {
    ++plateau_round_count_;
  }
}

void Bbr::enter_probe_bandwidth(const AckEvent& ack) {
  mode_ = Mode::kProbeBandwidth;
  // Any phase but phase 1, which drains a queue that does not exist yet.
  const std::uint64_t bits = draw_random_bits(seed_, RandomPurpose::kTcp, 0, round_count_)[0];
  start_phase(ack, 2 + to_bounded_integer(bits, kPacingGainCycle.size() - 1));
}

void Bbr::start_phase(const AckEvent& ack, unsigned phase) {
  phase_ = phase % kPacingGainCycle.size();
  phase_start_ns_ = ack.now_ns;
}

bool Bbr::is_phase_finished(const AckEvent& ack) const {
  const bool is_full_length = ack.now_ns - phase_start_ns_ > min_rtt_ns_;
  const double gain = get_pacing_gain();
  if (gain > 1) {
    return is_full_length &&
           (ack.lost_count > 0 || ack.prior_in_flight_count >= compute_target(gain));
  }
  return is_full_length || (gain < 1 && ack.prior_in_flight_count <= compute_target(1));
}

void Bbr::update_min_rtt(const AckEvent& ack) {
  const bool is_expired = ack.now_ns > min_rtt_updated_ns_ + kMinRttLifetimeNs;
  const bool needs_probe = is_expired && min_rtt_updated_ns_ != kExpiredWhileIdle;
  // Linux compares microseconds, so a path that shortens more slowly does not postpone ProbeRTT.
  const bool is_lower = ack.shortest_rtt_ns / kMicrosecond < min_rtt_ns_ / kMicrosecond;
  if (ack.shortest_rtt_ns > 0 && (is_lower || is_expired)) {
    min_rtt_ns_ = ack.shortest_rtt_ns;
    min_rtt_updated_ns_ = ack.now_ns;
  }
  if (needs_probe && mode_ != Mode::kProbeRtt) {
    mode_ = Mode::kProbeRtt;
    save_window();
    probe_rtt_end_ns_ = kInfiniteTime;
  }
}

void Bbr::probe_rtt(const AckEvent& ack) {
  mark_application_limited(ack);
  if (probe_rtt_end_ns_ == kInfiniteTime && ack.in_flight_count <= kMinPipeWindow) {
    probe_rtt_end_ns_ = ack.now_ns + kProbeRttDurationNs;
    probe_rtt_round_ = round_count_;
    start_round();
  } else if (ack.now_ns > probe_rtt_end_ns_ && round_count_ > probe_rtt_round_) {
    finish_probe_rtt(ack);
  }
}

void Bbr::finish_probe_rtt(const AckEvent& ack) {
  min_rtt_updated_ns_ = ack.now_ns;
  restore_window();
  mode_ = Mode::kStartup;
  if (is_pipe_full()) enter_probe_bandwidth(ack);
}

void Bbr::save_window() {
  const bool is_reduced = recovery_phase_ != RecoveryPhase::kOpen || mode_ == Mode::kProbeRtt;
  saved_window_ = is_reduced ? std::max(saved_window_, window_) : window_;
}

void Bbr::follow_recovery_phase(const AckEvent& ack) {
  // As in Linux, version 1 does not respond to ECN.
  const RecoveryPhase phase =
      ack.phase == RecoveryPhase::kEcnReduction ? RecoveryPhase::kOpen : ack.phase;
  if (phase == recovery_phase_) return;
  recovery_phase_ = phase;
  is_conserving_packets_ = ack.phase == RecoveryPhase::kFastRecovery;
  if (is_conserving_packets_) {
    window_ = ack.in_flight_count + ack.delivered_count;
    start_round();
  } else {
    restore_window();
  }
}

void Bbr::update_window(const AckEvent& ack) {
  window_ = std::max(window_ - ack.lost_count, 1);
  follow_recovery_phase(ack);
  if (is_conserving_packets_) {
    window_ = std::max(window_, ack.in_flight_count + ack.delivered_count);
    return;
  }
  const std::int32_t target =
      compute_target(mode_ == Mode::kProbeBandwidth ? kProbeBandwidthWindowGain : kHighGain);
  if (is_pipe_full()) {
    const auto excess_count = static_cast<std::int32_t>(
        std::min<double>(aggregation_.get_excess_count(), get_bandwidth() * kMaxAggregationNs));
    window_ = std::min(window_ + ack.delivered_count, target + excess_count);
  } else if (window_ < target || sampler_.get_total_delivered() < kInitialWindow) {
    window_ += ack.delivered_count;
  }
  window_ = std::max(window_, kMinPipeWindow);
}

}  // namespace orbitwarp
