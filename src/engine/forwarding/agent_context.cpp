#include "engine/forwarding/agent_context.h"

#include "base/random.h"

namespace orbitwarp {

void AgentContext::begin_epoch(const EpochPlan& plan) {
  plan_ = &plan;
  const Scenario& scenario = model_.scenario;
  relay_count_ = scenario.get_relay_count();
  positions_.resize(scenario.get_router_count());
  for (NodeId router = 0; router < positions_.size(); ++router) {
    positions_[router] = get_position(router, plan.start_ns + scenario.epoch_ns / 2);
  }
  midpoint_positions_ = positions_;
}

void AgentContext::validate_unusable_port(PortIndex port, NodeId target) const {
  const NodeId neighbor = get_transmitter(port).link.receiver;
  if (can_relay(neighbor) || neighbor == target) return;
  throw Error("the next hop toward node {} is node {}, which does not relay", target, neighbor);
}

Transmitter& AgentContext::get_transmitter(PortIndex port) const {
  if (port >= ports_.size()) {
    throw Error("port {} does not exist; the router has {} ports", port, ports_.size());
  }
  return host_->transmitters[port];
}

NodeId AgentContext::validate_target(NodeId target) const {
  if (target >= get_router_count() || plan_->routes.columns[target] == kNoColumn) {
    throw Error("node {} is not a target in this epoch", target);
  }
  return target;
}

TimeNs AgentContext::get_queue_delay_ns(PortIndex port) const {
  return transmitters_.get_queue_delay_ns(get_transmitter(port), time_ns_);
}

Vector3 AgentContext::get_position(NodeId node, TimeNs time_ns) const {
  if (node >= model_.scenario.get_node_count()) throw Error("node {} does not exist", node);
  return model_.ephemeris.get_position(node, time_ns);
}

NodeId AgentContext::get_planned_next_hop(NodeId router, NodeId target) const {
  if (router >= get_router_count()) throw Error("node {} is not a router", router);
  const PortIndex port = next_hops_.get_revised_routes().get_next_port(get_revision(), router,
                                                                       validate_target(target));
  return port == kNoPort ? kNoNode : plan_->get_ports(router)[port].neighbor;
}

TargetDistances AgentContext::get_planned_distances(NodeId target) const {
  return next_hops_.get_revised_routes().get_distances(get_revision(), validate_target(target));
}

RandomStream AgentContext::create_random_stream(std::uint32_t subject) const {
  constexpr RandomPurpose kPurpose = RandomPurpose::kRouterAgents;
  return {draw_random_bits(model_.scenario.seed, kPurpose, router_, time_ns_)[0],
          static_cast<std::uint32_t>(kPurpose), 0, subject};
}

void AgentContext::send_message(PortIndex port, std::string_view content) {
  if (content.size() > kMaxControlContentBytes) {
    throw Error("a message has {} bytes; the limit is {}", content.size(), kMaxControlContentBytes);
  }
  control_packets_.send_message(router_, get_transmitter(port), time_ns_, content);
}

void AgentContext::set_timer(TimerId timer, TimeNs delay_ns) {
  if (delay_ns < 1) throw Error("timer {} has delay_ns {}; expected at least 1", timer, delay_ns);
  host_->timers.set_timer(timer, time_ns_ + std::min(delay_ns, kInfiniteTime - time_ns_));
  host_->is_wakeup_stale = true;
}

void AgentContext::set_bypass_limit(PortIndex port, TimeNs limit_ns) {
  transmitters_.set_bypass_limit(get_transmitter(port), limit_ns);
}

}  // namespace orbitwarp
