// Runs a handover scheme before time 0, so that its sites do not all acquire a satellite at once.
// journal/steady-start.md has the measurements.
#pragma once

#include "model/plan/links/site_assignment.h"
#include "model/plan/registry/scheme_registry.h"

namespace orbitwarp {

class HandoverPlanner;

/// The state of the gateways or of the terminals just before time 0.
struct HandoverHistory {
  SiteAssignment assignment;
  /// Absent if the scheme cannot run before time 0.
  std::optional<Bytes> scheme_state;
  /// Of the gateways: their links in each step, the earliest first.
  std::vector<std::vector<NodePair>> links_by_step;
};

/// `geometry` is at epoch 0. `planner` is that of the same sites, and lends its spatial index.
HandoverHistory simulate_handover_history(const EpochGeometry& geometry,
                                          const SchemeRegistry& registry, NodeKind kind,
                                          const HandoverPlanner& planner);

}  // namespace orbitwarp
