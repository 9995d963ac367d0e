#include "engine/forwarding/next_hop_selector.h"

#include "base/random.h"
#include "engine/link/link_search.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

NextHopSelector::NextHopSelector(const NetworkModel& model, TransmitterTable& transmitters)
    : model_(model),
      transmitters_(transmitters),
      local_routes_(model.scenario.get_router_count()),
      state_bytes_per_router_(model.max_node_state_bytes),
      state_arena_(state_bytes_per_router_ * model.scenario.get_router_count() + kCacheLineBytes),
      // A fresh mapping holds zeros, which is the state at time 0.
      forwarding_states_(state_arena_.allocate<std::byte>(state_bytes_per_router_ *
                                                          model.scenario.get_router_count())) {}

void NextHopSelector::begin_epoch(const EpochPlan& plan, const EpochPlan* previous_plan,
                                  std::span<const NodeId> nodes, bool predicts_hops) {
  plan_ = &plan;
  state_bytes_per_router_ =
      model_.forwarder != nullptr ? model_.forwarder->get_node_state_bytes() : 0;
  if (model_.scenario.schedule.changes_routing_at(plan.epoch))
    std::ranges::fill(forwarding_states_, std::byte{0});
  previous_plan_ = previous_plan;
  routes_ = plan.routes;
  revised_routes_.select_plan(plan);
  local_routes_.begin_epoch(plan.routes, nodes);
  transitions_ = {model_.scenario, plan};
  if (transitions_.convergence_ns <= plan.start_ns && plan.revisions.is_empty()) return;
  route_lags_.resize(routes_.router_count);
  for (NodeId router = 0; router < routes_.router_count; ++router) {
    if (predicts_hops || std::ranges::binary_search(nodes, router))
      route_lags_[router] = draw_route_lags(router, plan.epoch);
  }
}

NextHop NextHopSelector::select_next_hop(Event& packet) {
  const PlannedHop hop = find_planned_hop(packet);
  if (hop.decision_target != kNoNode && model_.forwarder != nullptr)
    return {call_forwarder(packet, hop.decision_target)};
  Transmitter* transmitter = nullptr;
  if (hop.port != kNoPort) {
    transmitter = transmitters_.get_first(packet.node) + hop.port;
  } else if (hop.receiver != kNoNode) {
    transmitter = transmitters_.find_transmitter(packet.node, hop.receiver);
  }
  return {transmitter, hop.drop_reason, hop.decision_target};
}

PlannedHop NextHopSelector::predict_hop(Event packet) {
  const PlannedHop hop = find_planned_hop(packet);
  if (hop.decision_target == kNoNode) return hop;
  queue_delays_ns_.assign(plan_->get_ports(packet.node).size(), 0);
  return {choose_port(packet, hop.decision_target)};
}

inline PlannedHop NextHopSelector::find_planned_hop(Event& packet) {
  if (packet.time_ns >= transitions_.first_backup_ns &&
      (uses_backup(packet, packet.node) || uses_backup(packet, packet.get_destination())))
      [[unlikely]] {
    return follow_serving_links(packet);
  }
  if (packet.time_ns >= transitions_.convergence_ns)
    return follow_route(packet, get_target(packet));
  const NodeId node = packet.node;
  const NodeId destination = packet.get_destination();
  if (packet.time_ns < transitions_.standby_end_ns && get_standby_satellite(destination) == node)
    return {.receiver = destination};
  const std::optional<StaleRoute> stale = find_stale_route(packet);
  if (!stale) return follow_current_routes(packet);
  if (stale->target == node) return leave_old_target(packet);
  return stale->uses_previous_routes ? follow_previous_routes(packet, stale->target)
                                     : follow_route(packet, stale->target);
}

std::optional<NextHopSelector::StaleRoute> NextHopSelector::find_stale_route(
    const Event& packet) const {
  const NodeId router_count = routes_.router_count;
  if (packet.time_ns >= transitions_.convergence_ns || packet.node >= router_count ||
      packet.is_forwarded)
    return std::nullopt;
  if (packet.time_ns < plan_->start_ns + route_lags_[packet.node].boundary_ns)
    return StaleRoute{get_access_router(*previous_plan_, packet.get_destination()), true};
  if (packet.time_ns < plan_->start_ns + model_.scenario.handover.location_update_ns &&
      packet.get_destination() >= router_count && get_target(packet) != kNoNode) {
    const NodeId old_target = plan_->previous_satellites[packet.get_destination() - router_count];
    if (old_target != kNoNode) return StaleRoute{old_target, false};
  }
  return std::nullopt;
}

[[gnu::flatten]] void NextHopSelector::prefetch_converging_route(const Event& packet) const {
  const std::optional<StaleRoute> stale = find_stale_route(packet);
  const NodeId router = packet.node;
  if (packet.time_ns >= transitions_.first_revision_ns && !stale) {
    const NodeId target = get_target(packet);
    if (router >= routes_.router_count || target == kNoNode) return;
    const RouteTable* const routes =
        revised_routes_.find_table(get_router_revision(router, packet.time_ns));
    if (routes == nullptr) return;
    return prefetch(&routes->low_bytes[routes->get_entry(router, routes->columns[target])]);
  }
  if (!stale || stale->target == router) return prefetch_planned_route(router, get_target(packet));
  if (!stale->uses_previous_routes) return prefetch_planned_route(router, stale->target);
  if (stale->target == kNoNode) return;
  const RouteTable& routes = previous_plan_->routes;
  prefetch(&routes.low_bytes[routes.get_entry(router, routes.columns[stale->target])]);
  prefetch(previous_plan_->get_ports(router).data());
  prefetch(plan_->get_ports(router).data());
}

[[gnu::flatten]] Transmitter* NextHopSelector::find_converging_transmitter(const Event& packet) {
  Event copy = packet;
  Transmitter* const transmitter = select_next_hop(copy).transmitter;
  return copy.is_forwarded == packet.is_forwarded ? transmitter : nullptr;
}

NextHopSelector::RouteLags NextHopSelector::draw_route_lags(NodeId router, Epoch epoch) const {
  const DistributedScheme* const scheme = model_.distributed_scheme;
  if (scheme != nullptr && scheme->get_plan_use() == PlanUse::kNone) return {};
  const Scenario& scenario = model_.scenario;
  const std::uint64_t bits =
      draw_random_bits(scenario.seed, RandomPurpose::kRouteUpdateJitter, router, epoch)[0];
  const auto add_jitter = [&](TimeNs delay_ns, TimeNs jitter_ns) {
    return delay_ns + static_cast<TimeNs>(to_bounded_integer(bits, jitter_ns));
  };
  const RoutingSettings& routing = scenario.routing;
  return {add_jitter(routing.boundary_delay_ns, routing.boundary_jitter_ns),
          add_jitter(routing.update_delay_ns, routing.update_jitter_ns)};
}

NodeId NextHopSelector::get_standby_satellite(NodeId node) const {
  return node < routes_.router_count ? kNoNode
                                     : plan_->get_standby_satellite(node - routes_.router_count);
}

bool NextHopSelector::uses_backup(const Event& packet, NodeId node) const {
  const TimeNs lag_ns = node == packet.node ? 0 : model_.scenario.get_backup_update_ns();
  return packet.time_ns - lag_ns >= plan_->get_backup_start_ns(node);
}

NodeId NextHopSelector::get_serving_router(const Event& packet, NodeId node) const {
  if (uses_backup(packet, node))
    return plan_->links[plan_->secondary_links[node - routes_.router_count]].node_a;
  const NodeId standby_satellite = get_standby_satellite(node);
  if (standby_satellite == kNoNode) return get_access_router(*plan_, node);
  const LinkIndex link = plan_->terminal_links[node - routes_.router_count];
  const bool is_in_setup = plan_->links[link].previous_index == kNoLink &&
                           packet.time_ns < plan_->get_setup_end_ns(link);
  return is_in_setup ? standby_satellite : get_access_router(*plan_, node);
}

PlannedHop NextHopSelector::follow_current_routes(const Event& packet) {
  return packet.time_ns < transitions_.standby_end_ns ? follow_serving_links(packet)
                                                      : follow_route(packet, get_target(packet));
}

PlannedHop NextHopSelector::follow_serving_links(const Event& packet) {
  const NodeId router = get_serving_router(packet, packet.node);
  const NodeId target = get_serving_router(packet, packet.get_destination());
  if (router == kNoNode || target == kNoNode) return {};
  if (packet.node == target) return {.receiver = packet.get_destination()};
  if (packet.node == router) return follow_route(packet, target);
  if (!has_route(router, target)) return {};
  return {.receiver = router};
}

PlannedHop NextHopSelector::follow_route(const Event& packet, NodeId target) {
  if (target == kNoNode) return {};
  if (packet.node == target) return {.receiver = packet.get_destination()};
  if (packet.node >= routes_.router_count)
    return {has_route(get_access_router(*plan_, packet.node), target) ? PortIndex{0} : kNoPort};
  if (model_.forwarder != nullptr) return {.decision_target = target};
  const std::uint32_t revision = get_router_revision(packet.node, packet.time_ns);
  const PortIndex table_port =
      revision == 0 ? local_routes_.get_next_port(packet.node, routes_.columns[target])
                    : revised_routes_.get_next_port(revision, packet.node, target);
  const PortIndex port =
      apply_weighted_path(*plan_, get_packet_position(packet, target), table_port, revision);
  return {.port = port, .decision_target = model_.distributed_scheme != nullptr ? target : kNoNode};
}

PlannedHop NextHopSelector::follow_previous_routes(const Event& packet, NodeId target) {
  if (target == kNoNode) return {};
  const NodeId router = packet.node;
  const RevisionList& revisions = previous_plan_->revisions;
  const std::uint32_t revision =
      revisions.is_empty()
          ? 0
          : revisions.find_revision(packet.time_ns -
                                    draw_route_lags(router, previous_plan_->epoch).update_ns);
  previous_routes_.select_plan(*previous_plan_);
  const PortIndex port =
      apply_weighted_path(*previous_plan_, get_packet_position(packet, target),
                          previous_routes_.get_next_port(revision, router, target), revision);
  if (port == kNoPort) return {};
  const NodeId neighbor = previous_plan_->get_ports(router)[port].neighbor;
  const std::span<const Port> ports = plan_->get_ports(router);
  if (port < ports.size() && ports[port].neighbor == neighbor) return {port};
  return {.port = find_port(*plan_, router, neighbor), .drop_reason = Outcome::kStaleRoute};
}

PlannedHop NextHopSelector::leave_old_target(Event& packet) {
  const NodeId terminal = packet.get_destination();
  if (find_terminal_link(*plan_, packet.node, terminal) != kNoLink) return {.receiver = terminal};
  if (!model_.scenario.handover.forward) return {.drop_reason = Outcome::kStaleRoute};
  packet.is_forwarded = true;
  return follow_current_routes(packet);
}

void NextHopSelector::prefetch_forwarder_input(NodeId router, NodeId target) const {
  model_.forwarder->prefetch_route(*plan_, router, routes_.columns[target]);
  const std::size_t port_count = plan_->get_ports(router).size();
  for (const Transmitter& transmitter : std::span(transmitters_.get_first(router), port_count)) {
    prefetch(&transmitter);
  }
}

inline PortIndex NextHopSelector::choose_port(const Event& packet, NodeId target) {
  const NodeId router = packet.node;
  return model_.forwarder->choose_port(
      *plan_,
      {.router = router,
       .target = target,
       .flow = packet.get_flow(),
       .packet = packet.get_packet(),
       .size_bytes = static_cast<std::uint16_t>(packet.size_bytes),
       .time_ns = packet.time_ns,
       .queue_delays_ns = std::span(queue_delays_ns_).first(plan_->get_ports(router).size()),
       .node_state = get_forwarding_state(router),
       .revision = get_router_revision(router, packet.time_ns),
       .hop_count = packet.hop_count});
}

Transmitter* NextHopSelector::call_forwarder(const Event& packet, NodeId target) {
  Transmitter* const first = transmitters_.get_first(packet.node);
  const std::size_t port_count = plan_->get_ports(packet.node).size();
  if (port_count > queue_delays_ns_.size()) queue_delays_ns_.resize(port_count);
  for (std::size_t port = 0; port < port_count; ++port) {
    queue_delays_ns_[port] = transmitters_.get_queue_delay_ns(first[port], packet.time_ns);
  }
  const PortIndex port = choose_port(packet, target);
  return port == kNoPort ? nullptr : first + port;
}

std::span<std::byte> NextHopSelector::get_forwarding_state(NodeId router) const {
  return forwarding_states_.subspan(router * state_bytes_per_router_, state_bytes_per_router_);
}

void NextHopSelector::save_snapshots(std::span<const NodeId> nodes, SnapshotWriter& writer) const {
  if (state_bytes_per_router_ == 0) return;
  for (const NodeId node : nodes) {
    if (node >= routes_.router_count) break;
    writer.write_record(node, SnapshotKind::kForwardingState, [&](Bytes& payload) {
      payload.append(view_range_bytes(get_forwarding_state(node)));
    });
  }
}

void NextHopSelector::restore_snapshot(NodeId router, ByteReader& payload) {
  const ByteView state = payload.read_bytes(state_bytes_per_router_);
  std::memcpy(get_forwarding_state(router).data(), state.data(), state.size());
}

}  // namespace orbitwarp
