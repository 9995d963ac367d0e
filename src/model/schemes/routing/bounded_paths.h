#pragma once

#include <stdexcept>

#include "orbitwarp/routing.h"

namespace orbitwarp {

/// Plans shortest paths on `get_weight(link, max_weight)`, which must not exceed `max_weight`. If a
/// link or a shortest path exceeds kMaxWeight, plans again with a `max_weight` under which none
/// can.
inline void plan_bounded_paths(
    RoutingContext& context, const std::function<Weight(const DirectedLink&, Weight)>& get_weight) {
  const auto plan_paths = [&](Weight max_weight) {
    context.plan_shortest_paths(
        [&](const DirectedLink& link) { return get_weight(link, max_weight); });
  };
  try {
    // This only keeps a weight within its type.
    plan_paths(2 * kMaxWeight);
  } catch (const std::runtime_error&) {
    // A call that throws sets no routes, so it may be repeated.
    plan_paths(kMaxWeight / context.get_router_count());
  }
}

}  // namespace orbitwarp
