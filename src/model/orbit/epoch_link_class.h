#pragma once

#include <span>

#include "model/orbit/ephemeris.h"
#include "model/scenario/link_classes.h"

namespace orbitwarp {

/// The class of one direction of a link in `epoch`. With `rate_by_elevation`, that of a ground link
/// depends on the elevation at the nominal midpoint of the epoch.
/// `midpoint_positions`, if given, are the Earth-fixed ones of all satellites at that midpoint.
LinkClassIndex find_epoch_link_class(const Scenario& scenario, const Ephemeris& ephemeris,
                                     Epoch epoch, NodeId from_node, NodeId to_node,
                                     std::span<const Vector3> midpoint_positions = {});

}  // namespace orbitwarp
