#pragma once

#include <stdexcept>

#include "orbitwarp/routing.h"

namespace orbitwarp {

/// Plans shortest paths on `get_weight(link, max_weight)`, which must not exceed `max_weight`. That
/// is kMaxWeight or, if a shortest path then weighs too much, a limit under which no path can.
inline void plan_bounded_paths(
    RoutingContext& context, const std::function<Weight(const DirectedLink&, Weight)>& get_weight) {
  const auto plan_paths = [&](Weight max_weight) {
    context.plan_shortest_paths(
        [&](const DirectedLink& link) { return get_weight(link, max_weight); });
  };
  try {
    plan_paths(kMaxWeight);
  } catch (const std::runtime_error&) {
    // A call that throws sets no routes, so it may be repeated.
    plan_paths(kMaxWeight / context.get_router_count());
  }
}

}  // namespace orbitwarp
