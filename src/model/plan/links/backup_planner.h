// "Reacquisition" of docs/access-link.md.
#pragma once

#include <span>
#include <vector>

#include "model/plan/links/site_assignment.h"

namespace orbitwarp {

/// The satellite to which a terminal moves when its primary link fails within the epoch.
struct Backup {
  NodeId terminal = 0;
  NodeId satellite = 0;
  /// When the terminal learns of the failure, or the start of the epoch if that is later.
  TimeNs start_ns = 0;
  /// False if the link is the terminal's secondary one anyway.
  bool needs_link = false;
};

/// Sorted by terminal. `previous_links` are those of the previous epoch, in ascending order.
std::vector<Backup> plan_backups(const EpochGeometry& geometry, const SiteAssignment& terminals,
                                 std::span<const NodePair> previous_links);

}  // namespace orbitwarp
