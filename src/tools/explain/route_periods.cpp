#include "tools/explain/route_periods.h"

#include <algorithm>

namespace orbitwarp {

RoutePeriods::RoutePeriods(const Scenario& scenario, TimeNs epoch_ns)
    : epoch_ns_(epoch_ns),
      revision_lag_ns_(
          std::max(scenario.routing.update_delay_ns + scenario.routing.update_jitter_ns,
                   scenario.handover.reacquire ? scenario.get_backup_update_ns() : 0)),
      // A standby link carries the traffic during the set-up of the primary link.
      boundary_lag_ns_(
          std::max({scenario.routing.boundary_delay_ns + scenario.routing.boundary_jitter_ns,
                    scenario.handover.location_update_ns,
                    scenario.terminals.antennas > 1 ? scenario.terminals.get_max_setup_ns() : 0})) {
  for (const Downtime& failure : scenario.failures) {
    if (failure.get_detected_ns() < failure.stop_ns)
      revision_times_ns_.insert({failure.get_detected_ns(), failure.stop_ns});
  }
}

std::optional<RoutePeriodId> RoutePeriods::find_period(TimeNs first_ns, TimeNs last_ns) const {
  const TimeNs boundary_ns = last_ns - last_ns % epoch_ns_;
  if (boundary_ns > 0 && first_ns < boundary_ns + boundary_lag_ns_) return std::nullopt;
  const auto later_revision = revision_times_ns_.upper_bound(last_ns);
  if (later_revision == revision_times_ns_.begin()) return boundary_ns;
  const TimeNs revision_ns = *std::prev(later_revision);
  if (first_ns < revision_ns + revision_lag_ns_) return std::nullopt;
  return std::max(boundary_ns, revision_ns);
}

}  // namespace orbitwarp
