// "Reacquisition" of docs/access-link.md.
#pragma once

#include <span>
#include <vector>

#include "model/plan/links/site_assignment.h"

namespace orbitwarp {

/// The satellite to which a site moves when a link fails within the epoch: the primary link of a
/// terminal, or any ground link of a gateway.
struct Backup {
  NodeId site = 0;
  NodeId satellite = 0;
  NodeId failed_satellite = 0;
  /// When the failure is detected, which may precede the epoch.
  TimeNs detected_ns = 0;
  /// False if the link is the terminal's secondary one anyway.
  bool needs_link = false;
};

/// The backups of the sites of `kind`, sorted by site. `previous_links` are those of the previous
/// epoch, in ascending order.
std::vector<Backup> plan_backups(const EpochGeometry& geometry, NodeKind kind,
                                 const SiteAssignment& assignment,
                                 std::span<const NodePair> previous_links);

}  // namespace orbitwarp
