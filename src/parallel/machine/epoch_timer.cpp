#include "parallel/machine/epoch_timer.h"

#include <algorithm>

namespace orbitwarp {
namespace {

EpochTiming read_totals(const ThreadTimes& times) {
  using enum TimeCategory;
  const std::int64_t now_ns = read_clock_ns();
  const auto read_seconds = [&](const TimeCounter& counter) {
    return static_cast<double>(counter.get_total_ns(now_ns)) / kSecond;
  };
  EpochTiming totals;
  for (const TimeCategory category : {kComputing, kReplicating, kOutput, kSending})
    totals.computing_s += read_seconds(times.categories[static_cast<std::size_t>(category)]);
  totals.waiting_s = read_seconds(times.categories[static_cast<std::size_t>(kWaitingForWorkers)]);
  for (const TimeCounter& peer : times.peers) totals.waiting_s += read_seconds(peer);
  return totals;
}

}  // namespace

EpochTiming EpochTimer::take_timing() {
  EpochTiming busiest;
  double total_computing_s = 0;
  for (PartitionIndex worker = 0; worker < totals_.size(); ++worker) {
    const EpochTiming previous =
        std::exchange(totals_[worker], read_totals(bus_.get_worker_times(worker)));
    const double computing_s = totals_[worker].computing_s - previous.computing_s;
    total_computing_s += computing_s;
    if (computing_s > busiest.computing_s)
      busiest = {computing_s, totals_[worker].waiting_s - previous.waiting_s};
  }
  // Workers that share a core also wait for each other's computing.
  const double wall_s = busiest.computing_s + busiest.waiting_s;
  const double computing_s =
      std::min(std::max(busiest.computing_s, total_computing_s / core_count_), wall_s);
  return {computing_s, wall_s - computing_s};
}

}  // namespace orbitwarp
