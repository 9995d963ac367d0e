#include "engine/link/access_queues.h"

#include "engine/link/control_ordinal.h"
#include "engine/link/link_search.h"

namespace orbitwarp {

void AccessQueues::send_packet(Event& packet, Transmitter& transmitter, TimeNs send_ns) {
  if (transmitter.has_flag(LinkEnd::kNeedsChecks) && scheduler_.drop_at_failure(packet, send_ns))
    return;
  if (!packet.is_flow_packet())
    packet.key = make_control_key(packet.node, make_control_ordinal(transmitter));
  propagator_.send_packet(packet, transmitter, send_ns);
}

bool AccessQueues::offer_packet(Event& packet, Transmitter& transmitter) {
  AccessLinks::Details& details = links_.get_details(transmitter);
  const bool has_stored_packets = !details.stored_packets.is_empty();
  if (has_stored_packets) {
    links_.refresh_rates(transmitter, packet.time_ns);
  } else if (const TimeNs send_ns = links_.queue_packet(transmitter, packet, packet.time_ns);
             send_ns != AccessLinks::kRefused) {
    send_packet(packet, transmitter, send_ns);
    return true;
  }
  if (!links_.is_scheduled(transmitter) ||
      details.stored_packets.size_bytes + packet.size_bytes > details.queue_bytes) {
    return false;
  }
  store_.append_packet(details.stored_packets, packet);
  if (has_stored_packets) return true;
  links_.update_path(transmitter);
  schedule_next_request(transmitter, packet.node, packet.time_ns);
  return true;
}

void AccessQueues::schedule_timer(TimeNs time_ns, NodeId sender, NodeId receiver) {
  if (time_ns >= state_.end_ns) return;
  Event timer = make_node_timer(time_ns, sender, NodeTimer::kDequeue);
  timer.set_destination(receiver);
  state_.queue.schedule(timer);
}

void AccessQueues::schedule_next_request(const Transmitter& transmitter, NodeId sender,
                                         TimeNs now_ns) {
  schedule_timer(std::min(links_.get_next_request_ns(transmitter),
                          state_.model.failures.find_next_failure_ns(sender, now_ns)),
                 sender, transmitter.link.receiver);
}

void AccessQueues::dequeue_packets(Transmitter& transmitter, NodeId sender, TimeNs now_ns) {
  PacketStore::List& packets = links_.get_details(transmitter).stored_packets;
  const bool is_failed = state_.model.failures.is_failed(sender, now_ns);
  while (!packets.is_empty()) {
    if (is_failed) {
      scheduler_.schedule_drop(store_.take_packet(packets), now_ns, Outcome::kNodeFailed);
      continue;
    }
    const TimeNs send_ns =
        links_.queue_packet(transmitter, store_.get_first_packet(packets), now_ns);
    if (send_ns == AccessLinks::kRefused) return schedule_next_request(transmitter, sender, now_ns);
    Event packet = store_.take_packet(packets);
    send_packet(packet, transmitter, send_ns);
  }
  links_.update_path(transmitter);
}

std::vector<Event> AccessQueues::expire_timer(const Event& timer) {
  const NodeId sender = timer.node;
  const NodeId receiver = timer.get_destination();
  const auto get_transmitter = [&]() -> Transmitter& {
    return *state_.transmitters.find_transmitter(sender, receiver);
  };
  if (const auto entry = restored_packets_.extract({sender, receiver})) {
    std::vector<RestoredPacket>& restored = entry.mapped();
    std::ranges::sort(restored, {}, [](const RestoredPacket& element) {
      return std::tuple(element.transmission.phase, element.transmission.send_ns,
                        element.packet.key);
    });
    if (restored.front().is_recalled) {
      std::vector<Event> packets;
      std::ranges::transform(restored, std::back_inserter(packets), &RestoredPacket::packet);
      return packets;
    }
    for (const RestoredPacket& element : restored)
      store_.append_packet(links_.get_details(get_transmitter()).stored_packets, element.packet);
    links_.update_path(get_transmitter());
  }
  dequeue_packets(get_transmitter(), sender, timer.time_ns);
  return {};
}

void AccessQueues::save_snapshots(SnapshotWriter& writer, TimeNs time_ns) {
  if (!links_.is_used()) return;
  for (const Transmitter& transmitter : state_.transmitters.get_transmitters()) {
    PacketStore::List& packets = links_.get_details(transmitter).stored_packets;
    for (TimeNs index = 0; !packets.is_empty(); ++index) {
      const Event packet = store_.take_packet(packets);
      scheduler_.defer_packet(
          packet, {packet.time_ns, index, transmitter.link.receiver, PacketPhase::kStored});
    }
  }
  links_.save_snapshots(writer, time_ns);
}

bool AccessQueues::recall_packet(Event& packet, const Transmission& transmission) const {
  const Scenario& scenario = state_.model.scenario;
  const NodeId sender = packet.node;
  const auto [satellite, site] = std::minmax(sender, transmission.peer);
  if (!links_.is_used() || site < scenario.get_router_count() ||
      transmission.phase == PacketPhase::kQueuedOnRemovedLink) {
    return false;
  }
  const EpochPlan& plan = state_.transmitters.get_plan();
  const LinkIndex link = find_terminal_link(plan, satellite, site);
  const LinkDirectionIndex direction = get_direction(sender, transmission.peer);
  const bool is_stored = transmission.phase == PacketPhase::kStored;
  const bool has_traces = scenario.find_traces(site) != nullptr;
  const bool is_recalled =
      link == kNoLink
          ? has_traces || (is_stored && (direction == kUplink || scenario.handover.forward))
          : (is_stored && plan.links[link].is_secondary) ||
                (transmission.enqueue_ns < plan.start_ns && !has_traces &&
                 scenario.terminals.restarts_every_epoch(direction));
  if (!is_recalled) return false;
  packet.time_ns = plan.start_ns;
  packet.is_forwarded = link == kNoLink && direction == kDownlink;
  return true;
}

void AccessQueues::add_restored_packet(const Event& packet, const Transmission& transmission,
                                       bool is_recalled) {
  std::vector<RestoredPacket>& restored =
      restored_packets_[{NodeId{packet.node}, transmission.peer}];
  if (restored.empty()) schedule_timer(state_.queue.get_clock_ns(), packet.node, transmission.peer);
  restored.push_back({packet, transmission, is_recalled});
}

}  // namespace orbitwarp
