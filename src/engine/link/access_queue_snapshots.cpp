// The members of AccessQueues that carry its packets and its state across a boundary or a cut.
#include "engine/link/access_queues.h"
#include "engine/link/link_search.h"

namespace orbitwarp {
namespace {

/// The bits of a stored packet's Transmission::send_ns that hold its index.
constexpr int kIndexBits = 32;

/// The remaining bits, for a packet from `sender` on `link`.
std::uint64_t get_cell_bits(const EpochPlan& plan, LinkIndex link, NodeId sender) {
  if (plan.cell_downlinks.empty() || plan.links[link].node_b < plan.routes.router_count ||
      plan.links[link].node_a != sender) {
    return 0;
  }
  return plan.cell_downlinks[plan.get_downlink_index(link)].cell;
}

}  // namespace

void AccessQueues::save_snapshots(SnapshotWriter& writer, TimeNs time_ns) {
  if (!is_used_) return;
  links_.save_snapshots(writer, time_ns);
  const PacketPhase phase =
      time_ns < state_.end_ns ? PacketPhase::kStoredWithinEpoch : PacketPhase::kStored;
  for (Queue& queue : queues_) {
    close_idle_backlog(queue, time_ns);
    if (!has_packets(queue)) continue;
    // The next packet needs the fraction of a nanosecond by which the transmitter is idle already.
    if (queue.service == Service::kTransmitter && get_last_send_ns(queue) == time_ns)
      table_.save_transmitter(writer, get_index(queue));
    std::uint64_t index = 0;
    disciplines_.remove_packets(queue.backlog_index, [&](Slot slot) {
      const Event& packet = store_.get_packet(slot);
      const Transmitter& transmitter = get_transmitter(slot);
      const std::uint64_t cell =
          get_cell_bits(table_.get_plan(), table_.get_link_index(transmitter), packet.node);
      scheduler_.defer_packet(packet,
                              {packet.time_ns, static_cast<TimeNs>(cell << kIndexBits | index++),
                               transmitter.link.receiver, phase});
    });
  }
  disciplines_.save_subqueues(time_ns, [&](std::uint32_t index, const auto& saved) {
    table_.write_queue_record(writer, SnapshotKind::kSubqueue, index, 0, view_bytes(saved));
  });
}

bool AccessQueues::recall_packet(Event& packet, const Transmission& transmission) const {
  const Scenario& scenario = state_.model.scenario;
  const NodeId sender = packet.node;
  const auto [satellite, site] = std::minmax(sender, transmission.peer);
  if (!is_used_ || site < scenario.get_router_count() ||
      transmission.phase == PacketPhase::kQueuedOnRemovedLink) {
    return false;
  }
  const EpochPlan& plan = table_.get_plan();
  const LinkIndex link = find_terminal_link(plan, satellite, site);
  const LinkDirectionIndex direction = get_direction(sender, transmission.peer);
  const bool is_stored = transmission.phase == PacketPhase::kStored;
  const bool has_frames = scenario.terminals.access.directions[direction].schedule.has_value();
  const TerminalTraces* const traces = scenario.find_traces(site);
  const auto has_left_queue = [&] {
    if (traces != nullptr && traces->rates[direction]) return false;
    return has_frames ? plan.links[link].is_secondary
                      : static_cast<std::uint64_t>(transmission.send_ns) >> kIndexBits !=
                            get_cell_bits(plan, link, sender);
  };
  const bool is_recalled =
      link == kNoLink
          ? traces != nullptr ||
                (is_stored && (direction == kUplink ? has_frames : scenario.handover.forward))
          : (is_stored && has_left_queue()) ||
                (transmission.enqueue_ns < plan.start_ns && traces == nullptr &&
                 scenario.terminals.restarts_every_epoch(direction));
  if (!is_recalled) return false;
  packet.time_ns = plan.start_ns;
  packet.is_forwarded = link == kNoLink && direction == kDownlink;
  return true;
}

void AccessQueues::add_recalled_packet(const Event& packet, const Transmission& transmission) {
  std::vector<RestoredPacket>& recalled =
      recalled_packets_[{NodeId{packet.node}, transmission.peer}];
  if (recalled.empty())
    schedule_timer(packet.time_ns, packet.node, transmission.peer, kRecallTimer);
  recalled.push_back({packet, transmission});
}

std::vector<Event> AccessQueues::take_recalled_packets(NodeId sender, NodeId receiver) {
  std::vector<RestoredPacket> recalled =
      std::move(recalled_packets_.extract({sender, receiver}).mapped());
  std::ranges::sort(recalled, {}, [](const RestoredPacket& element) {
    return std::tuple(element.transmission.phase, element.transmission.send_ns, element.packet.key);
  });
  std::vector<Event> packets;
  std::ranges::transform(recalled, std::back_inserter(packets), &RestoredPacket::packet);
  return packets;
}

void AccessQueues::restore_packet(const Event& packet, const Transmission& transmission) {
  const Transmitter& transmitter = *table_.find_transmitter(packet.node, transmission.peer);
  const Queue* const queue = find_queue(transmitter);
  if (queue == nullptr) {
    throw Error("a snapshot has a stored packet from node {} to node {}, whose link stores none",
                NodeId{packet.node}, transmission.peer);
  }
  restored_packets_.push_back({packet, transmission, get_index(*queue),
                               static_cast<std::uint32_t>(table_.get_index(transmitter))});
}

void AccessQueues::restore_subqueue(NodeId node, ByteReader& payload) {
  const Transmitter* const server = table_.read_queue_record(node, payload).first;
  if (server == nullptr || find_queue(table_.get_index(*server)) == nullptr) return;
  restored_subqueues_.emplace_back(table_.get_index(*server),
                                   payload.read_value<QueueDisciplines::SavedSubqueue>());
}

void AccessQueues::rebuild_backlogs() {
  std::ranges::sort(restored_subqueues_, {},
                    [](const auto& entry) { return entry.second.position; });
  for (const auto& [index, saved] : std::exchange(restored_subqueues_, {})) {
    open_backlog(queues_[index]);
    disciplines_.restore_subqueue(queues_[index].backlog_index, saved);
  }
  std::ranges::sort(restored_packets_, {}, [](const RestoredPacket& element) {
    return std::pair(element.queue_index, element.transmission.send_ns);
  });
  for (const RestoredPacket& element : std::exchange(restored_packets_, {})) {
    Queue& queue = queues_[element.queue_index];
    open_backlog(queue);
    disciplines_.add_packet(queue.backlog_index, element.packet, element.transmitter_index,
                            INT64_MAX);
    publish_stored_bytes(queue);
    if (queue.has_timer) continue;
    queue.has_timer = true;
    schedule_timer(state_.resume_ns, element.packet.node, get_server(queue).link.receiver,
                   element.queue_index);
  }
}

}  // namespace orbitwarp
