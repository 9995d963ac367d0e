#pragma once

#include <span>

#include "base/arena.h"
#include "model/plan/links/backup_planner.h"
#include "model/plan/links/delay_fitter.h"
#include "model/plan/links/handover_planner.h"
#include "orbitwarp/link_context.h"

namespace orbitwarp {

/// Derives the LinkPlan of the current epoch of `geometry` from the ends of its links and of those
/// of the previous epoch, both in ascending order. `terminals` tells which links are primary.
LinkPlan build_link_plan(const EpochGeometry& geometry, const DelayFitter& fitter,
                         std::span<const NodePair> previous_links, std::span<const NodePair> links,
                         const HandoverPlanner& terminals, std::span<const Backup> backups,
                         Arena& arena);

}  // namespace orbitwarp
