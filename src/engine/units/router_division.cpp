#include "engine/units/router_division.h"

#include <numeric>

#include "engine/core/event.h"
#include "engine/forwarding/route_transitions.h"
#include "engine/link/link_search.h"
#include "model/plan/routes/path_lookup.h"
#include "model/plan/routes/route_target.h"

namespace orbitwarp {
namespace {

/// True if the route table and the weighted paths give every next hop from the start of the epoch
/// to `until_ns`.
bool has_fixed_routes(const NetworkModel& model, const EpochPlan& plan, TimeNs until_ns) {
  const RouteTransitions transitions(model.scenario, plan);
  return transitions.is_converged(plan.start_ns) && transitions.is_converged(until_ns);
}

/// By router: false if its transmitters depend on each other.
std::vector<bool> find_divisible_routers(const NetworkModel& model, const EpochPlan& plan) {
  const bool has_router_state =
      model.has_packet_decisions ||
      (model.forwarder != nullptr && model.forwarder->get_node_state_bytes() > 0);
  std::vector is_divisible(plan.routes.router_count, !has_router_state);
  // A held packet is routed again when the set-up ends, and may then take another transmitter.
  const Scenario& scenario = model.scenario;
  const TimeNs max_setup_ns =
      std::max(scenario.gateways.get_max_setup_ns(), scenario.terminals.get_max_setup_ns());
  if (plan.first_backup_ns == kInfiniteTime &&
      (max_setup_ns == 0 || has_fixed_routes(model, plan, plan.start_ns + max_setup_ns)))
    return is_divisible;
  for (LinkIndex index = 0; index < plan.links.size(); ++index) {
    const Link& link = plan.links[index];
    for (const NodeId sender : {link.node_a, link.node_b}) {
      if (sender >= is_divisible.size() || !is_divisible[sender]) continue;
      const TimeNs setup_ns = plan.get_setup_ns(index, sender);
      if (setup_ns > 0 && model.link_classes[link.get_class(sender)].hold_during_setup &&
          !has_fixed_routes(model, plan, plan.start_ns + setup_ns))
        is_divisible[sender] = false;
    }
  }
  return is_divisible;
}

/// By unit: the slot of its first detached group, and their number.
class GroupSlots {
 public:
  explicit GroupSlots(const UnitMap& map) : groups_(map.get_unit_count()) {
    for (UnitId unit = map.router_count; unit < map.get_unit_count(); ++unit) {
      const UnitId parent = map.units[unit].parent;
      if (parent != kNoUnit && groups_[parent].second++ == 0)
        groups_[parent].first = map.get_slot(unit);
    }
  }

  /// The slot of the terminal or flow `id` in `unit`, whose own slot is `slot`. It depends only on
  /// the number of groups, so few of them change their group between epochs.
  UnitSlot choose_slot(UnitId unit, UnitSlot slot, std::uint32_t id) const {
    const auto [first_slot, count] = groups_[unit];
    return count == 0 ? slot : first_slot + (std::uint64_t{hash_node(id)} * count >> 32);
  }

 private:
  std::vector<std::pair<UnitSlot, UnitSlot>> groups_;
};

void assign_terminals(const EpochPlan& plan, const GroupSlots& groups, Arena& arena, UnitMap& map) {
  const auto terminal_slots = arena.construct<UnitSlot>(plan.terminal_links.size());
  const auto downlink_slots = arena.construct<UnitSlot>(plan.terminal_links.size());
  for (NodeId index = 0; index < terminal_slots.size(); ++index) {
    const NodeId satellite = plan.primary_satellites[index];
    if (!map.is_divided(satellite)) continue;
    const UnitId unit =
        map.get_downlink_unit(satellite, plan.get_downlink_index(plan.terminal_links[index]));
    downlink_slots[index] = map.get_slot(unit);
    terminal_slots[index] = groups.choose_slot(unit, downlink_slots[index], index);
  }
  map.terminal_slots = terminal_slots;
  map.downlink_slots = downlink_slots;
}

void assign_endpoints(const NetworkModel& model, const EpochPlan& plan, const GroupSlots& groups,
                      Arena& arena, UnitMap& map) {
  const auto slots = arena.construct<UnitSlot>(2 * model.scenario.flows.size());
  for (NodeId site = 0; site < map.router_count; ++site) {
    if (!map.is_divided(site)) continue;
    for (const std::span endpoints : {model.sources[site], model.receivers[site]}) {
      for (const EndpointInfo& endpoint : endpoints) {
        const bool is_sink = endpoint.protocol == Protocol::kUdp && endpoint.direction == 1;
        const EndpointId id = get_sending_endpoint(endpoint.flow, endpoint.direction);
        UnitSlot slot = is_sink ? 0 : find_first_hop_slot(map, plan, id, site, endpoint.peer);
        if (is_sink || endpoint.protocol == Protocol::kTcp)
          slot = groups.choose_slot(map.get_unit(site, slot), slot, endpoint.flow);
        slots[id] = slot;
      }
    }
  }
  map.endpoint_slots = slots;
}

std::span<const NodeId> find_host_routers(const EpochPlan& plan, Arena& arena) {
  const NodeId router_count = plan.routes.router_count;
  const auto host_routers = arena.allocate<NodeId>(router_count + plan.terminal_links.size());
  // A router hosts itself, and the terminals without a link are spread over all routers.
  std::iota(host_routers.begin(), host_routers.begin() + router_count, 0);
  for (NodeId node = router_count; node < host_routers.size(); ++node) {
    const NodeId satellite = plan.primary_satellites[node - router_count];
    host_routers[node] = satellite == kNoNode ? node % router_count : satellite;
  }
  return host_routers;
}

/// The units of `division` after its base. `router` gets all but its first unit and its slot count.
std::vector<Unit> list_units(const NetworkModel& model, const EpochPlan& plan,
                             const RouterDivision& division, bool has_fixed_first_hops,
                             RouterUnits& router) {
  const NodeId id = division.router;
  const bool has_endpoints = !model.sources[id].empty() || !model.receivers[id].empty();
  if (has_fixed_first_hops || !has_endpoints) router.port_count = plan.get_ports(id).size();
  std::vector units(router.port_count, Unit{id, UnitKind::kPort});
  if (id < model.scenario.get_satellite_count()) {
    const std::span cells = plan.get_cell_downlinks(id);
    const bool has_cells = !plan.cell_downlinks.empty();
    router.first_downlink = has_cells ? cells.data() - plan.cell_downlinks.data() : id;
    units.insert(units.end(), has_cells ? cells.size() : 1, Unit{id, UnitKind::kDownlink});
  }
  const bool shares_uplink = model.scenario.terminals.access.has_shared_uplink();
  const std::size_t parent_count = 1 + units.size();
  for (const auto [slot, group_count] : division.detachments) {
    if (slot >= parent_count || (slot > router.port_count && shares_uplink)) continue;
    units.insert(
        units.end(), group_count,
        {id, slot > router.port_count ? UnitKind::kTerminalGroup : UnitKind::kEndpointGroup,
         slot == 0 ? id : router.first_unit + slot - 1});
  }
  return units;
}

/// A site that does not relay gets only its own packets, so none that it sends returns over the
/// same link. Without this, a short link would join its senders and its input in a cycle.
void exclude_return_ports(const NetworkModel& model, const EpochPlan& plan, const UnitMap& map,
                          std::span<Unit> units) {
  constexpr TimeNs kMaxDelayNs = 1100 * kMicrosecond;
  for (NodeId site = model.scenario.get_relay_count(); site < map.router_count; ++site) {
    const std::span ports = plan.get_ports(site).first(map.routers[site].port_count);
    for (const auto& [neighbor, link] : ports) {
      if (map.routers[neighbor].port_count == 0 || plan.links[link].midpoint_delay_ns > kMaxDelayNs)
        continue;
      // The endpoints of flows between the two are in the unit of the return port.
      const auto has_flow = [&, router = neighbor](const GroupedValues<EndpointInfo>& endpoints) {
        return std::ranges::count(endpoints[router], site, &EndpointInfo::peer) > 0;
      };
      if (has_flow(model.sources) || has_flow(model.receivers)) continue;
      units[map.get_port_unit(site, find_port(plan, site, neighbor))].unreachable_unit =
          map.get_port_unit(neighbor, find_port(plan, neighbor, site));
    }
  }
}

}  // namespace

UnitMap make_undivided_map(const EpochPlan& plan, Arena& arena) {
  return {plan.routes.router_count, find_host_routers(plan, arena)};
}

UnitMap number_units(const NetworkModel& model, const EpochPlan& plan,
                     std::span<const RouterDivision> divisions, Arena& arena) {
  UnitMap map{plan.routes.router_count};
  if (divisions.empty()) return map;
  const std::vector<bool> is_divisible = find_divisible_routers(model, plan);
  const bool has_fixed_first_hops =
      model.forwarder == nullptr && has_fixed_routes(model, plan, plan.end_ns - 1);
  std::vector<RouterUnits> routers(map.router_count);
  std::vector<Unit> units(map.router_count);
  for (NodeId router = 0; router < map.router_count; ++router) units[router].router = router;
  for (const RouterDivision& division : divisions) {
    if (!is_divisible[division.router]) continue;
    RouterUnits router{.first_unit = static_cast<UnitId>(units.size())};
    const std::vector new_units = list_units(model, plan, division, has_fixed_first_hops, router);
    if (new_units.size() >= std::numeric_limits<UnitSlot>::max()) continue;
    router.slot_count = 1 + new_units.size();
    routers[division.router] = router;
    units.insert(units.end(), new_units.begin(), new_units.end());
  }
  if (units.size() == map.router_count) return map;
  map.routers = arena.copy(routers);
  exclude_return_ports(model, plan, map, units);
  map.units = arena.copy(units);
  return map;
}

UnitMap divide_routers(const NetworkModel& model, const EpochPlan& plan,
                       std::span<const RouterDivision> divisions, Arena& arena) {
  UnitMap map = number_units(model, plan, divisions, arena);
  map.host_routers = find_host_routers(plan, arena);
  if (!map.has_divisions()) return map;
  const GroupSlots groups(map);
  assign_terminals(plan, groups, arena, map);
  assign_endpoints(model, plan, groups, arena, map);
  return map;
}

UnitSlot find_first_hop_slot(const UnitMap& map, const EpochPlan& plan, EndpointId endpoint,
                             NodeId site, NodeId peer) {
  const NodeId target = get_access_router(plan, peer);
  if (map.routers[site].port_count == 0 || target == kNoNode) return 0;
  const PortIndex port = apply_weighted_path(
      plan, {site, target, endpoint}, plan.routes.get_next_port(site, plan.routes.columns[target]));
  return port == kNoPort ? 0 : 1 + port;
}

}  // namespace orbitwarp
