// The distributions are those of the 3GPP HTTP model (TR 25.892), as ns-3 has them.
#include "common.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kRequestBytes = 328;

enum Metric : std::uint8_t { kPageLoad, kPages, kPageTimeouts };

/// A lognormal distribution that is truncated to [min_bytes, kMaxBytes).
struct ObjectSizes {
  static constexpr double kMaxBytes = 2e6;

  double mean_bytes;
  double deviation_bytes;
  double min_bytes;

  double draw_bytes(RandomStream& random) const {
    const double variation = deviation_bytes / mean_bytes;
    const double sigma = std::sqrt(math::log(1 + variation * variation));
    for (;;) {
      const double size_bytes = std::floor(mean_bytes * draw_lognormal(random, sigma));
      if (size_bytes >= min_bytes && size_bytes < kMaxBytes) return size_bytes;
    }
  }
};

constexpr ObjectSizes kMainObjects{10'710, 25'032, 100};
constexpr ObjectSizes kEmbeddedObjects{7'758, 126'168, 50};
// The means after the truncations.
constexpr double kMeanMainBytes = 10'700;
constexpr double kMeanEmbeddedBytes = 7'800;
constexpr double kMeanEmbeddedCount = 3.9;

/// A Pareto distribution that is truncated to [2, 55), less 2.
std::uint32_t draw_embedded_count(RandomStream& random) {
  constexpr double kShape = 1.1;
  constexpr double kScale = 2;
  constexpr double kBound = 55;
  const double tail = 1 - random.draw_uniform() * (1 - math::pow(kScale / kBound, kShape));
  return static_cast<std::uint32_t>(kScale / math::pow(tail, 1 / kShape) - kScale);
}

struct WebSettings {
  double size_factor;
  std::uint32_t max_request_count;
  TimeNs parse_ns;
  TimeNs timeout_ns;
};

/// Alternates reading times and pages. It requests a page's main object, parses it, and then
/// requests its embedded objects.
class WebClient : public ApplicationEndpoint {
 public:
  WebClient(const WebSettings& settings, const ApplicationFlow& flow)
      : settings_(settings), random_(flow.create_random_stream(0)) {
    request_ns_ = flow.draw_pause_end_ns(0, flow.get_start_ns());
  }

  TimeNs get_timer_ns() const override { return std::min(request_ns_, timeout_ns_); }

  void handle_timer(ApplicationContext& context) override {
    const TimeNs now_ns = context.get_time_ns();
    if (now_ns >= timeout_ns_) record_timeout(context);
    if (now_ns < request_ns_) return;
    request_ns_ = kInfiniteTime;
    if (phase_ == Phase::kEmbeddedObjects) return continue_page(context);
    phase_ = Phase::kMainObject;
    timeout_ns_ = now_ns + settings_.timeout_ns;
    random_ = context.create_random_stream(page_index_);
    request_object(context, kMainObjects);
  }

  void receive_message(ApplicationContext& context, const Message& /*object*/) override {
    --request_count_;
    if (phase_ == Phase::kEmbeddedObjects) return continue_page(context);
    phase_ = Phase::kEmbeddedObjects;
    unrequested_count_ = draw_embedded_count(random_);
    request_ns_ =
        context.get_time_ns() + std::llround(settings_.parse_ns * draw_exponential(random_));
  }

  void declare_state(StateArchive& archive) override {
    archive(request_ns_, timeout_ns_, page_index_, timeout_count_, unrequested_count_,
            request_count_, phase_, random_);
  }

 private:
  enum class Phase : std::uint8_t { kReading, kMainObject, kEmbeddedObjects };

  void request_object(ApplicationContext& context, const ObjectSizes& sizes) {
    ++request_count_;
    context.send_message(
        kRequestBytes,
        static_cast<std::uint64_t>(std::ceil(settings_.size_factor * sizes.draw_bytes(random_))));
  }

  /// Also schedules the timeout of the next page, as if it began after the next pause. Otherwise a
  /// flow that receives nothing would have fewer timeouts than a slow one.
  void record_timeout(ApplicationContext& context) {
    context.record_metric(kPageLoad, to_milliseconds(settings_.timeout_ns));
    context.record_metric(kPageTimeouts, 1);
    const TimeNs start_ns =
        context.draw_pause_end_ns(page_index_ + ++timeout_count_, context.get_time_ns());
    timeout_ns_ = start_ns == kInfiniteTime ? kInfiniteTime : start_ns + settings_.timeout_ns;
  }

  void continue_page(ApplicationContext& context) {
    for (; unrequested_count_ > 0 && request_count_ < settings_.max_request_count;
         --unrequested_count_)
      request_object(context, kEmbeddedObjects);
    if (request_count_ > 0) return;
    const TimeNs now_ns = context.get_time_ns();
    if (std::exchange(timeout_count_, 0) == 0) {
      context.record_metric(kPageLoad,
                            to_milliseconds(now_ns + settings_.timeout_ns - timeout_ns_));
      context.record_metric(kPages, 1);
    }
    phase_ = Phase::kReading;
    timeout_ns_ = kInfiniteTime;
    request_ns_ = context.draw_pause_end_ns(++page_index_, now_ns);
  }

  const WebSettings& settings_;
  /// The end of the reading or the parsing, or else kInfiniteTime.
  TimeNs request_ns_ = kInfiniteTime;
  /// kInfiniteTime unless a page is loading.
  TimeNs timeout_ns_ = kInfiniteTime;
  std::uint32_t page_index_ = 0;
  /// Since the request for the page that is loading.
  std::uint32_t timeout_count_ = 0;
  std::uint32_t unrequested_count_ = 0;
  /// The unanswered ones.
  std::uint32_t request_count_ = 0;
  Phase phase_ = Phase::kReading;
  RandomStream random_;
};

class Web : public Application {
 public:
  static SchemeDescription describe_scheme() {
    return {
        .name = "web",
        .help = "Browsing: pages of objects with the sizes of the 3GPP HTTP model.",
        .options = {{"size_factor", 1.0, "Multiplies the size of every object.", 0.001, 1000},
                    {"max_requests", 6, "The most unanswered requests on the connection.", 1, 100},
                    {"parse_s", 0.13, "The mean exponential time to parse the main object.", 0, 60},
                    {"timeout_s", 10.0, "A slower page counts with this load time.", 0.001, 1e6}}};
  }

  explicit Web(const SchemeOptions& options)
      : settings_{options.get_float("size_factor"),
                  static_cast<std::uint32_t>(options.get_integer("max_requests")),
                  read_time_ns(options, "parse_s", kSecond),
                  read_time_ns(options, "timeout_s", kSecond)} {}

  ApplicationProfile get_profile() const override {
    const double page_bytes =
        settings_.size_factor * (kMeanMainBytes + kMeanEmbeddedCount * kMeanEmbeddedBytes);
    return {.metrics = {{"page_load", "page load time", MetricKind::kDuration},
                        {"pages", "Loaded pages", MetricKind::kTotal, MetricGoal::kNone},
                        {"page_timeouts", "Pages that timed out", MetricKind::kTotal}},
            .default_pause_ns = 30 * kSecond,
            .session_bytes = page_bytes,
            .session_s = to_seconds(settings_.parse_ns),
            .message_bytes = page_bytes / (1 + kMeanEmbeddedCount)};
  }

  std::unique_ptr<ApplicationEndpoint> create_endpoint(const ApplicationFlow& flow) const override {
    if (flow.is_client()) return std::make_unique<WebClient>(settings_, flow);
    return std::make_unique<ResponseServer>();
  }

 private:
  WebSettings settings_;
};

ORBITWARP_REGISTER_SCHEME(Web);

}  // namespace
}  // namespace orbitwarp
