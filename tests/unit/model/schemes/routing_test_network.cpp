#include "unit/model/schemes/routing_test_network.h"

#include "model/plan/routes/route_walk.h"

namespace orbitwarp {

RoutingTestNetwork::RoutingTestNetwork(const std::string& scheme, NodeId satellite_count,
                                       NodeId gateway_count) {
  scenario.epoch_ns = kSecond;
  scenario.routing.scheme.value = scheme;
  scenario.satellites.resize(satellite_count, {.semi_major_axis_km = 7000});
  scenario.gateways.sites.resize(gateway_count);
  scenario.terminals.sites.resize(satellite_count);
  scenario.traffic.resize(1);
  for (NodeId site = satellite_count; site < scenario.get_node_count(); ++site) {
    scenario.flows.push_back({.destination = site});
  }
}

void RoutingTestNetwork::set_option(const std::string& name, const OptionValue& value) {
  scenario.routing.options[scenario.routing.scheme.value].value[name] = {value};
}

void RoutingTestNetwork::plan_next_epoch(LinkDelays delays) {
  if (!planner_) {
    ephemeris_ = std::make_unique<Ephemeris>(scenario);
    planner_ =
        std::make_unique<RoutePlanner>(scenario, *ephemeris_, SchemeRegistry(), thread_count);
  }
  for (NodeId satellite = 0; satellite < scenario.get_satellite_count(); ++satellite) {
    delays[{satellite, scenario.get_router_count() + satellite}] = kMillisecond;
  }
  set_links(delays);
  plan_.epoch = counters_by_epoch_.size();
  counters_by_epoch_.emplace_back(2 * delays.size());
  const std::vector counters =
      plan_.epoch >= 2 ? counters_by_epoch_[plan_.epoch - 2] : std::vector<LinkCounters>();
  plan_.start_ns = plan_.epoch * scenario.epoch_ns;
  plan_.end_ns = plan_.start_ns + scenario.epoch_ns;
  created_bytes_by_epoch_.emplace_back(2 * scenario.flows.size());
  const PlannedRoutes routes = planner_->plan_routes(
      plan_, arena_, counters,
      plan_.epoch >= 2 ? created_bytes_by_epoch_[plan_.epoch - 2] : CreatedBytes());
  plan_.paths = routes.paths;
  plan_.planned_bytes = routes.planned_bytes;
  plan_.routes = routes.table;
  plan_.revisions = routes.revisions;
}

void RoutingTestNetwork::set_sent_bytes(NodeId from, NodeId to, std::uint64_t bytes) {
  const LinkIndex link = find_link(std::min(from, to), std::max(from, to));
  counters_by_epoch_.back().at(2 * link + (from < to ? 0 : 1)).bytes = bytes;
}

void RoutingTestNetwork::restart_planner() {
  const Bytes state = planner_->save_state();
  planner_ = std::make_unique<RoutePlanner>(scenario, *ephemeris_, SchemeRegistry(), thread_count);
  planner_->restore_state(state);
}

NodeId RoutingTestNetwork::get_next_hop(NodeId router, NodeId target) const {
  return get_neighbor(router, plan_.routes.get_next_port(router, plan_.routes.columns[target]));
}

std::vector<NodeId> RoutingTestNetwork::list_hops(FlowId flow) const {
  std::vector<NodeId> routers;
  walk_route(plan_, flow, scenario.flows[flow].source, scenario.flows[flow].destination,
             [&](NodeId, const Port& port) { routers.push_back(port.neighbor); });
  return routers;
}

NodeId RoutingTestNetwork::forward_packet(ForwardingRequest request,
                                          std::vector<TimeNs> queue_delays_ns) {
  const Forwarder& forwarder = *planner_->get_forwarder();
  queue_delays_ns.resize(plan_.get_ports(request.router).size());
  request.queue_delays_ns = queue_delays_ns;
  node_states_[request.router].resize(forwarder.get_node_state_bytes());
  request.node_state = node_states_[request.router];
  forwarder.prefetch_route(plan_, request.router, plan_.routes.columns[request.target]);
  return get_neighbor(request.router, forwarder.choose_port(plan_, request));
}

LinkIndex RoutingTestNetwork::find_link(NodeId node_a, NodeId node_b) const {
  for (LinkIndex index = 0; index < plan_.links.size(); ++index) {
    if (plan_.links[index].node_a == node_a && plan_.links[index].node_b == node_b) return index;
  }
  return kNoLink;
}

void RoutingTestNetwork::set_links(const LinkDelays& delays) {
  std::vector<Link> links;
  std::vector<LinkIndex> terminal_links;
  std::vector<NodeId> primary_satellites;
  std::vector<std::vector<Port>> ports_by_router(scenario.get_router_count());
  for (const auto& [ends, delay_ns] : delays) {
    const auto [node_a, node_b] = ends;
    const LinkIndex index = links.size();
    links.push_back({.node_a = node_a,
                     .node_b = node_b,
                     .previous_index = find_link(node_a, node_b),
                     .classes = {find_link_class(scenario, node_a, node_b),
                                 find_link_class(scenario, node_b, node_a)},
                     .midpoint_delay_ns = delay_ns});
    if (node_b >= scenario.get_router_count()) {
      terminal_links.push_back(index);
      primary_satellites.push_back(node_a);
    } else {
      ports_by_router[node_a].push_back({node_b, index});
      ports_by_router[node_b].push_back({node_a, index});
    }
  }
  std::vector<std::uint32_t> first_port = {0};
  std::vector<Port> ports;
  for (const std::vector<Port>& router_ports : ports_by_router) {
    std::ranges::copy(router_ports, std::back_inserter(ports));
    first_port.push_back(ports.size());
  }
  plan_.links = arena_.copy(links);
  plan_.link_classes = arena_.copy(list_link_classes(scenario));
  plan_.first_port = arena_.copy(first_port);
  plan_.ports = arena_.copy(ports);
  plan_.terminal_links = arena_.copy(terminal_links);
  plan_.primary_satellites = arena_.copy(primary_satellites);
  plan_.previous_satellites = arena_.construct<NodeId>(terminal_links.size(), 0);
}

NodeId RoutingTestNetwork::get_neighbor(NodeId router, PortIndex port) const {
  return port == kNoPort ? kNoNode : plan_.get_ports(router)[port].neighbor;
}

}  // namespace orbitwarp
