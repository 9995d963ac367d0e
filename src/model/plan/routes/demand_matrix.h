#pragma once

#include <span>
#include <vector>

#include "model/plan/links/link_plan.h"
#include "orbitwarp/routing.h"

namespace orbitwarp {

/// By `2 * flow + direction`: the size of the packets that were created in one epoch.
using CreatedBytes = std::span<const std::uint64_t>;

/// The result of RoutingContext::get_demands in the epoch of `links`. `created_bytes` may be empty.
std::vector<Demand> aggregate_demands(const Scenario& scenario, const LinkPlan& links,
                                      CreatedBytes created_bytes);

}  // namespace orbitwarp
