// The second half of a hop, for a batch of sent packets. Each step is a short loop of its own, so
// that the processor overlaps many packets. See journal/source-routes.md.
#include "base/instruction_set.h"
#include "network/partition_simulator.h"

namespace orbitwarp {

ORBITWARP_HOT_LOOP std::span<PartitionSimulator::SentPacket> PartitionSimulator::compute_arrivals(
    std::span<SentPacket> packets) {
  const TimeNs start_ns = start_ns_;
  SentPacket* end = packets.data() + packets.size();
  for (SentPacket* sent = packets.data(); sent != end; ++sent) {
    Event& packet = *sent->packet;
    Transmitter& transmitter = *sent->transmitter;
    const TimeNs send_ns = sent->transmission.send_ns;
    TimeNs arrive_ns = send_ns;
    if (transmitter.needs_checks) [[unlikely]] {
      arrive_ns += transmitters_.get_delay_ns(transmitter, send_ns);
    } else {
      arrive_ns += transmitter.curve.get_long_delay_ns(send_ns - start_ns);
    }
    transmitter.bytes_sent += packet.size_bytes;
    sent->transmission.peer = packet.node;
    packet.time_ns = arrive_ns;
    packet.node = transmitter.receiver;
    ++packet.hop_count;
    packet.kind = EventKind::kArrival;
    if (arrive_ns >= end_ns_) [[unlikely]] {
      sent->transmission.phase = Phase::kPropagating;
      defer_packet(packet, sent->transmission);
      *sent-- = *--end;
    }
  }
  return {packets.data(), end};
}

ORBITWARP_HOT_LOOP void PartitionSimulator::record_hops(std::span<const SentPacket> packets) {
  totals_.packet_events += packets.size();
  recorder_.record_hops(
      packets,
      [](const SentPacket& sent) { return make_hop_record(*sent.packet, sent.transmission); },
      [](const SentPacket& sent) { return sent.packet->is_hop_sampled; });
  if (!checks_transfers_) return;
  for (const SentPacket& sent : packets) totals_.transfer_balance += hash_arrival(*sent.packet);
}

ORBITWARP_HOT_LOOP void PartitionSimulator::schedule_arrivals(std::span<const SentPacket> packets) {
  // Two lists replace a branch that could not be predicted.
  std::array<const Event*, kMaxSentPackets> local_packets;
  std::array<const SentPacket*, kMaxSentPackets> exported_packets;
  std::size_t local_count = 0;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    local_packets[local_count] = packets[index].packet;
    exported_packets[index - local_count] = &packets[index];
    local_count += packets[index].transmitter->is_local ? 1 : 0;
  }
  for (const Event* packet : std::span(local_packets).first(local_count)) queue_.schedule(*packet);
  for (const SentPacket* sent : std::span(exported_packets).first(packets.size() - local_count)) {
    export_packet(*sent->packet, sent->transmission.peer);
  }
}

void PartitionSimulator::propagate_packets() {
  const std::span packets =
      compute_arrivals({sent_packets_.data(), std::exchange(sent_end_, sent_packets_.data())});
  count_events(packets, [](const SentPacket& sent) { return sent.transmission.peer; });
  if (is_owner_) record_hops(packets);
  schedule_arrivals(packets);
}

void PartitionSimulator::export_packet(Event& packet, NodeId sender) {
  const NodeMap& node_map = epoch_.node_map;
  earliest_export_ns_ = std::min(earliest_export_ns_, packet.time_ns);
  if (is_owner_ && node_map.layout.machine_count > 1) {
    outbox_.add(node_map.get_dependent_machines(sender, packet.node), view_bytes(packet));
  }
  const auto [receiver, second_receiver] =
      node_map.get_dependent_workers(worker_, sender, packet.node);
  outbox_.add(second_receiver, view_bytes(packet));
  if (receiver == worker_) return queue_.schedule(packet);
  outbox_.add(receiver, view_bytes(packet));
  queue_.release(packet);
}

}  // namespace orbitwarp
