// `rate_skew`: flow `i` of a traffic table has a rate in proportion to (i + 1) ^ -skew.
#pragma once

#include <span>

#include "model/scenario/scenario.h"

namespace orbitwarp {

double compute_skew_weight(double skew, double flow_index);

/// Scales the equal rates of `flows`, keeping their sum.
void apply_rate_skew(double skew, std::span<Flow> flows);

/// The factor by which apply_rate_skew() scales the first flow, to 1 part in 10^6. The time is
/// logarithmic in `flow_count`.
double estimate_first_rate_factor(double skew, std::size_t flow_count);

}  // namespace orbitwarp
