#pragma once

#include <functional>
#include <string>

#include "model/estimate/estimate.h"

namespace orbitwarp {

/// The error of an estimate of the disk space, for which advice and refusals leave room.
inline constexpr double kDiskEstimateFactor = 1.3;

/// For a run whose output does not fit: a sentence with the finest sampling for which
/// `has_room(disk_bytes)` holds, or else with the need to shorten the run. `field` selects that
/// size.
std::string suggest_smaller_output(Scenario scenario, const RouteProfile& routes,
                                   const std::function<bool(std::uint64_t)>& has_room,
                                   std::uint64_t RunEstimate::*field = &RunEstimate::disk_bytes);

}  // namespace orbitwarp
