// What the built-in applications share.
#pragma once

#include <cmath>

#include "orbitwarp/application.h"

namespace orbitwarp {

/// Answers each request at once. The tag of a request is the size of its response.
class ResponseServer : public ApplicationEndpoint {
 public:
  void receive_message(ApplicationContext& context, const Message& request) override {
    context.send_message(request.tag, 0);
  }
};

inline double to_seconds(TimeNs time_ns) { return static_cast<double>(time_ns) / kSecond; }
inline double to_milliseconds(TimeNs time_ns) {
  return static_cast<double>(time_ns) / kMillisecond;
}
inline TimeNs read_time_ns(const SchemeOptions& options, std::string_view name, TimeNs unit_ns) {
  return std::llround(options.get_float(name) * unit_ns);
}

inline double draw_exponential(RandomStream& random) {
  return -math::log(1 - random.draw_uniform());
}

/// A lognormal value with a mean of 1, whose logarithm has the standard deviation `sigma`.
inline double draw_lognormal(RandomStream& random, double sigma) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  const double normal = radius * math::cos(2 * std::numbers::pi * random.draw_uniform());
  return math::exp(sigma * (normal - sigma / 2));
}

/// The options `length_s` and `length_spread` of an application with sessions.
class SessionLength {
 public:
  explicit SessionLength(const SchemeOptions& options)
      : mean_ns_(read_time_ns(options, "length_s", kSecond)),
        spread_(options.get_float("length_spread")) {}

  static OptionDescription describe_spread() {
    return {"length_spread", 0.5, "Lengths are uniform within this share around length_s.", 0, 1};
  }

  double get_mean_s() const { return to_seconds(mean_ns_); }
  /// The length in units of `unit_ns`, and at least 1.
  std::uint32_t draw_unit_count(RandomStream& random, TimeNs unit_ns) const {
    const double length_ns = mean_ns_ * (1 + spread_ * (2 * random.draw_uniform() - 1));
    return std::max(std::llround(length_ns / unit_ns), 1LL);
  }

 private:
  TimeNs mean_ns_;
  double spread_;
};

}  // namespace orbitwarp
