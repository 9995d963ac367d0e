#include "scenario/revision_limits.h"

#include <algorithm>
#include <map>
#include <set>

namespace orbitwarp {
namespace {

/// A table has up to one entry per pair of routers. See journal/route-revisions.md.
std::size_t get_revision_limit(const Scenario& scenario) {
  constexpr std::size_t kEntriesPerEpoch = 1 << 30;
  const std::size_t router_count = scenario.get_router_count();
  return std::clamp<std::size_t>(kEntriesPerEpoch / router_count / router_count, 4, 64);
}

}  // namespace

TimeNs get_min_revision_offset_ns(const Scenario& scenario, std::size_t number) {
  const std::size_t limit = get_revision_limit(scenario);
  const std::size_t immediate_count = limit / 2;
  if (number <= immediate_count) return 0;
  return (number - immediate_count) * scenario.epoch_ns / (limit - immediate_count + 1);
}

std::size_t bound_revision_count(const Scenario& scenario) {
  if (!scenario.routing.replan) return 0;
  std::map<TimeNs, std::set<TimeNs>> change_times_by_epoch;
  std::size_t max_count = 0;
  for (const Downtime& failure : scenario.failures) {
    if (failure.get_detected_ns() >= failure.stop_ns) continue;
    for (const TimeNs time_ns : {failure.get_detected_ns(), failure.stop_ns}) {
      const TimeNs boundary_ns = time_ns - time_ns % scenario.epoch_ns;
      if (time_ns >= scenario.duration_ns || time_ns == boundary_ns ||
          failure.is_detected(boundary_ns)) {
        continue;
      }
      change_times_by_epoch[boundary_ns].insert(time_ns);
      max_count = std::max(max_count, change_times_by_epoch[boundary_ns].size());
    }
  }
  return std::min(max_count, get_revision_limit(scenario));
}

}  // namespace orbitwarp
