#include "model/scenario/revision_limits.h"

#include <algorithm>
#include <map>
#include <set>

namespace orbitwarp {
namespace {

/// By the start of an epoch: the times at which its revisions may start.
std::map<TimeNs, std::set<TimeNs>> list_change_times(const Scenario& scenario) {
  if (!scenario.routing.replan) return {};
  std::map<TimeNs, std::set<TimeNs>> times_by_epoch;
  for (const Downtime& failure : scenario.failures) {
    const TimeNs detected_ns = failure.get_detected_ns();
    if (detected_ns >= std::min(failure.stop_ns, scenario.duration_ns)) continue;
    for (TimeNs boundary_ns = detected_ns - detected_ns % scenario.epoch_ns;
         boundary_ns < std::min(failure.stop_ns, scenario.duration_ns) &&
         !scenario.is_failure_planned(failure, boundary_ns);
         boundary_ns += scenario.epoch_ns) {
      times_by_epoch[boundary_ns].insert(detected_ns);
      if (failure.stop_ns < std::min(boundary_ns + scenario.epoch_ns, scenario.duration_ns))
        times_by_epoch[boundary_ns].insert(failure.stop_ns);
    }
  }
  return times_by_epoch;
}

}  // namespace

// A table has up to one entry per pair of routers.
std::size_t get_revision_table_limit(const Scenario& scenario) {
  constexpr std::size_t kEntriesPerEpoch = 1 << 30;
  const std::size_t router_count = scenario.get_router_count();
  return std::clamp<std::size_t>(kEntriesPerEpoch / router_count / router_count, 4, 64);
}

std::size_t bound_revision_count(const Scenario& scenario) {
  std::size_t max_count = 0;
  for (const auto& [boundary_ns, times_ns] : list_change_times(scenario))
    max_count = std::max(max_count, times_ns.size());
  return max_count;
}

bool may_have_deferred_revisions(const Scenario& scenario) {
  for (const auto& [boundary_ns, times_ns] : list_change_times(scenario)) {
    const std::int64_t limit = get_revision_table_limit(scenario);
    std::int64_t slot = -(limit / 2);
    for (const TimeNs time_ns : times_ns) {
      if (time_ns < boundary_ns + ++slot * scenario.epoch_ns / (limit - limit / 2 + 1)) return true;
    }
  }
  return false;
}

}  // namespace orbitwarp
