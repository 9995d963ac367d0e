#include "parallel/placement/unit_edges.h"

namespace orbitwarp {
namespace {

void append_link_edges(const EpochPlan& plan, const UnitMap& units, const RouterEdge& edge,
                       std::vector<UnitEdge>& edges) {
  const Link& link = plan.links[edge.link];
  for (const auto& [sender, receiver] :
       {std::pair(link.node_a, link.node_b), std::pair(link.node_b, link.node_a)}) {
    edges.push_back({units.is_divided(sender) ? units.find_transmitter_unit(plan, sender, receiver)
                                              : units.get_node_unit(sender),
                     units.get_node_unit(receiver), receiver < units.router_count, edge.link,
                     edge.min_delay_ns});
  }
}

/// By unit: the least delay of the primary links of its terminals, or kInfiniteTime. It covers only
/// divided satellites.
std::vector<TimeNs> find_terminal_delays_ns(const RouterGraph& graph, const UnitMap& units) {
  const EpochPlan& plan = graph.get_plan();
  std::vector delays_ns(units.get_unit_count(), kInfiniteTime);
  for (NodeId satellite = 0; satellite < units.router_count; ++satellite) {
    if (!units.is_divided(satellite) || !graph.is_satellite(satellite)) continue;
    for (const Link& link : std::ranges::equal_range(plan.links, satellite, {}, &Link::node_a)) {
      if (!plan.has_terminal(link) || link.is_secondary) continue;
      TimeNs& delay_ns = delays_ns[units.get_node_unit(link.node_b)];
      delay_ns = std::min(
          delay_ns, graph.get_min_delay_ns(&link - plan.links.data(), plan.start_ns, plan.end_ns));
    }
  }
  return delays_ns;
}

}  // namespace

std::vector<UnitEdge> list_unit_edges(const RouterGraph& graph, const UnitMap& units) {
  std::vector<UnitEdge> edges;
  edges.reserve(2 * graph.get_edges().size());
  for (const RouterEdge& edge : graph.get_edges())
    append_link_edges(graph.get_plan(), units, edge, edges);
  if (!units.has_divisions()) return edges;
  const std::vector<TimeNs> delays_ns = find_terminal_delays_ns(graph, units);
  for (UnitId unit = units.router_count; unit < units.get_unit_count(); ++unit) {
    const UnitId parent = units.units[unit].parent;
    if (units.get_kind(unit) == UnitKind::kEndpointGroup) edges.push_back({unit, parent});
    if (delays_ns[unit] == kInfiniteTime) continue;
    edges.push_back({unit, units.get_router(unit), true, kNoLink, delays_ns[unit]});
    if (parent != kNoUnit) edges.push_back({parent, unit, false, kNoLink, delays_ns[unit]});
  }
  return edges;
}

}  // namespace orbitwarp
