// Spatial queries within shells, on the positions at the start of the current epoch.
#pragma once

#include <span>
#include <vector>

#include "model/plan/links/laser_conditions.h"
#include "orbitwarp/link_context.h"

namespace orbitwarp {

/// See TopologyContext::find_nearest_in_shell.
std::vector<std::vector<NodeId>> search_nearest_in_shell(const EpochGeometry& geometry,
                                                         std::size_t count);

/// See TopologyContext::find_cross_plane_pairs.
std::vector<NodePair> search_cross_plane_pairs(const EpochGeometry& geometry,
                                               const LaserConditions& conditions,
                                               std::vector<NodeId> satellites,
                                               double max_distance_km);

}  // namespace orbitwarp
