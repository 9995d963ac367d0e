#pragma once

#include "engine/host/congestion/bbr_estimators.h"
#include "orbitwarp/congestion.h"

namespace orbitwarp {

/// BBR version 1 (draft-cardwell-iccrg-bbr-congestion-control-00), with Linux's additions. Rates
/// are in segments per nanosecond.
class Bbr final : public CongestionControl, public PooledState {
 public:
  /// `seed` determines the phases at which gain cycling starts.
  explicit Bbr(std::uint64_t seed) : seed_(seed) {}

  void finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) override;
  TimeNs handle_transmission(TimeNs now_ns, SegmentNumber segment) override;
  void handle_ack(const AckEvent& ack) override;
  void begin_reduction(TimeNs /*now_ns*/, CongestionSignal /*signal*/) override { save_window(); }
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override;
  void undo_reduction() override;
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override;
  void handle_application_limit(std::int32_t in_flight_count) override;
  void release_memory() { sampler_.release_memory(); }
  void prefetch_entries() const { sampler_.prefetch_entries(); }
  void transfer_state(TcpStateArchive& archive);

 private:
  enum class Mode : std::uint8_t { kStartup, kDrain, kProbeBandwidth, kProbeRtt };

  bool is_pipe_full() const;
  double get_bandwidth() const;
  double get_pacing_gain() const;
  /// The number of segments that Linux would send at once.
  std::int32_t get_send_quantum() const;
  /// `gain` times the estimated bandwidth-delay product, plus three send quanta.
  std::int32_t compute_target(double gain) const;

  /// A round ends when a segment that was sent in it is acknowledged.
  void start_round() { round_start_delivered_ = sampler_.get_total_delivered(); }
  /// Segments sent from now until the current flight is delivered may understate the bandwidth.
  void mark_application_limited(const AckEvent& ack);
  void update_bandwidth(const AckEvent& ack, const DeliveryRateSampler::Sample& sample);
  void check_bandwidth_growth();
  void enter_probe_bandwidth(const AckEvent& ack);
  void start_phase(const AckEvent& ack, unsigned phase);
  bool is_phase_finished(const AckEvent& ack) const;
  void update_min_rtt(const AckEvent& ack);
  void probe_rtt(const AckEvent& ack);
  void finish_probe_rtt(const AckEvent& ack);

  void save_window();
  void restore_window() { window_ = std::max(window_, saved_window_); }
  void follow_recovery_phase(const AckEvent& ack);
  void update_window(const AckEvent& ack);

  std::uint64_t seed_;
  std::int64_t round_count_ = 0;
  std::int64_t round_start_delivered_ = 0;
  double pacing_rate_ = 0;
  /// The bandwidth when it last grew by kFullPipeGrowth.
  double full_bandwidth_ = 0;
  TimeNs min_rtt_ns_ = 0;
  TimeNs min_rtt_updated_ns_ = 0;
  TimeNs phase_start_ns_ = 0;
  /// Infinite until the flight has shrunk to kMinPipeWindow, in round `probe_rtt_round_`.
  TimeNs probe_rtt_end_ns_ = kInfiniteTime;
  std::int64_t probe_rtt_round_ = 0;
  /// The half-open range of `prior_delivered` values of application-limited samples.
  std::int64_t limited_begin_ = 0;
  std::int64_t limited_end_ = 0;
  /// The window before loss recovery or ProbeRTT reduced it.
  std::int32_t saved_window_ = 0;
  std::uint8_t phase_ = 0;
  std::uint8_t plateau_round_count_ = 0;
  /// The first flight is not paced.
  std::uint8_t unpaced_count_ = kInitialWindow - 1;
  Mode mode_ = Mode::kStartup;
  RecoveryPhase recovery_phase_ = RecoveryPhase::kOpen;
  bool is_conserving_packets_ = false;
  DeliveryRateSampler sampler_;
  AckAggregationFilter aggregation_;
  PolicerDetector policer_;
  BandwidthFilter bandwidth_;
};

}  // namespace orbitwarp
