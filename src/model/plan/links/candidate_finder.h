#pragma once

#include <functional>
#include <span>

#include "model/plan/links/satellite_blocks.h"

namespace orbitwarp {

/// The satellites that a site may link to, in ascending order.
struct Candidates {
  std::span<const NodeId> all;
  /// A subset that includes every candidate with the greatest elevation at the start of the epoch.
  std::span<const NodeId> highest;
};

using CandidateVisitor = std::function<void(const IndexedSite&, const Candidates&)>;

/// Finds those of `satellites` that are visible throughout the epoch from each available site of
/// `region`. Calls `visit_site` for the sites that have any. Thread-safe.
void find_candidates(const EpochGeometry& geometry, const GroundConditions& conditions,
                     const SatelliteBlocks& satellites, const ClusterRegion& region,
                     const CandidateVisitor& visit_site);

}  // namespace orbitwarp
