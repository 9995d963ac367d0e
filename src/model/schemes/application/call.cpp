#include <bitset>

#include "common.h"
#include "e_model.h"

namespace orbitwarp {
namespace {

/// A second is disturbed if a greater share of its frames is missing.
constexpr double kMaxUndisturbedShare = 0.05;
/// More than the frames within the longest deadline.
constexpr std::size_t kPendingFrameLimit = 128;

enum Metric : std::uint8_t { kMos, kLateOrLost, kDisturbedSeconds, kDisturbedPercent };

struct CallSettings {
  explicit CallSettings(const SchemeOptions& options)
      : frame_ns(read_time_ns(options, "frame_ms", kMillisecond)),
        deadline_ns(read_time_ns(options, "deadline_ms", kMillisecond)),
        frame_bytes(options.get_integer("frame_bytes")),
        playout_lag(deadline_ns / frame_ns + 1),
        frames_per_second((kSecond + frame_ns / 2) / frame_ns),
        codec_impairment(options.get_float("codec_impairment")),
        loss_robustness(options.get_float("loss_robustness")),
        length(options) {}

  TimeNs frame_ns;
  TimeNs deadline_ns;
  std::uint64_t frame_bytes;
  /// This many ticks after its own, the deadline of a frame has passed.
  std::uint32_t playout_lag;
  std::uint32_t frames_per_second;
  double codec_impairment;
  double loss_robustness;
  SessionLength length;
};

/// The frames of one second of a call, in one direction.
struct RatedSecond {
  std::uint16_t frame_count = 0;
  std::uint16_t missing_count = 0;
  std::uint16_t burst_count = 0;
  std::uint16_t is_in_burst = 0;

  void add_frame(bool is_missing) {
    ++frame_count;
    missing_count += is_missing ? 1 : 0;
    burst_count += is_missing && is_in_burst == 0 ? 1 : 0;
    is_in_burst = is_missing ? 1 : 0;
  }
  double get_missing_share() const { return static_cast<double>(missing_count) / frame_count; }
  /// The mean length of its bursts, over that of random loss.
  double compute_burst_ratio() const {
    if (burst_count == 0) return 1;
    return std::max((1 - get_missing_share()) * missing_count / burst_count, 1.0);
  }
};

/// Either end. Both draw the same pauses and lengths, so each knows when the other sends a frame.
class CallEndpoint : public ApplicationEndpoint {
 public:
  CallEndpoint(const CallSettings& settings, const ApplicationFlow& flow) : settings_(settings) {
    schedule_call(flow, flow.get_start_ns());
  }

  TimeNs get_timer_ns() const override { return get_send_ns(tick_); }

  void handle_timer(ApplicationContext& context) override {
    if (tick_ < frame_count_)
      context.send_message(settings_.frame_bytes, std::uint64_t{call_index_} << 32 | tick_);
    if (++tick_ <= settings_.playout_lag) return;
    const std::uint32_t frame = tick_ - 1 - settings_.playout_lag;
    second_.add_frame(!timely_frames_[frame % kPendingFrameLimit]);
    timely_frames_.reset(frame % kPendingFrameLimit);
    const bool is_last = frame + 1 == frame_count_;
    if (is_last || second_.frame_count == settings_.frames_per_second) rate_second(context);
    if (!is_last) return;
    ++call_index_;
    schedule_call(context, context.get_time_ns());
  }

  void receive_message(ApplicationContext& context, const Message& message) override {
    const auto frame = static_cast<std::uint32_t>(message.tag);
    const TimeNs delay_ns = context.get_time_ns() - get_send_ns(frame);
    if (message.tag >> 32 != call_index_ || delay_ns > settings_.deadline_ns) return;
    timely_frames_.set(frame % kPendingFrameLimit);
    TimeNs& longest_ns = longest_delays_ns_[frame / settings_.frames_per_second % kSecondLimit];
    longest_ns = std::max(longest_ns, delay_ns);
  }

  void declare_state(StateArchive& archive) override {
    archive(start_ns_, call_index_, frame_count_, tick_, second_, timely_frames_,
            longest_delays_ns_);
  }

 private:
  /// More than the seconds that can have pending frames.
  static constexpr std::size_t kSecondLimit = 3;

  TimeNs get_send_ns(std::uint32_t frame) const { return start_ns_ + frame * settings_.frame_ns; }

  void schedule_call(const ApplicationFlow& flow, TimeNs now_ns) {
    start_ns_ = flow.draw_pause_end_ns(call_index_, now_ns);
    tick_ = 0;
    RandomStream random = flow.create_random_stream(call_index_);
    const TimeNs max_count = (flow.get_stop_ns() - start_ns_ - 1) / settings_.frame_ns + 1;
    frame_count_ = std::min<TimeNs>(settings_.length.draw_unit_count(random, settings_.frame_ns),
                                    std::max<TimeNs>(max_count, 1));
  }

  void rate_second(ApplicationContext& context) {
    const RatedSecond second = std::exchange(second_, {});
    const std::uint32_t index = (tick_ - 1 - settings_.playout_lag) / settings_.frames_per_second;
    const TimeNs delay_ns = std::exchange(longest_delays_ns_[index % kSecondLimit], 0);
    const double share = second.get_missing_share();
    const double rating = e_model::compute_rating(
        {to_milliseconds(settings_.frame_ns + delay_ns), 100 * share, second.compute_burst_ratio(),
         settings_.codec_impairment, settings_.loss_robustness});
    const bool is_silent = second.missing_count == second.frame_count;
    const double length_s = to_seconds(second.frame_count * settings_.frame_ns);
    const double disturbed_s = share > kMaxUndisturbedShare ? length_s : 0;
    context.record_metric(kMos, length_s * e_model::convert_to_mos(is_silent ? 0 : rating),
                          length_s);
    context.record_metric(kLateOrLost, 100.0 * second.missing_count, second.frame_count);
    context.record_metric(kDisturbedPercent, 100 * disturbed_s, length_s);
    if (disturbed_s > 0) context.record_metric(kDisturbedSeconds, disturbed_s);
  }

  const CallSettings& settings_;
  TimeNs start_ns_ = 0;
  std::uint32_t call_index_ = 0;
  std::uint32_t frame_count_ = 0;
  /// The number of timer calls in this call.
  std::uint32_t tick_ = 0;
  RatedSecond second_;
  std::bitset<kPendingFrameLimit> timely_frames_;
  /// The longest delay of the timely frames, by second.
  std::array<TimeNs, kSecondLimit> longest_delays_ns_{};
};

class Call : public Application {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "call",
        .help = "A voice call over UDP in both directions, rated each second by the E-model.",
        .options = {
            {"frame_ms", 20.0, "The speech in one packet.", 10, 100},
            {"frame_bytes", 172, "The UDP payload of a packet, with its RTP header.", 12, 8972},
            {"deadline_ms", 200.0, "A packet with a longer one-way delay is late.", 1, 1000},
            {"codec_impairment", 0.0, "Ie of ITU-T G.107. The default is that of G.711.", 0, 95},
            {"loss_robustness", 25.1, "Bpl. The default is that of G.711 with concealment.", 1,
             100},
            {"length_s", 180.0, "The mean length of a call.", 0.1, 1e6},
            SessionLength::describe_spread()}};
  }

  explicit Call(const SchemeOptions& options) : settings_(options) {}

  ApplicationProfile get_profile() const override {
    const double length_s = settings_.length.get_mean_s();
    return {.transport = Transport::kUdp,
            .metrics = {{"call_mos", "Call quality (MOS)", MetricKind::kRatio, MetricGoal::kHigher},
                        {"late_or_lost_percent", "Late or lost speech"},
                        {"disturbed_s", "Disturbed seconds", MetricKind::kTotal},
                        {"disturbed_percent", "Share of disturbed seconds"}},
            .default_pause_ns = kSecond,
            .session_bytes = settings_.frame_bytes * length_s / to_seconds(settings_.frame_ns),
            .session_s = length_s,
            .message_bytes = static_cast<double>(settings_.frame_bytes)};
  }

  std::unique_ptr<ApplicationEndpoint> create_endpoint(const ApplicationFlow& flow) const override {
    return std::make_unique<CallEndpoint>(settings_, flow);
  }

 private:
  CallSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(Call);

}  // namespace
}  // namespace orbitwarp
