// The execution units of one epoch. docs/synchronization.md defines them.
#pragma once

#include <limits>
#include <span>

#include "engine/core/snapshot.h"
#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// The id of a router's base unit is that of the router. The other units follow, by router.
using UnitId = std::uint32_t;
inline constexpr UnitId kNoUnit = std::numeric_limits<UnitId>::max();

/// The index of a unit among those of its router: 0 for the base, then the ports, the downlinks and
/// the detached groups.
using UnitSlot = std::uint16_t;

enum class UnitKind : std::uint8_t {
  /// All of a router and its terminals that no other unit has.
  kBase,
  /// The transmitter of a port, and the endpoints of the router whose packets all take it.
  kPort,
  /// The queue of a cell, or else the shared downlink, with the terminals that it serves.
  kDownlink,
  /// Terminals that are detached from the unit of their downlink.
  kTerminalGroup,
  /// Endpoints that are detached from the unit of their first hop. Their packets reach it with no
  /// delay.
  kEndpointGroup,
};

struct Unit {
  NodeId router : 24 = 0;
  UnitKind kind : 8 = UnitKind::kBase;
  /// The unit that a group is detached from, or kNoUnit.
  UnitId parent = kNoUnit;
  /// For a port: a unit of the next router that takes none of its packets, or kNoUnit.
  UnitId unreachable_unit = kNoUnit;
};

struct RouterUnits {
  /// The unit in slot 1.
  UnitId first_unit = 0;
  /// The least LinkPlan::get_downlink_index of the router.
  std::uint32_t first_downlink = 0;
  /// 0 if the base has the ports.
  UnitSlot port_count = 0;
  UnitSlot slot_count = 1;
};

/// Which unit has each transmitter, terminal and endpoint. It is the same on all machines.
/// Trivially copyable: all spans point into the arena of the epoch.
struct UnitMap {
  NodeId router_count = 0;
  /// By node: the router that it is placed with. That is a terminal's satellite, if it has one.
  std::span<const NodeId> host_routers;
  // The other members are empty unless some router is divided.
  /// By router.
  std::span<const RouterUnits> routers;
  /// By unit.
  std::span<const Unit> units;
  /// By terminal index: the slot of the terminal, and that of its primary downlink.
  std::span<const UnitSlot> terminal_slots;
  std::span<const UnitSlot> downlink_slots;
  /// By `2 * flow + direction`, for the endpoints at routers.
  std::span<const UnitSlot> endpoint_slots;

  bool has_divisions() const { return !routers.empty(); }
  std::size_t get_unit_count() const { return has_divisions() ? units.size() : router_count; }
  std::size_t get_slot_count(NodeId router) const {
    return has_divisions() ? routers[router].slot_count : 1;
  }
  /// False for a terminal.
  bool is_divided(NodeId node) const {
    return node < routers.size() && routers[node].slot_count > 1;
  }

  NodeId get_router(UnitId unit) const { return unit < router_count ? unit : units[unit].router; }
  UnitKind get_kind(UnitId unit) const {
    return unit < router_count ? UnitKind::kBase : units[unit].kind;
  }
  /// False if no packet that `sender` sends to the router of `receiver` can go to that unit.
  bool may_reach(UnitId sender, UnitId receiver) const {
    return receiver < router_count || (units[receiver].kind != UnitKind::kTerminalGroup &&
                                       units[sender].unreachable_unit != receiver);
  }
  UnitId get_unit(NodeId router, std::size_t slot) const {
    return slot == 0 ? router : routers[router].first_unit + slot - 1;
  }
  UnitSlot get_slot(UnitId unit) const {
    return unit < router_count ? 0 : unit - routers[units[unit].router].first_unit + 1;
  }
  void for_each_unit(NodeId router, auto visit) const {
    for (std::size_t slot = 0; slot < get_slot_count(router); ++slot) visit(get_unit(router, slot));
  }

  /// The base of a router, or the unit with the uplinks and the endpoints of a terminal.
  UnitId get_node_unit(NodeId node) const {
    if (node < router_count || !has_divisions()) return host_routers[node];
    return get_unit(host_routers[node], terminal_slots[node - router_count]);
  }
  UnitId get_port_unit(NodeId router, std::size_t port) const {
    return is_divided(router) && routers[router].port_count > 0 ? get_unit(router, 1 + port)
                                                                : router;
  }
  /// `downlink_index` is a LinkPlan::get_downlink_index of `satellite`.
  UnitId get_downlink_unit(NodeId satellite, std::uint32_t downlink_index) const {
    if (!is_divided(satellite)) return satellite;
    const RouterUnits& router = routers[satellite];
    return get_unit(satellite, 1 + router.port_count + downlink_index - router.first_downlink);
  }
  /// The unit with the transmitter from the primary satellite of `terminal`.
  UnitId get_primary_downlink_unit(NodeId terminal) const {
    if (!has_divisions()) return host_routers[terminal];
    return get_unit(host_routers[terminal], downlink_slots[terminal - router_count]);
  }
  /// `endpoint_id` is `2 * flow + direction` of an endpoint at `site`.
  UnitId get_endpoint_unit(NodeId site, std::uint32_t endpoint_id) const {
    return is_divided(site) ? get_unit(site, endpoint_slots[endpoint_id]) : get_node_unit(site);
  }

  /// The unit with the transmitter from `sender` to `receiver`, or kNoUnit if they have no link.
  UnitId find_transmitter_unit(const LinkPlan& plan, NodeId sender, NodeId receiver) const;

  /// The unit that needs `record`, or kNoUnit if that may be any unit of the router `record.node`.
  UnitId find_record_unit(const SnapshotRecord& record) const;
};

}  // namespace orbitwarp
