#pragma once

#include <optional>
#include <string_view>

#include "model/orbit/ephemeris.h"
#include "model/scenario/link_classes.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// Returns the rule of docs/access-link.md that the `enqueue_ns` and `send_ns` of a hop over a
/// ground link break. `parameters` are those of its class and cell in the epoch of `enqueue_ns`.
std::optional<std::string_view> find_access_violation(const Scenario& scenario,
                                                      const Ephemeris& ephemeris,
                                                      const HopRecord& hop,
                                                      LinkParameters parameters, bool is_scheduled);

}  // namespace orbitwarp
