#pragma once

#include <CLI/CLI.hpp>
#include <cmath>

#include "base/errors.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// `--from-s` and `--to-s`.
struct IntervalOptions {
  double from_s = 0;
  double to_s = INFINITY;

  /// `verb_phrase` starts the help of both options.
  void add_options(CLI::App& command, const std::string& verb_phrase) {
    command.add_option("--from-s", from_s, verb_phrase + " from this simulated time on");
    command.add_option("--to-s", to_s, verb_phrase + " before this simulated time");
  }

  /// Both times, at most kInfiniteTime. Throws InputError.
  std::pair<TimeNs, TimeNs> convert_times() const {
    const std::pair times{convert_time("--from-s", from_s), convert_time("--to-s", to_s)};
    if (times.second < times.first)
      throw InputError("--to-s {} is less than --from-s {}", to_s, from_s);
    return times;
  }

 private:
  static TimeNs convert_time(std::string_view option, double seconds) {
    if (!(seconds >= 0)) throw InputError("{} is {}, expected at least 0", option, seconds);
    return std::llround(std::min<double>(seconds * kSecond, kInfiniteTime));
  }
};

}  // namespace orbitwarp
