// Measured rates and delays of a link, which repeat with a period.
#pragma once

#include <cstdint>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// A step function of time. `values[i]` applies in [times_ns[i], times_ns[i + 1]). The times
/// increase from 0 to the period.
struct TraceSteps {
  std::vector<TimeNs> times_ns;
  std::vector<std::int64_t> values;

  TimeNs get_period_ns() const { return times_ns.back(); }
  /// The step that contains `phase_ns`, which is below the period.
  std::size_t find_step(TimeNs phase_ns) const;
};

class RateTrace {
 public:
  /// An amount of data in units of 10^-9 bit: the product of a rate in bit/s and a time in ns.
  using Work = __int128_t;
  static Work convert_to_work(std::int64_t size_bytes) { return Work{size_bytes} * 8 * kSecond; }

  /// `steps` are in bit/s, and at least one is positive. Time 0 of the run is at `offset_ns`.
  RateTrace(TraceSteps steps, TimeNs offset_ns);

  /// The capacity from the start of the trace until `time_ns` of the run.
  Work get_work(TimeNs time_ns) const;
  /// The first time at which get_work reaches the positive `work`, or kInfiniteTime.
  TimeNs find_time_ns(Work work) const;

 private:
  TraceSteps steps_;
  TimeNs offset_ns_;
  /// The capacity before each of TraceSteps::times_ns.
  std::vector<Work> works_;
};

class DelayTrace {
 public:
  /// `steps` are in nanoseconds. Time 0 of the run is at `offset_ns`.
  DelayTrace(TraceSteps steps, TimeNs offset_ns);

  /// The value of the trace, or more if a packet would overtake one that was sent earlier.
  TimeNs get_delay_ns(TimeNs send_ns) const;
  TimeNs get_max_delay_ns() const { return max_delay_ns_; }

 private:
  TraceSteps steps_;
  TimeNs offset_ns_;
  TimeNs max_delay_ns_;
  /// By step: the latest arrival of the earlier steps, from the start of the period.
  std::vector<TimeNs> earlier_arrivals_ns_;
};

}  // namespace orbitwarp
