#pragma once

#include <span>

#include "model/plan/links/site_assignment.h"

namespace orbitwarp {

/// Sorts `sites` into the order in which they choose if satellites can be full: those that can keep
/// their link, those that must hand over, and those without a link. A seeded draw breaks the ties.
void sort_by_priority(const EpochGeometry& geometry, const GroundConditions& conditions,
                      const SiteAssignment& previous_assignment, std::span<NodeId> sites);

}  // namespace orbitwarp
