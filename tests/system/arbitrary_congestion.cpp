// A congestion control whose window and pacing depend on every value that it is told, so that a
// difference in any call changes the packets.
#include <orbitwarp/congestion.h>

#include <bit>

using namespace orbitwarp;

namespace {

class Control : public CongestionControl {
 public:
  explicit Control(CongestionConnection& connection)
      : connection_(connection), hash_(connection.create_random_stream(7).draw_bits()) {}

  void finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) override {
    react_to(now_ns, rtt_ns, window, connection_.get_flow(), connection_.get_segment_bytes());
  }
  TimeNs handle_transmission(TimeNs now_ns, SegmentNumber segment) override {
    add_to_hash(now_ns, segment, connection_.get_in_flight_count());
    return now_ns + (hash_ % 16 == 0 ? connection_.get_smoothed_rtt_ns() / 2 : 0);
  }
  void handle_ack(const AckEvent& ack) override {
    react_to(ack.now_ns, ack.acked_count, ack.delivered_count, ack.newest_segment,
             ack.shortest_rtt_ns, ack.lost_count, ack.in_flight_count, ack.phase,
             ack.is_window_limited, ack.has_unsent_data, ack.has_ece_flag,
             connection_.get_total_delivered_count(), connection_.get_min_rtt_ns());
  }
  void handle_rate_sample(const AckEvent&, const RateSample& sample) override {
    react_to(sample.in_flight_count, sample.lost_count, sample.is_application_limited,
             sample.prior_delivered_count, sample.delivered_count,
             std::bit_cast<std::uint64_t>(sample.segments_per_s));
    if (hash_ % 32 == 0) connection_.mark_application_limited();
  }
  void handle_lost_segment(const LossSample& loss) override {
    react_to(loss.now_ns, loss.segment, loss.in_flight_count, loss.lost_count);
  }
  void begin_reduction(TimeNs now_ns, CongestionSignal signal) override {
    react_to(now_ns, signal);
  }
  void handle_reordering_timeout(std::int32_t in_flight_count) override {
    react_to(in_flight_count);
  }
  void end_reduction() override { react_to(1); }
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override {
    react_to(now_ns, in_flight_count, lost_count, is_new_congestion);
  }
  void undo_reduction() override { react_to(2); }
  void handle_handover(const HandoverNotice& notice) override {
    react_to(notice.now_ns, notice.handover_ns, notice.affects_sender, notice.affects_receiver);
    // The notice itself then sends segments.
    window_ += 4;
  }
  bool is_in_slow_start() const override { return hash_ % 2 == 0; }
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override {
    react_to(now_ns, idle_ns, timeout_count);
  }
  void handle_application_limit(std::int32_t in_flight_count) override {
    react_to(in_flight_count);
  }
  void declare_state(StateArchive& archive) override { archive(hash_); }

 private:
  void add_to_hash(auto... values) {
    ((hash_ = std::rotl((hash_ ^ static_cast<std::uint64_t>(values)) * 0x9E3779B97F4A7C15, 29)),
     ...);
  }
  void react_to(auto... values) {
    add_to_hash(values..., window_, std::bit_cast<std::uint64_t>(connection_.get_pacing_rate()));
    window_ = 1 + hash_ % 12;
    connection_.set_pacing_rate(1e9 * (hash_ >> 8 & 3) * window_ /
                                connection_.get_smoothed_rtt_ns());
  }

  CongestionConnection& connection_;
  std::uint64_t hash_;
};

}  // namespace

class ArbitraryCongestion : public CongestionScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "arbitrary", .options = {{"lead_ns", 0, ""}, {"has_samples", true, ""}}};
  }

  explicit ArbitraryCongestion(const SchemeOptions& options)
      : profile_{options.get_boolean("has_samples"), options.get_integer("lead_ns")} {}

  CongestionProfile get_profile() const override { return profile_; }
  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    return std::make_unique<Control>(connection);
  }

 private:
  CongestionProfile profile_;
};

ORBITWARP_REGISTER_SCHEME(ArbitraryCongestion);
