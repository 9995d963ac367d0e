#pragma once

#include <optional>
#include <set>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// A route period is a time span in which every node keeps its planned routes. It is identified by
/// the time of the boundary or the route revision that precedes it.
using RoutePeriodId = TimeNs;

class RoutePeriods {
 public:
  RoutePeriods(const Scenario& scenario, TimeNs epoch_ns);

  /// The period that contains [first_ns, last_ns]. Empty if the routes may change in that interval.
  std::optional<RoutePeriodId> find_period(TimeNs first_ns, TimeNs last_ns) const;

 private:
  TimeNs epoch_ns_;
  // The longest time from a revision, and from a boundary, until all nodes use its routes.
  TimeNs revision_lag_ns_;
  TimeNs boundary_lag_ns_;
  std::set<TimeNs> revision_times_ns_;
};

}  // namespace orbitwarp
