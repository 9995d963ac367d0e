#include <charconv>
#include <stdexcept>

#include "bitrate_rules.h"
#include "common.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kRequestBytes = 400;
constexpr double kBytesPerMegabit = 125'000;
/// A longer start-up counts as this long, and the rest of it as a stall.
constexpr TimeNs kStartupTimeoutNs = 10 * kSecond;
/// The longest time between two records of playing and stalled time.
constexpr TimeNs kAccountingIntervalNs = kSecond;

enum Metric : std::uint8_t { kStallPercent, kStalls, kStartup, kBitrate, kSwitches };

std::vector<double> parse_ladder(const std::string& text) {
  std::vector<double> ladder_mbps;
  const char* const end = text.data() + text.size();
  for (std::size_t offset = text.find_first_not_of(", "); offset != text.npos;) {
    double mbps = 0;
    const char* const next = std::from_chars(&text[offset], end, mbps).ptr;
    if (!(mbps >= 0.001 && mbps <= 1e4) || (!ladder_mbps.empty() && mbps <= ladder_mbps.back()) ||
        (next != end && *next != ',' && *next != ' ')) {
      ladder_mbps.clear();
      break;
    }
    ladder_mbps.push_back(mbps);
    offset = text.find_first_not_of(", ", next - text.data());
  }
  if (!ladder_mbps.empty()) return ladder_mbps;
  throw std::invalid_argument(
      "ladder_mbps is \"" + text +
      "\", expected ascending numbers from 0.001 to 10000, as in \"0.5, 2\"");
}

struct VideoSettings {
  explicit VideoSettings(const SchemeOptions& options)
      : segment_ns(read_time_ns(options, "segment_s", kSecond)),
        buffer_ns(read_time_ns(options, "buffer_s", kSecond)),
        size_sigma(options.get_float("size_sigma")),
        uses_bola(options.get_string("rule") == "bola"),
        length(options),
        rules(parse_ladder(options.get_string("ladder_mbps")), to_seconds(segment_ns),
              to_seconds(buffer_ns)) {
    if (const std::string& rule = options.get_string("rule"); !uses_bola && rule != "throughput")
      throw std::invalid_argument("rule is \"" + rule + "\", expected \"bola\" or \"throughput\"");
    if (options.get_float("buffer_s") < 2 * options.get_float("segment_s")) {
      throw std::invalid_argument("buffer_s is " + std::to_string(to_seconds(buffer_ns)) +
                                  ", expected at least twice segment_s, which is " +
                                  std::to_string(to_seconds(segment_ns)));
    }
  }

  TimeNs segment_ns;
  TimeNs buffer_ns;
  double size_sigma;
  bool uses_bola;
  SessionLength length;
  BitrateRules rules;
};

/// Alternates pauses and videos. Playback begins, and resumes, with one whole segment.
class VideoClient : public ApplicationEndpoint {
 public:
  VideoClient(const VideoSettings& settings, const ApplicationFlow& flow)
      : settings_(settings), stop_ns_(flow.get_stop_ns()), random_(flow.create_random_stream(0)) {
    request_ns_ = flow.draw_pause_end_ns(0, flow.get_start_ns());
  }

  TimeNs get_timer_ns() const override {
    if (!is_watching()) return request_ns_;
    return std::min({request_ns_, accounted_ns_ + kAccountingIntervalNs, get_end_ns()});
  }

  void handle_timer(ApplicationContext& context) override {
    const TimeNs now_ns = context.get_time_ns();
    if (!is_watching()) begin_video(context);
    account_time(context);
    if (now_ns >= get_end_ns()) {
      segment_count_ = 0;
      request_ns_ = context.draw_pause_end_ns(++video_index_, now_ns);
    } else if (now_ns >= request_ns_) {
      request_segment(context);
    }
  }

  void receive_message(ApplicationContext& context, const Message& segment) override {
    const TimeNs now_ns = context.get_time_ns();
    if (now_ns >= stop_ns_) return;
    account_time(context);
    record_startup(context, now_ns - requested_ns_);
    const double segment_s = to_seconds(settings_.segment_ns);
    context.record_metric(kBitrate, settings_.rules.get_ladder_mbps()[level_] * segment_s,
                          segment_s);
    estimate_.add_download(
        segment.size_bytes / kBytesPerMegabit, to_seconds(segment.first_byte_ns - requested_ns_),
        to_seconds(std::max(now_ns - segment.first_byte_ns, kMillisecond)), segment_s);
    empty_ns_ =
        (downloaded_count_ == 0 ? now_ns : std::max(empty_ns_, now_ns)) + settings_.segment_ns;
    is_stalled_ = false;
    if (++downloaded_count_ == segment_count_) return;
    request_ns_ = empty_ns_ + settings_.segment_ns - settings_.buffer_ns;
    if (request_ns_ <= now_ns) request_segment(context);
  }

  void declare_state(StateArchive& archive) override {
    archive(request_ns_, requested_ns_, accounted_ns_, empty_ns_, video_index_, segment_count_,
            downloaded_count_, level_, is_starting_, is_stalled_, random_, estimate_);
  }

 private:
  bool is_watching() const { return segment_count_ > 0; }
  TimeNs get_end_ns() const {
    return downloaded_count_ == segment_count_ ? std::min(empty_ns_, stop_ns_) : stop_ns_;
  }

  void begin_video(ApplicationContext& context) {
    random_ = context.create_random_stream(video_index_);
    segment_count_ = settings_.length.draw_unit_count(random_, settings_.segment_ns);
    downloaded_count_ = level_ = 0;
    is_starting_ = true;
    is_stalled_ = false;
    estimate_ = {};
    accounted_ns_ = context.get_time_ns();
    empty_ns_ = accounted_ns_ + kStartupTimeoutNs;
  }

  void request_segment(ApplicationContext& context) {
    const BitrateRules& rules = settings_.rules;
    requested_ns_ = context.get_time_ns();
    request_ns_ = kInfiniteTime;
    if (downloaded_count_ > 0) {
      const PlayerState player{estimate_, to_seconds(empty_ns_ - requested_ns_), level_,
                               downloaded_count_, segment_count_ - downloaded_count_};
      level_ =
          settings_.uses_bola ? rules.choose_by_buffer(player) : rules.choose_by_throughput(player);
      if (level_ != player.previous_level) context.record_metric(kSwitches, 1);
    }
    const double megabits = rules.get_ladder_mbps()[level_] * to_seconds(settings_.segment_ns) *
                            draw_lognormal(random_, settings_.size_sigma);
    context.send_message(kRequestBytes, std::max(std::llround(megabits * kBytesPerMegabit), 1LL));
  }

  void record_startup(ApplicationContext& context, TimeNs startup_ns) {
    if (std::exchange(is_starting_, false))
      context.record_metric(kStartup, to_milliseconds(startup_ns));
  }

  /// Records the playing and the stalled time since the last call.
  void account_time(ApplicationContext& context) {
    const TimeNs now_ns = std::min(context.get_time_ns(), get_end_ns());
    const TimeNs start_ns = std::exchange(accounted_ns_, now_ns);
    const TimeNs stall_ns = std::max<TimeNs>(now_ns - std::max(start_ns, empty_ns_), 0);
    const TimeNs watched_ns = downloaded_count_ == 0 ? stall_ns : now_ns - start_ns;
    if (watched_ns == 0) return;
    context.record_metric(kStallPercent, 100 * to_seconds(stall_ns), to_seconds(watched_ns));
    if (stall_ns == 0) return;
    record_startup(context, kStartupTimeoutNs);
    if (!std::exchange(is_stalled_, true)) context.record_metric(kStalls, 1);
  }

  const VideoSettings& settings_;
  TimeNs stop_ns_;
  /// The time of the next request, or kInfiniteTime while one is unanswered.
  TimeNs request_ns_ = kInfiniteTime;
  TimeNs requested_ns_ = 0;
  TimeNs accounted_ns_ = 0;
  /// When a stall begins unless a segment arrives.
  TimeNs empty_ns_ = 0;
  std::uint32_t video_index_ = 0;
  /// 0 during a pause.
  std::uint32_t segment_count_ = 0;
  std::uint32_t downloaded_count_ = 0;
  std::uint32_t level_ = 0;
  bool is_starting_ = false;
  bool is_stalled_ = false;
  RandomStream random_;
  DownloadEstimate estimate_;
};

class Video : public Application {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "video",
        .help =
            "Adaptive streaming: the client requests each segment at a bitrate that it chooses.",
        .options = {{"ladder_mbps", "0.3, 0.75, 1.5, 3, 5", "The bitrates, in ascending order."},
                    {"rule", "bola", "Chooses the bitrate: bola or throughput."},
                    {"segment_s", 4.0, "The playing time of a segment.", 0.1, 60},
                    {"buffer_s", 24.0, "The most playing time that the client holds.", 0.2, 3600},
                    {"size_sigma", 0.2,
                     "The standard deviation of the logarithm of a segment's size.", 0, 1},
                    {"length_s", 600.0, "The mean length of a video.", 0.1, 1e6},
                    SessionLength::describe_spread()}};
  }

  explicit Video(const SchemeOptions& options) : settings_(options) {}

  ApplicationProfile get_profile() const override {
    using enum MetricKind;
    const double bytes_per_s = settings_.rules.get_ladder_mbps().back() * kBytesPerMegabit;
    return {.metrics = {{"stall_percent", "Stalled share of the watching time"},
                        // One endless stall is few stalls, and has no switches.
                        {"stalls", "Stalls", kTotal, MetricGoal::kNone},
                        {"startup", "video start-up time", kDuration},
                        {"bitrate_mbps", "Mean video bitrate", kRatio, MetricGoal::kHigher},
                        {"switches", "Bitrate switches", kTotal, MetricGoal::kNone}},
            .default_pause_ns = 4 * kSecond,
            .session_bytes = bytes_per_s * settings_.length.get_mean_s(),
            .session_s = settings_.length.get_mean_s(),
            .message_bytes = bytes_per_s * to_seconds(settings_.segment_ns)};
  }

  std::unique_ptr<ApplicationEndpoint> create_endpoint(const ApplicationFlow& flow) const override {
    if (flow.is_client()) return std::make_unique<VideoClient>(settings_, flow);
    return std::make_unique<ResponseServer>();
  }

 private:
  VideoSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(Video);

}  // namespace
}  // namespace orbitwarp
