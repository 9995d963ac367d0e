#include "emulated_network.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

#include "base/random.h"
#include "model/orbit/site_conditions.h"
#include "results/trace/records.h"

namespace orbitwarp {
namespace {

/// A packet takes whole nanoseconds at the rates of the validation, so no fraction is carried.
TimeNs get_serialization_ns(const LinkParameters& link, std::int64_t size_bytes) {
  return (__int128_t{8} * size_bytes * kSecond + link.rate_bps - 1) / link.rate_bps;
}

}  // namespace

EmulatedNetwork::EmulatedNetwork(const Scenario& scenario, EcnMarker marker, Deliver deliver)
    : scenario_(scenario),
      marker_(marker),
      deliver_(std::move(deliver)),
      ephemeris_(scenario),
      planner_(scenario, ephemeris_, 1),
      next_plan_(std::async(std::launch::deferred,
                            [this] { return planner_.plan_next_epoch(arena_, {}); })),
      packet_counts_(2 * scenario.flows.size()),
      downlink_busy_until_ns_(scenario.get_satellite_count()) {
  if (const Forwarder* forwarder = planner_.get_forwarder()) {
    forwarder_states_.resize(scenario.get_router_count() * forwarder->get_node_state_bytes());
  }
  start_next_epoch();
}

void EmulatedNetwork::send_packet(TimeNs now_ns, TimeNs send_ns, FlowId flow, unsigned direction,
                                  std::uint16_t size_bytes, ByteView content) {
  const PacketId id = 2 * packet_counts_[2 * flow + direction]++ + direction;
  Event event{send_ns,
              std::make_unique<Packet>(Packet{.flow = flow,
                                              .id = id,
                                              .node = get_packet_source(scenario_.flows[flow], id),
                                              .size_bytes = size_bytes,
                                              .content = Bytes(content)})};
  if (send_ns == now_ns) return route_packet(std::move(event));
  schedule_event(std::move(event));
}

void EmulatedNetwork::schedule_timer(TimeNs time_ns, FlowId flow, unsigned direction) {
  const PacketId id = std::numeric_limits<PacketId>::max() - direction;
  auto timer = std::make_unique<Packet>();
  timer->flow = flow;
  timer->id = id;
  timer->node = get_packet_destination(scenario_.flows[flow], id);
  schedule_event({time_ns, std::move(timer)});
}

void EmulatedNetwork::run_through(TimeNs time_ns) {
  for (;;) {
    while (std::min(get_next_time_ns(), time_ns) >= plan_.end_ns) start_next_epoch();
    if (get_next_time_ns() > time_ns) return;
    std::ranges::pop_heap(events_, is_after);
    Event event = std::move(events_.back());
    events_.pop_back();
    event.hold_ordinal = UINT64_MAX;
    const NodeId next_hop = std::exchange(event.packet->next_hop, kNoNode);
    if (next_hop == kNoNode) {
      route_packet(std::move(event));
    } else if (const LinkIndex link = find_link(event.packet->node, next_hop);
               link != kNoLink && plan_.links[link].previous_index != kNoLink) {
      transmit_packet(std::move(event), link);
    }
  }
}

bool EmulatedNetwork::is_after(const Event& left, const Event& right) {
  return std::tie(left.time_ns, left.hold_ordinal, left.packet->flow, left.packet->id) >
         std::tie(right.time_ns, right.hold_ordinal, right.packet->flow, right.packet->id);
}

NodeId EmulatedNetwork::get_target(NodeId site) const {
  if (!is_terminal(site)) return site;
  const LinkIndex link = plan_.terminal_links[site - scenario_.get_router_count()];
  return link == kNoLink ? kNoNode : plan_.links[link].node_a;
}

const LinkParameters& EmulatedNetwork::get_parameters(LinkIndex link, NodeId sender) const {
  return plan_.link_classes[plan_.links[link].get_class(sender)];
}

std::size_t EmulatedNetwork::get_direction_index(LinkIndex link, NodeId sender) const {
  return 2 * link + (sender == plan_.links[link].node_a ? 0 : 1);
}

NodeId EmulatedNetwork::get_receiver(LinkIndex link, NodeId sender) const {
  return sender == plan_.links[link].node_a ? plan_.links[link].node_b : plan_.links[link].node_a;
}

LinkIndex EmulatedNetwork::find_link(NodeId from, NodeId to) const {
  const auto matches = std::ranges::equal_range(
      plan_.links, std::pair(std::min(from, to), std::max(from, to)), {},
      [](const Link& link) { return std::pair(link.node_a, link.node_b); });
  return matches.empty() ? kNoLink : matches.begin() - plan_.links.begin();
}

LinkIndex EmulatedNetwork::choose_link(const Event& event) {
  const Packet& packet = *event.packet;
  const NodeId node = packet.node;
  const NodeId destination = get_packet_destination(scenario_.flows[packet.flow], packet.id);
  const NodeId target = get_target(destination);
  const NodeId router = get_target(node);
  if (target == kNoNode || router == kNoNode) return kNoLink;
  if (node == target) return plan_.terminal_links[destination - scenario_.get_router_count()];
  PortIndex port = plan_.routes.get_next_port(router, plan_.routes.columns[target]);
  if (router != target && port == kNoPort) return kNoLink;
  if (is_terminal(node)) return plan_.terminal_links[node - scenario_.get_router_count()];

  if (const Forwarder* forwarder = planner_.get_forwarder()) {
    queue_delays_ns_.clear();
    for (const Port& candidate : plan_.get_ports(node)) {
      const TimeNs busy_until_ns = busy_until_ns_[get_direction_index(candidate.link, node)];
      queue_delays_ns_.push_back(std::max(busy_until_ns, event.time_ns) - event.time_ns);
    }
    const std::size_t state_bytes = forwarder->get_node_state_bytes();
    port = forwarder->choose_port(
        plan_,
        {.router = node,
         .target = target,
         .flow = packet.flow,
         .packet = packet.id,
         .size_bytes = packet.size_bytes,
         .time_ns = event.time_ns,
         .queue_delays_ns = queue_delays_ns_,
         .node_state = std::span(forwarder_states_).subspan(node * state_bytes, state_bytes)});
  }
  return port == kNoPort ? kNoLink : plan_.get_ports(node)[port].link;
}

void EmulatedNetwork::start_next_epoch() {
  plan_ = next_plan_.get();
  std::vector<TimeNs> busy_until_ns;
  for (const Link& link : plan_.links) {
    for (const unsigned direction : {0, 1}) {
      const bool is_new = link.previous_index == kNoLink;
      busy_until_ns.push_back(is_new ? 0 : busy_until_ns_[2 * link.previous_index + direction]);
    }
  }
  busy_until_ns_ = std::move(busy_until_ns);
  auto counters = std::exchange(counters_, std::vector<LinkCounters>(busy_until_ns_.size()));
  if (!planner_.needs_counters()) counters.clear();
  if (plan_.end_ns == scenario_.duration_ns) return;
  next_plan_ = std::async(std::launch::async, [this, counters = std::move(counters)] {
    return planner_.plan_next_epoch(arena_, counters);
  });
}

void EmulatedNetwork::schedule_event(Event event) {
  events_.push_back(std::move(event));
  std::ranges::push_heap(events_, is_after);
}

void EmulatedNetwork::route_packet(Event event) {
  const Packet& packet = *event.packet;
  if (packet.node == get_packet_destination(scenario_.flows[packet.flow], packet.id)) {
    return deliver_(event.time_ns, packet.flow, 1 - packet.id % 2, packet.content);
  }
  const LinkIndex link = choose_link(event);
  if (link == kNoLink) return;
  const LinkParameters& parameters = get_parameters(link, packet.node);
  const TimeNs setup_end_ns = plan_.start_ns + plan_.get_setup_ns(link, packet.node);
  if (event.time_ns >= setup_end_ns) {
    enqueue_packet(std::move(event), link);
  } else if (parameters.hold_during_setup) {
    schedule_event({setup_end_ns, std::move(event.packet), held_packet_count_++});
  }
}

std::optional<TimeNs> EmulatedNetwork::reserve_transmitter(const Event& event, LinkIndex link) {
  Packet& packet = *event.packet;
  const LinkParameters& parameters = get_parameters(link, packet.node);
  const std::size_t index = get_direction_index(link, packet.node);
  const NodeId receiver = get_receiver(link, packet.node);
  const TerminalTraces* const traces = scenario_.find_traces(plan_.links[link].node_b);
  if (const RateTrace* trace =
          traces == nullptr ? nullptr : traces->rates[get_direction(packet.node, receiver)].get()) {
    RateTrace::Work& work = busy_works_[{packet.node, receiver}];
    const RateTrace::Work elapsed_work = trace->get_work(event.time_ns);
    if (work - elapsed_work > RateTrace::convert_to_work(parameters.queue_bytes))
      return std::nullopt;
    work = std::max(work, elapsed_work) + RateTrace::convert_to_work(packet.size_bytes);
    return trace->find_time_ns(work);
  }
  TimeNs& busy_until_ns =
      is_terminal(receiver) ? downlink_busy_until_ns_[packet.node] : busy_until_ns_[index];
  const TimeNs wait_ns = std::max(busy_until_ns, event.time_ns) - event.time_ns;
  if (wait_ns > get_serialization_ns(parameters, parameters.queue_bytes)) return std::nullopt;
  counters_[index].max_queue_ns = std::max(counters_[index].max_queue_ns, wait_ns);
  const bool is_marked = wait_ns > marker_.threshold_ns && marker_.mark_packet(packet.content);
  if (packet.id % 2 == 0) {
    queue_totals_.packet_count += packet.hop_count == 0 ? 1 : 0;
    queue_totals_.mark_count += is_marked ? 1 : 0;
    queue_totals_.wait_ns += wait_ns;
  }
  return busy_until_ns =
             event.time_ns + wait_ns + get_serialization_ns(parameters, packet.size_bytes);
}

void EmulatedNetwork::enqueue_packet(Event event, LinkIndex link) {
  Packet& packet = *event.packet;
  const std::optional<TimeNs> send_ns = reserve_transmitter(event, link);
  if (!send_ns) {
    ++counters_[get_direction_index(link, packet.node)].drops;
    return;
  }
  event.time_ns = *send_ns;
  if (event.time_ns < plan_.end_ns) return transmit_packet(std::move(event), link);
  packet.next_hop = get_receiver(link, packet.node);
  schedule_event(std::move(event));
}

void EmulatedNetwork::transmit_packet(Event event, LinkIndex link) {
  Packet& packet = *event.packet;
  LinkCounters& counters = counters_[get_direction_index(link, packet.node)];
  const auto bits = draw_random_bits(scenario_.seed, RandomPurpose::kLinkLoss, packet.flow,
                                     packet.id, packet.hop_count++);
  if (to_unit_interval(bits[0]) < get_parameters(link, packet.node).loss_probability) {
    ++counters.drops;
    return;
  }
  counters.bytes += packet.size_bytes;
  const NodeId sender = std::exchange(packet.node, get_receiver(link, packet.node));
  event.time_ns +=
      apply_delay_trace(scenario_, sender, packet.node, event.time_ns,
                        plan_.get_delay_ns(ephemeris_, plan_.links[link], event.time_ns));
  schedule_event(std::move(event));
}

}  // namespace orbitwarp
