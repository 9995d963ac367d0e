#include "bbr3.h"

#include <numbers>

namespace orbitwarp {
namespace {

struct Gains {
  double pacing;
  double window;
};

/// By Bbr3::Mode.
constexpr std::array<Gains, 7> kGains = {
    {{4 * std::numbers::ln2, 2}, {0.5, 2}, {0.9, 2}, {1, 2}, {1, 2}, {1.25, 2.25}, {1, 0.5}}};
constexpr Gains get_gains(Bbr3::Mode mode) { return kGains[static_cast<std::size_t>(mode)]; }

constexpr double kPacingMargin = 0.99;
constexpr double kBeta = 0.7;
constexpr double kHeadroom = 0.15;
constexpr std::int32_t kMinPipeWindow = 4;
constexpr double kMaxSendQuantumBytes = 64 * 1024;
constexpr double kPlateauGrowth = 1.25;
constexpr int kPlateauRounds = 3;
constexpr std::int32_t kMinStartupLossEvents = 6;
constexpr std::int64_t kMaxDrainRounds = 3;
constexpr std::int32_t kMaxRoundsBetweenProbes = 63;
constexpr TimeNs kMinProbeWaitNs = 2 * kSecond;
constexpr TimeNs kMinRttLifetimeNs = 10 * kSecond;
constexpr TimeNs kProbeRttDurationNs = 200 * kMillisecond;

}  // namespace

Bbr3::Bbr3(CongestionConnection& connection, double loss_threshold)
    : connection_(connection),
      loss_threshold_(loss_threshold),
      max_send_quantum_(kMaxSendQuantumBytes / connection.get_segment_bytes()),
      uses_sack_(connection.uses_sack()) {}

void Bbr3::finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) {
  window_ = window;
  min_rtt_ns_ = rtt_ns;
  min_rtt_updated_ns_ = now_ns;
  excess_filter_.start_interval(now_ns);
  pacing_rate_ = get_gains(Mode::kStartup).pacing * window * kSecond / rtt_ns;
  connection_.set_pacing_rate(pacing_rate_);
}

[[gnu::flatten]] void Bbr3::handle_rate_sample(const AckEvent& ack, const RateSample& sample) {
  if (ack.phase == RecoveryPhase::kFastRecovery || ack.phase == RecoveryPhase::kTimeoutRecovery) {
    is_recovering_ = true;
  } else if (is_recovering_) {
    leave_recovery();
  }
  latest_rate_ = std::max(latest_rate_, sample.segments_per_s);
  latest_flight_ = std::max(latest_flight_, sample.delivered_count);
  const bool is_round_start = update_bandwidth(ack, sample);
  const bool is_loss_round_start = sample.prior_delivered_count >= loss_round_end_;
  if (is_loss_round_start) {
    loss_round_end_ = connection_.get_total_delivered_count();
    if (std::exchange(has_congestion_in_round_, false)) reduce_short_term_bounds();
    if (is_recovering_ && (loss_event_count_ >= kMinStartupLossEvents || !uses_sack_) &&
        is_flight_too_high(sample))
      end_startup_on_congestion();
  }
  if (is_round_start) test_plateau(sample);
  if (mode_ == Mode::kStartup && has_filled_path_) {
    mode_ = Mode::kDrain;
    drain_start_round_ = round_count_;
  }
  if (mode_ == Mode::kDrain &&
      (ack.in_flight_count <= add_offload_budget(compute_product(get_bandwidth())) ||
       round_count_ > drain_start_round_ + kMaxDrainRounds))
    enter_down(ack.now_ns);
  if (has_filled_path_) update_cycle(ack, sample, is_round_start);
  update_min_rtt(ack);
  if (sample.delivered_count > 0) is_restarting_from_idle_ = false;
  if (is_loss_round_start) {
    latest_rate_ = sample.segments_per_s;
    latest_flight_ = sample.delivered_count;
    loss_event_count_ = 0;
  }
  update_pacing_rate(get_gains(mode_).pacing);
  update_window(ack.delivered_count);
}

void Bbr3::handle_lost_segment(const LossSample& loss) {
  save_undo_state();
  note_congestion();
  ++loss_event_count_;
  if (!is_testing_probe_ || !is_flight_too_high(loss)) return;
  // InflightAtLoss: the threshold was reached within this segment, or already before it.
  const bool was_too_high = loss.lost_count - 1 >= loss_threshold_ * (loss.in_flight_count - 1);
  abort_probe(loss.now_ns, loss.in_flight_count - (was_too_high ? 1 : 0),
              loss.is_application_limited);
}

void Bbr3::begin_reduction(TimeNs now_ns, CongestionSignal signal) {
  if (signal == CongestionSignal::kLoss) {
    // No segment was marked as lost if a tail loss probe has repaired the loss.
    if (!has_undo_state_) note_congestion();
    save_window();
    save_undo_state();
    is_recovering_ = true;
    return;
  }
  // The draft requires a response to ECN, and leaves its form open. A mark counts as a round whose
  // losses exceed the threshold.
  note_congestion();
  end_startup_on_congestion();
  if (is_testing_probe_) abort_probe(now_ns, connection_.get_in_flight_count(), false);
}

void Bbr3::handle_timeout(TimeNs /*now_ns*/, std::int32_t in_flight_count,
                          std::int32_t /*lost_count*/, bool /*is_new_congestion*/) {
  save_window();
  save_undo_state();
  is_recovering_ = true;
  window_ = in_flight_count + 1;
}

void Bbr3::undo_reduction() {
  window_ = std::max(window_, saved_window_);
  is_recovering_ = has_undo_state_ = has_congestion_in_round_ = false;
  loss_event_count_ = 0;
  restart_plateau_test(0);
  bounds_ = {std::max(bounds_.short_term_rate, undo_bounds_.short_term_rate),
             std::max(bounds_.short_term_flight, undo_bounds_.short_term_flight),
             std::max(bounds_.long_term_flight, undo_bounds_.long_term_flight)};
  const Mode prior_mode = std::exchange(undo_mode_, Mode::kCruise);
  if (prior_mode == Mode::kStartup) has_filled_path_ = false;
  if (mode_ == prior_mode || mode_ == Mode::kProbeRtt) return;
  if (prior_mode == Mode::kStartup) mode_ = Mode::kStartup;
  if (prior_mode == Mode::kUp) enter_refill();
}

void Bbr3::end_idle_period(TimeNs now_ns, TimeNs /*idle_ns*/, std::int64_t /*timeout_count*/) {
  is_restarting_from_idle_ = true;
  excess_filter_.start_interval(now_ns);
  if (is_in_probe_bandwidth()) update_pacing_rate(1);
  if (mode_ == Mode::kProbeRtt) finish_probe_rtt_if_due(now_ns);
}

void Bbr3::declare_state(StateArchive& archive) {
  archive(mode_, has_filled_path_, is_recovering_, is_restarting_from_idle_,
          has_congestion_in_round_, is_testing_probe_, is_probe_stopping_, was_probe_too_high_,
          was_probe_precautionary_, has_undo_state_, undo_mode_, plateau_round_count_,
          growth_doubling_count_, plateau_rate_, pacing_rate_, bandwidth_filter_, bounds_,
          round_count_, round_end_, loss_round_end_, latest_rate_, latest_flight_,
          loss_event_count_, min_rtt_ns_, min_rtt_updated_ns_, next_probe_ns_, cycle_start_round_,
          excess_filter_, drain_start_round_, deliveries_per_increase_, growth_credit_,
          probe_rtt_end_ns_, probe_rtt_round_, max_probe_rtt_window_, saved_window_, draw_count_,
          undo_bounds_);
}

std::int32_t Bbr3::compute_product(double segments_per_s, double gain) const {
  const double product = gain * segments_per_s * min_rtt_ns_ * (1.0 / kSecond);
  // Rounding down would keep a small window from ever measuring a higher rate.
  return static_cast<std::int32_t>(std::min<double>(product + 0.999, kMaxWindowSegments));
}

std::int32_t Bbr3::add_offload_budget(std::int32_t flight) const {
  const auto send_quantum =
      static_cast<std::int32_t>(std::max(std::min(pacing_rate_ * 1e-3, max_send_quantum_), 2.0));
  return std::max(flight, 3 * send_quantum) + (mode_ == Mode::kUp ? 2 : 0);
}

std::int32_t Bbr3::get_target_flight() const {
  return std::min(compute_product(get_bandwidth()), window_);
}

std::int32_t Bbr3::get_flight_with_headroom() const {
  const std::int32_t bound = bounds_.long_term_flight;
  if (bound == kUnbounded) return kUnbounded;
  return std::max(bound - std::max(static_cast<std::int32_t>(kHeadroom * bound), 1),
                  kMinPipeWindow);
}

std::int32_t Bbr3::get_probe_rtt_window() const {
  const std::int32_t window = compute_product(get_bandwidth(), get_gains(Mode::kProbeRtt).window);
  return std::max(std::min(window, max_probe_rtt_window_), kMinPipeWindow);
}

bool Bbr3::is_flight_too_high(const FlightSample& flight) const {
  return flight.lost_count > (uses_sack_ ? loss_threshold_ * flight.in_flight_count : 0);
}

bool Bbr3::update_bandwidth(const AckEvent& ack, const RateSample& sample) {
  const bool is_round_start = sample.prior_delivered_count >= round_end_;
  if (is_round_start) {
    start_round();
    excess_filter_.start_round(++round_count_, !has_filled_path_);
  }
  // The rate that the ACKs are compared with precedes this sample.
  excess_filter_.record_ack(ack, get_bandwidth(), window_);
  if (sample.segments_per_s >= get_max_bandwidth() || !sample.is_application_limited)
    bandwidth_filter_.add_sample(sample.segments_per_s);
  return is_round_start;
}

void Bbr3::reduce_short_term_bounds() {
  if (mode_ == Mode::kStartup || mode_ == Mode::kRefill || mode_ == Mode::kUp) return;
  if (bounds_.short_term_rate == kUnboundedRate) bounds_.short_term_rate = get_max_bandwidth();
  if (bounds_.short_term_flight == kUnbounded) bounds_.short_term_flight = window_;
  bounds_.short_term_rate = std::max(latest_rate_, kBeta * bounds_.short_term_rate);
  bounds_.short_term_flight =
      std::max(latest_flight_, static_cast<std::int32_t>(kBeta * bounds_.short_term_flight));
}

void Bbr3::reset_short_term_bounds() {
  bounds_.short_term_rate = kUnboundedRate;
  bounds_.short_term_flight = kUnbounded;
}

void Bbr3::note_congestion() {
  if (!std::exchange(has_congestion_in_round_, true))
    loss_round_end_ = connection_.get_total_delivered_count();
}

void Bbr3::abort_probe(TimeNs now_ns, std::int32_t flight, bool is_application_limited) {
  was_probe_too_high_ = true;
  is_testing_probe_ = false;
  if (!is_application_limited) {
    bounds_.long_term_flight =
        std::max(flight, static_cast<std::int32_t>(kBeta * get_target_flight()));
  }
  if (mode_ != Mode::kUp) return;
  undo_mode_ = Mode::kUp;
  enter_down(now_ns);
}

void Bbr3::restart_plateau_test(double segments_per_s) {
  plateau_rate_ = segments_per_s;
  plateau_round_count_ = 0;
}

void Bbr3::test_plateau(const RateSample& sample) {
  if (plateau_round_count_ >= kPlateauRounds || sample.is_application_limited) return;
  if (sample.segments_per_s >= kPlateauGrowth * plateau_rate_)
    return restart_plateau_test(sample.segments_per_s);
  if (++plateau_round_count_ >= kPlateauRounds) has_filled_path_ = true;
}

void Bbr3::end_startup_on_congestion() {
  if (std::exchange(has_filled_path_, true)) return;
  undo_mode_ = Mode::kStartup;
  bounds_.long_term_flight = std::max(compute_product(get_bandwidth()), latest_flight_);
}

void Bbr3::update_cycle(const AckEvent& ack, const RateSample& sample, bool is_round_start) {
  // The samples of the latest probe have all arrived.
  if (is_probe_stopping_ && is_round_start) {
    is_testing_probe_ = is_probe_stopping_ = false;
    if (is_in_probe_bandwidth()) {
      if (!sample.is_application_limited) bandwidth_filter_.advance_cycle();
      if (was_probe_precautionary_ && !was_probe_too_high_) return enter_refill();
    }
  }
  if (bounds_.long_term_flight != kUnbounded && !is_flight_too_high(sample))
    raise_long_term_flight(ack, sample, is_round_start);

  if ((mode_ == Mode::kDown || mode_ == Mode::kCruise) && is_probe_due(ack.now_ns)) {
    enter_refill();
  } else if (mode_ == Mode::kDown) {
    if (ack.in_flight_count <= std::min(get_flight_with_headroom(),
                                        add_offload_budget(compute_product(get_max_bandwidth()))))
      mode_ = Mode::kCruise;
  } else if (mode_ == Mode::kRefill && is_round_start) {
    mode_ = Mode::kUp;
    is_testing_probe_ = true;
    start_round();
    restart_plateau_test(sample.segments_per_s);
    double_flight_growth();
  } else if (mode_ == Mode::kUp && is_probe_finished(ack, sample)) {
    was_probe_too_high_ = false;
    enter_down(ack.now_ns);
  }
}

void Bbr3::raise_long_term_flight(const AckEvent& ack, const RateSample& sample,
                                  bool is_round_start) {
  std::int32_t& bound = bounds_.long_term_flight;
  bound = std::max(bound, sample.in_flight_count);
  if (mode_ != Mode::kUp || !ack.is_window_limited || window_ < bound) return;
  growth_credit_ += ack.delivered_count;
  bound = std::min(bound + growth_credit_ / deliveries_per_increase_, kMaxWindowSegments);
  growth_credit_ %= deliveries_per_increase_;
  if (is_round_start) double_flight_growth();
}

void Bbr3::double_flight_growth() {
  deliveries_per_increase_ = std::max(window_ >> growth_doubling_count_, 1);
  growth_doubling_count_ = std::min(growth_doubling_count_ + 1, 30);
}

bool Bbr3::is_probe_due(TimeNs now_ns) const {
  // The second condition probes as often as Reno would fill the same path.
  return now_ns > next_probe_ns_ || round_count_ - cycle_start_round_ >=
                                        std::min(get_target_flight(), kMaxRoundsBetweenProbes);
}

bool Bbr3::is_probe_finished(const AckEvent& ack, const RateSample& sample) {
  // After a probe with too many losses, the next one pauses at the bound that those have set.
  if (was_probe_too_high_ && ack.in_flight_count >= bounds_.long_term_flight) {
    was_probe_precautionary_ = true;
    return true;
  }
  if (ack.is_window_limited && window_ >= bounds_.long_term_flight)
    restart_plateau_test(sample.segments_per_s);
  return plateau_round_count_ >= kPlateauRounds;
}

[[gnu::noinline]] void Bbr3::enter_down(TimeNs now_ns) {
  mode_ = Mode::kDown;
  has_congestion_in_round_ = false;
  loss_event_count_ = latest_flight_ = 0;
  latest_rate_ = 0;
  RandomStream random = connection_.create_random_stream(draw_count_++);
  cycle_start_round_ = round_count_ - static_cast<std::int64_t>(random.draw_index(2));
  next_probe_ns_ = now_ns + kMinProbeWaitNs + static_cast<TimeNs>(random.draw_index(kSecond));
  is_probe_stopping_ = true;
  start_round();
}

void Bbr3::enter_refill() {
  mode_ = Mode::kRefill;
  reset_short_term_bounds();
  growth_doubling_count_ = 0;
  growth_credit_ = 0;
  was_probe_precautionary_ = is_probe_stopping_ = false;
  start_round();
}

void Bbr3::update_min_rtt(const AckEvent& ack) {
  const bool is_expired = ack.now_ns > min_rtt_updated_ns_ + kMinRttLifetimeNs;
  // The sample that replaces the expired value may include a queue.
  if (is_expired)
    max_probe_rtt_window_ = compute_product(get_bandwidth(), get_gains(Mode::kProbeRtt).window);
  // As in Linux, a path that shortens by less than a microsecond does not postpone ProbeRTT.
  const bool is_lower = ack.shortest_rtt_ns / kMicrosecond < min_rtt_ns_ / kMicrosecond;
  if (ack.shortest_rtt_ns > 0 && (is_lower || is_expired)) {
    min_rtt_ns_ = ack.shortest_rtt_ns;
    min_rtt_updated_ns_ = ack.now_ns;
  }
  if (is_expired && mode_ != Mode::kProbeRtt && !is_restarting_from_idle_) {
    save_window();
    mode_ = Mode::kProbeRtt;
    probe_rtt_end_ns_ = kInfiniteTime;
    is_probe_stopping_ = true;
    start_round();
  }
  if (mode_ != Mode::kProbeRtt) return;
  connection_.mark_application_limited();
  if (probe_rtt_end_ns_ != kInfiniteTime) {
    if (round_count_ > probe_rtt_round_) finish_probe_rtt_if_due(ack.now_ns);
  } else if (ack.in_flight_count <= get_probe_rtt_window()) {
    probe_rtt_end_ns_ = ack.now_ns + kProbeRttDurationNs;
    probe_rtt_round_ = round_count_;
    start_round();
  }
}

void Bbr3::finish_probe_rtt_if_due(TimeNs now_ns) {
  if (now_ns <= probe_rtt_end_ns_) return;
  min_rtt_updated_ns_ = now_ns;
  window_ = std::max(window_, saved_window_);
  reset_short_term_bounds();
  if (has_filled_path_) enter_down(now_ns);
  mode_ = has_filled_path_ ? Mode::kCruise : Mode::kStartup;
}

void Bbr3::update_pacing_rate(double gain) {
  const double rate = kPacingMargin * gain * get_bandwidth();
  if (rate == pacing_rate_ || rate <= (has_filled_path_ ? 0 : pacing_rate_)) return;
  pacing_rate_ = rate;
  connection_.set_pacing_rate(rate);
}

void Bbr3::update_window(std::int32_t delivered_count) {
  const std::int32_t target = add_offload_budget(
      compute_product(get_bandwidth(), get_gains(mode_).window) + excess_filter_.get_maximum());
  if (has_filled_path_) {
    window_ = std::min(window_ + delivered_count, target);
  } else if (window_ < target || connection_.get_total_delivered_count() < kInitialWindow) {
    window_ += delivered_count;
  }
  std::int32_t bound = bounds_.short_term_flight;
  if (mode_ == Mode::kCruise || mode_ == Mode::kProbeRtt) {
    bound = std::min(bound, get_flight_with_headroom());
  } else if (is_in_probe_bandwidth()) {
    bound = std::min(bound, bounds_.long_term_flight);
  }
  if (mode_ == Mode::kProbeRtt) bound = std::min(bound, get_probe_rtt_window());
  window_ = std::max(std::min(window_, bound), kMinPipeWindow);
}

void Bbr3::save_window() {
  const bool is_reduced = is_recovering_ || mode_ == Mode::kProbeRtt;
  saved_window_ = is_reduced ? std::max(saved_window_, window_) : window_;
}

void Bbr3::save_undo_state() {
  if (std::exchange(has_undo_state_, true)) return;
  save_window();
  undo_mode_ = Mode::kCruise;
  undo_bounds_ = bounds_;
}

void Bbr3::leave_recovery() {
  if (std::exchange(is_recovering_, false)) window_ = std::max(window_, saved_window_);
  has_undo_state_ = false;
}

namespace {

class Bbr3Scheme : public CongestionScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "bbr3",
        .help = "BBR version 3: paces at the measured bandwidth, and bounds its flight by loss.",
        .options = {{"loss_threshold", 0.02,
                     "The share of a flight whose loss ends a probe for bandwidth.", 0, 0.5}}};
  }

  explicit Bbr3Scheme(const SchemeOptions& options)
      : loss_threshold_(options.get_float("loss_threshold")) {}

  CongestionProfile get_profile() const override {
    return {.needs_rate_samples = true, .is_loss_based = false};
  }
  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    return std::make_unique<Bbr3>(connection, loss_threshold_);
  }

 private:
  double loss_threshold_;
};

ORBITWARP_REGISTER_SCHEME(Bbr3Scheme);

}  // namespace
}  // namespace orbitwarp
