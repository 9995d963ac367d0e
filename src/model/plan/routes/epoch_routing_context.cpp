#include "model/plan/routes/epoch_routing_context.h"

#include "base/errors.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/random.h"
#include "model/orbit/epoch_link_class.h"
#include "model/orbit/site_conditions.h"
#include "model/plan/routes/route_revisions.h"

namespace orbitwarp {

EpochRoutingContext::EpochRoutingContext(const Inputs& inputs, Arena& arena)
    : inputs_(inputs),
      arena_(arena),
      ports_(arena.allocate<ForwardingPort>(inputs.links.ports.size())),
      graph_{.first_port = inputs.links.first_port,
             .ports = ports_,
             .relay_count = inputs.scenario.get_relay_count()} {
  std::ranges::transform(inputs.links.ports, ports_.begin(), [&](const Port& port) {
    return ForwardingPort{port.neighbor, can_relay(port.neighbor),
                          /*is_up=*/inputs.links.find_gateway_backup(port.link) == nullptr};
  });
}

std::vector<DirectedLink> EpochRoutingContext::get_links(NodeId router) const {
  validate_router(router);
  std::vector<DirectedLink> links;
  for (const Port& port : inputs_.links.get_ports(router)) {
    if (inputs_.links.find_gateway_backup(port.link) == nullptr)
      links.push_back(describe_link(router, port));
  }
  return links;
}

Vector3 EpochRoutingContext::get_position(NodeId router, TimeNs time_ns) const {
  validate_router(router);
  return inputs_.ephemeris.get_position(router, time_ns);
}

RandomStream EpochRoutingContext::create_random_stream(std::uint32_t subject) const {
  return {inputs_.scenario.seed, static_cast<std::uint32_t>(RandomPurpose::kRouting), get_epoch(),
          subject};
}

void EpochRoutingContext::run_in_parallel(std::size_t task_count,
                                          const std::function<void(std::size_t)>& task) const {
  orbitwarp::run_in_parallel(task_count, inputs_.thread_count,
                             [&](std::size_t index, unsigned) { task(index); });
}

void EpochRoutingContext::plan_shortest_paths(
    const std::function<Weight(const DirectedLink&)>& get_weight) {
  if (routes_) throw Error("plan_shortest_paths may be called once, before any set_next_hop");
  const LinkPlan& links = inputs_.links;
  for (NodeId router = 0; router < get_router_count(); ++router) {
    for (const Port& port : links.get_ports(router)) {
      ForwardingPort& weighted_port = ports_[&port - links.ports.data()];
      if (!weighted_port.is_up) continue;
      const Weight weight = get_weight(describe_link(router, port));
      if (weight < 1 || weight > kMaxWeight) {
        throw Error("the link from node {} to node {} has weight {}, expected 1 to {}", router,
                    port.neighbor, weight, kMaxWeight);
      }
      weighted_port.weight = weight;
    }
  }
  for (const GatewayBackup& backup : links.gateway_backups) {
    const std::array failed_ports = links.find_link_ports(backup.failed_link);
    const std::array backup_ports = links.find_link_ports(backup.link);
    for (const LinkDirectionIndex direction : {kDownlink, kUplink})
      ports_[backup_ports[direction]].weight = ports_[failed_ports[direction]].weight;
  }
  routes_ = find_shortest_paths(graph_, inputs_.targets,
                                {.keep_distances = inputs_.needs_distances,
                                 .thread_count = inputs_.thread_count,
                                 .history = inputs_.history},
                                arena_);
  has_shortest_paths_ = true;
}

RevisionList EpochRoutingContext::plan_revisions() {
  return plan_route_revisions({.scenario = inputs_.scenario,
                               .links = inputs_.links,
                               .planned = get_route_table(),
                               .has_custom_hops = !has_shortest_paths_,
                               .thread_count = inputs_.thread_count},
                              arena_);
}

NodeId EpochRoutingContext::get_next_hop(NodeId router, NodeId target) const {
  validate_router(router);
  if (!routes_) return kNoNode;
  const PortIndex port = routes_->table.get_next_port(router, get_column(routes_->table, target));
  return port == kNoPort ? kNoNode : graph_.get_ports(router)[port].neighbor;
}

void EpochRoutingContext::set_next_hop(NodeId router, NodeId target, NodeId next_hop) {
  validate_router(router);
  MutableRouteTable& routes = get_or_create_routes();
  const std::uint32_t column = get_column(routes.table, target);
  const PortIndex port = find_port(router, target, next_hop);
  if (router == target) return;
  routes.set_next_port(router, column, port);
  has_shortest_paths_ = false;
  routes.table.hash = hash_bytes(view_bytes(std::array{router, target, port}), routes.table.hash);
}

void EpochRoutingContext::add_path(std::span<const NodeId> routers, double weight) {
  if (!inputs_.allows_paths) throw Error("a DistributedScheme cannot call add_path");
  paths_.add_path(routers, weight);
}

PathTable EpochRoutingContext::build_path_table() const {
  if (!paths_.is_empty() && !routes_)
    throw Error("add_path also needs next hops; call plan_shortest_paths or set_next_hop");
  return paths_.build_table(arena_, inputs_.thread_count);
}

void EpochRoutingContext::set_planned_bytes(std::span<const std::byte> bytes) {
  if (bytes.size() > kMaxPlannedDataBytes) {
    throw Error("the planned data has {} bytes; the limit is {}", bytes.size(),
                kMaxPlannedDataBytes);
  }
  if (std::exchange(has_planned_bytes_, true))
    throw Error("set_planned_data may be called once in an epoch");
  planned_bytes_ = arena_.copy(bytes);
}

void EpochRoutingContext::validate_router(NodeId router) const {
  if (router >= get_router_count()) throw Error("node {} is not a satellite or gateway", router);
}

LinkCounters EpochRoutingContext::get_counters(const Link& link, NodeId sender) const {
  if (inputs_.counters.empty() || link.previous_index == kNoLink) return {};
  const LinkIndex counted_link = inputs_.counted_links[link.previous_index];
  if (counted_link == kNoLink) return {};
  return inputs_.counters[2 * counted_link + (sender == link.node_a ? 0 : 1)];
}

DirectedLink EpochRoutingContext::describe_link(NodeId router, const Port& port) const {
  const Link& link = inputs_.links.links[port.link];
  const LinkCounters counters = get_counters(link, router);
  const std::int64_t rate_bps = inputs_.links.get_rate_bps(port.link, router);
  const auto find_counted_rate_bps = [&] {
    const LinkClassIndex link_class = find_epoch_link_class(inputs_.scenario, inputs_.ephemeris,
                                                            get_epoch() - 2, router, port.neighbor);
    return SiteConditions(inputs_.scenario, inputs_.ephemeris, get_epoch() - 2)
        .get_mean_rate_bps(inputs_.links.link_classes[link_class], router, port.neighbor);
  };
  return {.from = router,
          .to = port.neighbor,
          .delay_ns = link.midpoint_delay_ns,
          .rate_bps = rate_bps,
          .is_new = link.previous_index == kNoLink,
          .counters = counters,
          .counted_rate_bps = counters.bytes == 0 ? rate_bps : find_counted_rate_bps()};
}

std::uint32_t EpochRoutingContext::get_column(const RouteTable& table, NodeId target) const {
  validate_router(target);
  if (table.columns[target] == kNoColumn) throw Error("node {} is not in get_targets()", target);
  return table.columns[target];
}

PortIndex EpochRoutingContext::find_port(NodeId router, NodeId target, NodeId next_hop) const {
  if (next_hop == kNoNode) return kNoPort;
  const auto ports = graph_.get_ports(router);
  const auto port = std::ranges::find(ports, next_hop, &ForwardingPort::neighbor);
  const bool is_neighbor = port != ports.end() && port->is_up;
  if (!is_neighbor || !(port->neighbor_can_relay || next_hop == target)) {
    throw Error("the next hop of node {} toward node {} is node {}, which is {}", router, target,
                next_hop, is_neighbor ? "a gateway that does not relay" : "not a neighbor");
  }
  return port - ports.begin();
}

MutableRouteTable& EpochRoutingContext::get_or_create_routes() {
  if (routes_) return *routes_;
  MutableRouteTable& routes = routes_.emplace(graph_, inputs_.targets, arena_);
  std::ranges::fill(routes.low_bytes, 0);
  std::ranges::fill(routes.high_bytes, 0);
  return routes;
}

}  // namespace orbitwarp
