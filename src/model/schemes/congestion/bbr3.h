#pragma once

#include "bbr3_filters.h"
#include "orbitwarp/congestion.h"

namespace orbitwarp {

/// BBR version 3, from draft-ietf-ccwg-bbr. docs/tcp.md names the revision. Comments give the
/// draft's names. Rates are in segments per second.
class Bbr3 final : public CongestionControl {
 public:
  /// kDown to kUp are the phases of ProbeBW.
  enum class Mode : std::uint8_t { kStartup, kDrain, kDown, kCruise, kRefill, kUp, kProbeRtt };
  /// A bound of the flight that is not in force.
  static constexpr std::int32_t kUnbounded = 2 * kMaxWindowSegments;

  Bbr3(CongestionConnection& connection, double loss_threshold);

  Mode get_mode() const { return mode_; }
  double get_max_bandwidth() const { return bandwidth_filter_.get_maximum(); }
  std::int32_t get_long_term_flight() const { return bounds_.long_term_flight; }

  void finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) override;
  void handle_rate_sample(const AckEvent& ack, const RateSample& sample) override;
  void handle_lost_segment(const LossSample& loss) override;
  void begin_reduction(TimeNs now_ns, CongestionSignal signal) override;
  void end_reduction() override { leave_recovery(); }
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override;
  void undo_reduction() override;
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override;
  void declare_state(StateArchive& archive) override;

 private:
  static constexpr double kUnboundedRate = 1e30;

  /// What congestion has taught: `bw_shortterm`, `inflight_shortterm` and `inflight_longterm`.
  struct Bounds {
    double short_term_rate = kUnboundedRate;
    std::int32_t short_term_flight = kUnbounded;
    std::int32_t long_term_flight = kUnbounded;
  };

  // The path model.
  double get_bandwidth() const { return std::min(get_max_bandwidth(), bounds_.short_term_rate); }
  /// `gain` times the bandwidth-delay product at `segments_per_s`.
  std::int32_t compute_product(double segments_per_s, double gain = 1) const;
  /// QuantizationBudget.
  std::int32_t add_offload_budget(std::int32_t flight) const;
  /// TargetInflight.
  std::int32_t get_target_flight() const;
  std::int32_t get_flight_with_headroom() const;
  std::int32_t get_probe_rtt_window() const;
  bool is_flight_too_high(const FlightSample& flight) const;
  bool is_in_probe_bandwidth() const { return mode_ >= Mode::kDown && mode_ <= Mode::kUp; }

  /// A round ends when a segment that was sent in it is acknowledged.
  void start_round() { round_end_ = connection_.get_total_delivered_count(); }
  /// Returns true if the ACK starts a round.
  bool update_bandwidth(const AckEvent& ack, const RateSample& sample);
  void reduce_short_term_bounds();
  void reset_short_term_bounds();
  void note_congestion();
  /// HandleInflightTooHigh.
  void abort_probe(TimeNs now_ns, std::int32_t flight, bool is_application_limited);
  void restart_plateau_test(double segments_per_s);
  void test_plateau(const RateSample& sample);
  void end_startup_on_congestion();

  // ProbeBW.
  void update_cycle(const AckEvent& ack, const RateSample& sample, bool is_round_start);
  void raise_long_term_flight(const AckEvent& ack, const RateSample& sample, bool is_round_start);
  void double_flight_growth();
  bool is_probe_due(TimeNs now_ns) const;
  bool is_probe_finished(const AckEvent& ack, const RateSample& sample);
  void enter_down(TimeNs now_ns);
  void enter_refill();

  // ProbeRTT.
  void update_min_rtt(const AckEvent& ack);
  void finish_probe_rtt_if_due(TimeNs now_ns);

  void update_pacing_rate(double gain);
  void update_window(std::int32_t delivered_count);
  void save_window();
  void save_undo_state();
  void leave_recovery();

  CongestionConnection& connection_;
  const double loss_threshold_;
  const double max_send_quantum_;
  const bool uses_sack_;

  Mode mode_ = Mode::kStartup;
  /// `full_bw_reached`.
  bool has_filled_path_ = false;
  bool is_recovering_ = false;
  bool is_restarting_from_idle_ = false;
  bool has_congestion_in_round_ = false;
  /// `check_probe_loss`: the segments of a probe are in flight.
  bool is_testing_probe_ = false;
  bool is_probe_stopping_ = false;
  bool was_probe_too_high_ = false;
  bool was_probe_precautionary_ = false;
  bool has_undo_state_ = false;
  /// The mode that a loss has ended, if kStartup or kUp.
  Mode undo_mode_ = Mode::kCruise;
  /// Rounds without much growth of the delivery rate, which last grew to `plateau_rate_`.
  std::uint8_t plateau_round_count_ = 0;
  std::uint8_t growth_doubling_count_ = 0;
  double plateau_rate_ = 0;
  /// The connection has the same value.
  double pacing_rate_ = 0;
  CycleBandwidthFilter bandwidth_filter_;
  Bounds bounds_;

  std::int64_t round_count_ = 0;
  std::int64_t round_end_ = 0;
  /// The first congestion signal starts a round of its own, over which the next three accumulate.
  std::int64_t loss_round_end_ = 0;
  double latest_rate_ = 0;
  std::int32_t latest_flight_ = 0;
  std::int32_t loss_event_count_ = 0;
  TimeNs min_rtt_ns_ = 0;
  TimeNs min_rtt_updated_ns_ = 0;
  /// When, and in which round at the latest, kDown or kCruise gives way to the next probe.
  TimeNs next_probe_ns_ = 0;
  std::int64_t cycle_start_round_ = 0;
  AckExcessFilter excess_filter_;

  std::int64_t drain_start_round_ = 0;
  /// In kUp, the long-term bound grows by one segment for this many deliveries.
  std::int32_t deliveries_per_increase_ = 1;
  std::int32_t growth_credit_ = 0;
  /// Infinite until the flight has shrunk to the window of ProbeRTT, in round `probe_rtt_round_`.
  TimeNs probe_rtt_end_ns_ = kInfiniteTime;
  std::int64_t probe_rtt_round_ = 0;
  std::int32_t max_probe_rtt_window_ = kUnbounded;
  /// The window before loss recovery or ProbeRTT reduced it.
  std::int32_t saved_window_ = 0;
  std::uint32_t draw_count_ = 0;
  Bounds undo_bounds_;
};

}  // namespace orbitwarp
