#pragma once

#include <vector>

#include "base/arena.h"
#include "engine/partition/network_model.h"
#include "engine/units/unit_map.h"

namespace orbitwarp {

/// Spreads the terminals of a downlink, or the endpoints of a port or a base, over further units.
/// UDP and ping sources and ping responders stay in their unit.
struct Detachment {
  UnitSlot parent_slot = 0;
  UnitSlot group_count = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(parent_slot, group_count);
  }
};

/// Gives each port and each downlink of a router a unit.
struct RouterDivision {
  NodeId router = 0;
  /// At most one for each slot. Their groups take slots in this order.
  std::vector<Detachment> detachments;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(router, detachments);
  }
};

/// The map in which each router is one unit.
UnitMap make_undivided_map(const EpochPlan& plan, Arena& arena);

/// Only `router_count`, `routers` and `units` of divide_routers, which take little time.
UnitMap number_units(const NetworkModel& model, const EpochPlan& plan,
                     std::span<const RouterDivision> divisions, Arena& arena);

/// A pure function. `divisions` has each router at most once, in any order. A router stays whole if
/// its transmitters depend on each other in this epoch.
UnitMap divide_routers(const NetworkModel& model, const EpochPlan& plan,
                       std::span<const RouterDivision> divisions, Arena& arena);

/// The slot of the port that all packets of `endpoint`, at the router `site`, take to `peer`, or 0
/// if the base has the ports or there is no route. `map` may be a result of number_units.
UnitSlot find_first_hop_slot(const UnitMap& map, const EpochPlan& plan, EndpointId endpoint,
                             NodeId site, NodeId peer);

/// By unit of `new_map`: the element of `values` for the same unit of `old_map`, or for the base if
/// its router is not divided there. The divisions of `new_map` must include those of `old_map`.
template <typename Value>
std::vector<Value> inherit_unit_values(const UnitMap& old_map, const std::vector<Value>& values,
                                       const UnitMap& new_map) {
  std::vector<Value> result;
  for (UnitId unit = 0; unit < new_map.get_unit_count(); ++unit) {
    const NodeId router = new_map.get_router(unit);
    result.push_back(
        values[old_map.get_unit(router, old_map.is_divided(router) ? new_map.get_slot(unit) : 0)]);
  }
  return result;
}

}  // namespace orbitwarp
