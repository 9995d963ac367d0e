// The longest time between two deliveries of a flow, from the DeliverySpans of many recorders.
#pragma once

#include <optional>
#include <vector>

#include "model/scenario/scenario.h"
#include "results/statistics/statistics.h"

namespace orbitwarp {

using DeliverySpans = decltype(Statistics::delivery_spans);

/// Sorts `spans`, and joins those whose distance cannot be the longest gap. A greater distance
/// stays, since the spans of another machine may lie within it.
DeliverySpans coalesce_delivery_spans(DeliverySpans spans);

/// By flow: the longest measured time between its start, its deliveries and the earlier of its stop
/// and `end_ns`. Both directions count unless the second has only ACKs. Negative for a flow without
/// measured time or without `delivery_gaps`, and empty if no table has that key.
std::vector<TimeNs> find_longest_gaps(const Scenario& catalog, const Statistics& statistics,
                                      TimeNs end_ns);

}  // namespace orbitwarp
