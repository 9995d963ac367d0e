#include "engine/partition/packet_records.h"

namespace orbitwarp {
namespace {

using StoredPayload = decltype(StoredEvent::payload);

bool is_echo(const Event& packet) {
  return packet.kind == EventKind::kPingPacket && packet.key % 2 == 1;
}

StoredEvent::Kind get_stored_kind(const SuspendedPacket& suspended) {
  using Kind = StoredEvent::Kind;
  if (!suspended.packet.is_flow_packet()) {
    if (suspended.packet.is_at_destination()) return Kind::kControlArrival;
    return suspended.transmission.phase == PacketPhase::kPending ? Kind::kHeldControl
                                                                 : Kind::kQueuedControl;
  }
  if (suspended.drop_reason) return Kind::kDrop;
  return suspended.transmission.phase == PacketPhase::kPropagating ? Kind::kArrival : Kind::kRoute;
}

/// Twins compare their packets, so the result must not depend on whether BucketRouter has seen it.
bool keeps_source_route(const PartitionState& state, const SuspendedPacket& suspended) {
  return suspended.transmission.phase == PacketPhase::kPending &&
         suspended.packet.has_source_route &&
         state.next_hops.follows_source_routes(suspended.packet.time_ns);
}

Transmission store_source_route(const Event& packet) {
  return {.enqueue_ns = static_cast<TimeNs>(packet.words[0]),
          .send_ns = static_cast<TimeNs>(packet.get_route_word_count() > 1 ? packet.words[1] : 0),
          .phase = PacketPhase::kPending};
}

/// The route table gives the hops beyond the second word.
void restore_source_route(const Transmission& transmission, Event& packet) {
  packet.reset_route();
  packet.words[0] = transmission.enqueue_ns;
  if (packet.get_route_word_count() > 1) packet.words[1] = transmission.send_ns;
}

void append_record(Bytes& records, SnapshotKind kind, const StoredEvent& stored,
                   ByteView transmission, ByteView attachment) {
  const std::uint32_t payload_bytes = sizeof stored + transmission.size() + attachment.size();
  append_value(records, SnapshotHeader{stored.node, kind, payload_bytes});
  records.append(view_bytes(stored)).append(transmission).append(attachment);
}

}  // namespace

void append_packet_record(PartitionState& state, const SuspendedPacket& suspended, Bytes& records) {
  const auto& [packet, transmission, drop_reason] = suspended;
  StoredEvent stored{
      .time_ns = packet.time_ns,
      .key = packet.key,
      .created_ns = static_cast<TimeNs>(packet.created_ns),
      .node = packet.node,
      .hop_count = packet.hop_count,
      .destination = packet.get_destination(),
      .kind = get_stored_kind(suspended),
      .outcome = static_cast<std::uint32_t>(drop_reason.value_or(Outcome{})),
      .has_payload = packet.kind == EventKind::kTcpPacket || is_echo(packet),
      .is_hop_sampled = packet.is_hop_sampled,
      .is_forwarded = packet.is_forwarded && is_phase_within_epoch(transmission.phase),
      .size_bytes = static_cast<std::uint16_t>(packet.size_bytes),
      .has_routing_header = packet.has_routing_header};
  if (!packet.is_flow_packet()) {
    if (stored.kind == StoredEvent::Kind::kQueuedControl) stored.time_ns = transmission.send_ns;
    stored.has_attachment = true;
    return append_record(records, SnapshotKind::kControlPacket, stored, {},
                         state.attachments.get_attachment(packet));
  }

  stored.traffic_table = state.model.find_traffic_table(packet.get_flow());
  stored.has_attachment = stored.has_routing_header && stored.has_payload;
  const PacketHeader header = state.attachments.get_routing_header(packet);
  if (!stored.has_payload) {
    stored.payload = std::bit_cast<StoredPayload>(header);
  } else if (is_echo(packet)) {
    stored.payload = {packet.get_payload<TimeNs>()};
  } else {
    stored.payload = packet.get_payload<StoredPayload>();
  }
  stored.has_source_route = keeps_source_route(state, suspended);
  append_record(records, SnapshotKind::kPacket, stored,
                view_bytes(stored.has_source_route ? store_source_route(packet) : transmission),
                stored.has_attachment ? view_bytes(header) : ByteView());
}

SuspendedPacket decode_packet_record(PartitionState& state, const SnapshotRecord& record) {
  ByteReader payload(record.get_payload());
  const auto stored = payload.read_value<StoredEvent>();
  SuspendedPacket suspended{{.time_ns = stored.time_ns,
                             .node = stored.node,
                             .hop_count = stored.hop_count,
                             .size_bytes = stored.size_bytes,
                             .kind = EventKind::kControlPacket,
                             .created_ns = static_cast<std::uint64_t>(stored.created_ns),
                             .key = stored.key}};
  Event& packet = suspended.packet;
  packet.set_destination(stored.destination);
  if (record.kind == SnapshotKind::kControlPacket) {
    state.attachments.attach(packet, payload.get_remaining());
    if (stored.kind == StoredEvent::Kind::kQueuedControl) {
      suspended.transmission = {stored.time_ns, stored.time_ns, stored.destination,
                                PacketPhase::kQueued};
    }
    if (stored.kind == StoredEvent::Kind::kHeldControl)
      suspended.transmission.phase = PacketPhase::kHeld;
    return suspended;
  }

  // The sample can change at a boundary.
  packet.is_hop_sampled =
      state.recorder.get_hop_sampler().is_sampled(packet.get_flow(), packet.get_packet());
  packet.kind = get_packet_kind(state.model.scenario.traffic.at(stored.traffic_table).protocol);
  suspended.transmission = payload.read_value<Transmission>();
  packet.is_forwarded = stored.is_forwarded && is_phase_within_epoch(suspended.transmission.phase);
  if (stored.kind == StoredEvent::Kind::kDrop)
    suspended.drop_reason = static_cast<Outcome>(stored.outcome);
  if (stored.has_source_route && suspended.transmission.phase == PacketPhase::kPending)
    restore_source_route(suspended.transmission, packet);
  if (is_echo(packet)) {
    packet.set_payload(stored.payload[0]);
  } else if (stored.has_payload) {
    packet.set_payload(stored.payload);
  }
  if (stored.has_routing_header && state.model.distributed_scheme != nullptr) {
    state.attachments.set_routing_header(packet, stored.has_attachment
                                                     ? payload.read_value<PacketHeader>()
                                                     : std::bit_cast<PacketHeader>(stored.payload));
  }
  return suspended;
}

}  // namespace orbitwarp
