#include "model/scenario/link_traces.h"

#include <algorithm>

namespace orbitwarp {

std::size_t TraceSteps::find_step(TimeNs phase_ns) const {
  return std::ranges::upper_bound(times_ns, phase_ns) - times_ns.begin() - 1;
}

RateTrace::RateTrace(TraceSteps steps, TimeNs offset_ns)
    : steps_(std::move(steps)), offset_ns_(offset_ns), works_(steps_.times_ns.size()) {
  for (std::size_t step = 0; step < steps_.values.size(); ++step) {
    const TimeNs length_ns = steps_.times_ns[step + 1] - steps_.times_ns[step];
    works_[step + 1] = works_[step] + Work{length_ns} * steps_.values[step];
  }
}

RateTrace::Work RateTrace::get_work(TimeNs time_ns) const {
  const TimeNs trace_ns = time_ns + offset_ns_;
  const TimeNs phase_ns = trace_ns % steps_.get_period_ns();
  const std::size_t step = steps_.find_step(phase_ns);
  return trace_ns / steps_.get_period_ns() * works_.back() + works_[step] +
         Work{phase_ns - steps_.times_ns[step]} * steps_.values[step];
}

TimeNs RateTrace::find_time_ns(Work work) const {
  const Work period_count = (work - 1) / works_.back();
  if (period_count >= kInfiniteTime / steps_.get_period_ns()) return kInfiniteTime;
  work -= period_count * works_.back();
  const std::size_t step = std::ranges::lower_bound(works_, work) - works_.begin() - 1;
  const std::int64_t rate_bps = steps_.values[step];
  return static_cast<TimeNs>(period_count * steps_.get_period_ns() + steps_.times_ns[step] +
                             (work - works_[step] + rate_bps - 1) / rate_bps - offset_ns_);
}

DelayTrace::DelayTrace(TraceSteps steps, TimeNs offset_ns)
    : steps_(std::move(steps)),
      offset_ns_(offset_ns),
      max_delay_ns_(std::ranges::max(steps_.values)),
      earlier_arrivals_ns_(steps_.values.size()) {
  // The first pass finds the latest arrival of the preceding period.
  TimeNs latest_ns = 0;
  for (int pass = 0; pass < 2; ++pass) {
    latest_ns -= steps_.get_period_ns();
    for (std::size_t step = 0; step < steps_.values.size(); ++step) {
      earlier_arrivals_ns_[step] = latest_ns;
      latest_ns = std::max(latest_ns, steps_.times_ns[step + 1] - 1 + steps_.values[step]);
    }
  }
}

TimeNs DelayTrace::get_delay_ns(TimeNs send_ns) const {
  const TimeNs phase_ns = (send_ns + offset_ns_) % steps_.get_period_ns();
  const std::size_t step = steps_.find_step(phase_ns);
  return std::max(steps_.values[step], earlier_arrivals_ns_[step] - phase_ns);
}

}  // namespace orbitwarp
