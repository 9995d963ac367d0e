#pragma once

#include <algorithm>

#include "model/plan/epoch_plan.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The times at which the next hops of an epoch differ from those of its route table.
struct RouteTransitions {
  /// How long after the set-up a standby satellite still delivers the packets that reach it.
  static constexpr TimeNs kStandbyDrainNs = kSecond;

  RouteTransitions() = default;
  RouteTransitions(const Scenario& scenario, const EpochPlan& plan) {
    const RoutingSettings& routing = scenario.routing;
    first_backup_ns = plan.first_backup_ns;
    if (plan.epoch > 0 && scenario.terminals.antennas > 1)
      convergence_ns = standby_end_ns =
          plan.start_ns + scenario.terminals.get_max_setup_ns() + kStandbyDrainNs;
    const TimeNs transition_ns = std::max(routing.boundary_delay_ns + routing.boundary_jitter_ns,
                                          scenario.handover.location_update_ns);
    if (plan.epoch > 0 && transition_ns > 0)
      convergence_ns = std::max(plan.start_ns + transition_ns, standby_end_ns);
    if (!plan.revisions.is_empty())
      first_revision_ns = plan.revisions.revisions.front().start_ns + routing.update_delay_ns;
  }

  /// True while all nodes follow the route table, unless a scheme decides.
  bool is_converged(TimeNs time_ns) const {
    return convergence_ns <= time_ns && time_ns < std::min(first_revision_ns, first_backup_ns);
  }

  /// From this time on, no packet is routed onto a standby link.
  TimeNs standby_end_ns = 0;
  /// From this time on, no node uses the routes or the targets of the previous epoch either.
  TimeNs convergence_ns = 0;
  /// No router has a revision of this epoch's routes before this time.
  TimeNs first_revision_ns = kInfiniteTime;
  /// No site uses a backup before this time.
  TimeNs first_backup_ns = kInfiniteTime;
};

}  // namespace orbitwarp
