#include "reference_agents.h"

#include "base/random.h"
#include "results/trace/record_hash.h"

namespace orbitwarp::reference {
namespace {

/// Messages follow the packets of all flows, in the order of their senders, and timers come last.
constexpr EventRank kFirstMessageRank = 1U << 31;
constexpr EventRank kTimerRank = UINT32_MAX;

}  // namespace

Agents::Agents(const Scenario& scenario, Network& network, ScheduleEvent schedule_event)
    : scenario_(scenario), network_(network), schedule_event_(std::move(schedule_event)) {
  relay_count_ = scenario.get_relay_count();
  for (const Downtime& failure : scenario.failures) {
    for (const TimeNs time_ns :
         {failure.start_ns, failure.start_ns + failure.detection_ns, failure.stop_ns}) {
      schedule_event_(time_ns, kStatusRank, 0, [=, this] {
        for (NodeId node = 0; node < routers_.size(); ++node) update_router(node, time_ns, false);
      });
    }
  }
}

Agents::Router& Agents::select_router(NodeId router, TimeNs now_ns) {
  router_ = router;
  time_ns_ = now_ns;
  ports_ = routers_[router].ports;
  return routers_[router];
}

void Agents::start_epoch() {
  const TimeNs start_ns = network_.get_epoch() * scenario_.epoch_ns;
  if (network_.get_distributed_scheme() != nullptr) routers_.resize(scenario_.get_router_count());
  positions_.clear();
  for (NodeId node = 0; node < routers_.size(); ++node) {
    positions_.push_back(get_position(node, start_ns + scenario_.epoch_ns / 2));
    std::unique_ptr<RouterAgent>& agent = routers_[node].agent;
    if (agent == nullptr) continue;
    StateArchive output;
    agent->declare_state(output);
    agent = network_.get_distributed_scheme()->create_agent();
    StateArchive input(output.get_saved_bytes());
    agent->declare_state(input);
  }
  midpoint_positions_ = positions_;
  for (NodeId node = 0; node < routers_.size(); ++node) update_router(node, start_ns, true);
}

void Agents::update_router(NodeId node, TimeNs now_ns, bool starts_epoch) {
  Router& router = routers_[node];
  if (network_.has_failed(node, now_ns)) {
    router = {};
    return;
  }
  const std::vector<RouterPort> old_ports =
      std::exchange(router.ports, network_.list_router_ports(node, now_ns));
  select_router(node, now_ns);
  if (router.agent == nullptr) {
    router.agent = network_.get_distributed_scheme()->create_agent();
    router.agent->start_router(*this);
    starts_epoch = true;
  }
  if (starts_epoch) router.agent->begin_epoch(*this);
  for (const RouterPort& old_port : old_ports) {
    if (find_port(old_port.neighbor) == kNoPort)
      router.agent->handle_link_change(*this, old_port.neighbor, LinkChange::kEnded);
  }
  for (const RouterPort& port : router.ports) {
    const auto old_port = std::ranges::find(old_ports, port.neighbor, &RouterPort::neighbor);
    if (old_port == old_ports.end()) {
      if (port.is_up) router.agent->handle_link_change(*this, port.neighbor, LinkChange::kAppeared);
    } else if (old_port->is_up != port.is_up) {
      router.agent->handle_link_change(*this, port.neighbor,
                                       port.is_up ? LinkChange::kRecovered : LinkChange::kFailed);
    }
  }
}

NodeId Agents::choose_next_hop(Packet& packet, NodeId target, TimeNs now_ns) {
  const Router& router = select_router(packet.last_node, now_ns);
  RoutedPacket routed{get_packet_destination(scenario_.flows[packet.flow], packet.packet),
                      target,
                      packet.flow,
                      find_port(get_planned_next_hop(router_, target)),
                      packet.packet,
                      packet.size_bytes,
                      packet.hop_count,
                      packet.header};
  const PortIndex port = router.agent->choose_port(*this, routed);
  packet.header = routed.header;
  return port == kNoPort ? kNoNode : router.ports.at(port).neighbor;
}

RandomStream Agents::create_random_stream(std::uint32_t subject) const {
  const auto bits =
      draw_random_bits(scenario_.seed, RandomPurpose::kRouterAgents, router_, time_ns_);
  return {bits[0], static_cast<std::uint32_t>(RandomPurpose::kRouterAgents), 0, subject};
}

void Agents::set_timer(TimerId timer, TimeNs delay_ns) {
  const TimeNs expiry_ns = routers_[router_].timers[timer] = time_ns_ + delay_ns;
  schedule_event_(expiry_ns, kTimerRank, timer, [=, this, node = router_] {
    Router& router = select_router(node, expiry_ns);
    if (!router.timers.contains(timer) || router.timers[timer] != expiry_ns) return;
    router.timers.erase(timer);
    router.agent->handle_timer(*this, timer);
  });
}

void Agents::send_message(PortIndex port, std::string_view content) {
  ++totals_.packets;
  totals_.bytes += kControlHeaderBytes + content.size();
  const Message message{router_, ports_[port].neighbor, std::string(content)};
  const TimeNs setup_end_ns = network_.get_setup_end_ns(message.from, message.to);
  if (time_ns_ >= setup_end_ns) return offer_message(message, time_ns_);
  if (scenario_.get_site_table(std::max(message.from, message.to)).hold_during_setup &&
      network_.get_next_failure_ns(router_, time_ns_) > setup_end_ns) {
    schedule_event_(setup_end_ns, kFirstMessageRank + router_, 0,
                    [=, this] { offer_message(message, setup_end_ns); });
  }
}

void Agents::offer_message(const Message& message, TimeNs now_ns) {
  network_.disciplines.prepare_offer(message.from, message.to);
  const std::optional<TimeNs> send_ns = network_.enqueue_packet(
      message.from, message.to, kControlHeaderBytes + message.content.size(), now_ns);
  if (!send_ns || network_.get_next_failure_ns(message.from, now_ns) <= *send_ns) return;
  const std::uint64_t step_count = network_.count_rounding_steps(message.from, message.to);
  schedule_event_(*send_ns, kFirstMessageRank, 0,
                  [=, this] { transmit_message(message, now_ns, *send_ns, step_count); });
}

void Agents::transmit_message(const Message& message, TimeNs enqueue_ns, TimeNs send_ns,
                              std::uint64_t rounding_step_count) {
  const NodeId from = message.from;
  const NodeId to = message.to;
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kControlLoss, from,
                                     send_ns + (rounding_step_count << 59), to);
  if (!network_.has_link_since(from, to, enqueue_ns) ||
      network_.has_link_failed(from, to, enqueue_ns, send_ns) ||
      to_unit_interval(bits[0]) < network_.get_loss_probability(from, to, send_ns)) {
    return;
  }
  network_.get_counters(from, to).bytes += kControlHeaderBytes + message.content.size();
  const TimeNs arrive_ns = send_ns + network_.get_delay_ns(from, to, send_ns);
  schedule_event_(arrive_ns, kFirstMessageRank + from, send_ns, [=, this] {
    if (network_.has_failed(to, arrive_ns)) return;
    ++totals_.received_packets;
    totals_.digest +=
        hash_control_arrival(from, to, kControlHeaderBytes + message.content.size(), arrive_ns);
    select_router(to, arrive_ns).agent->handle_message(*this, from, message.content);
  });
}

}  // namespace orbitwarp::reference
