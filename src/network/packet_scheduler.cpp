#include "network/packet_scheduler.h"

namespace orbitwarp {

void PacketScheduler::schedule_packet(Event& packet, TimeNs time_ns, EventKind kind) {
  packet.time_ns = time_ns;
  packet.kind = kind;
  if (time_ns >= state_.end_ns) return defer_packet(packet, {});
  state_.queue.schedule(packet);
}

void PacketScheduler::schedule_drop(Event& packet, TimeNs time_ns, Outcome outcome) {
  packet.outcome = static_cast<std::uint32_t>(outcome);
  // EventLoop::resolve_event follows a source route without reading `kind`.
  packet.is_source_routed = false;
  schedule_packet(packet, time_ns, EventKind::kDrop);
}

bool PacketScheduler::drop_at_failure(Event& packet, TimeNs until_ns) {
  const TimeNs failure_ns = state_.model.failures.find_next_failure_ns(packet.node, packet.time_ns);
  if (failure_ns > until_ns) return false;
  schedule_drop(packet, failure_ns, Outcome::kNodeFailed);
  return true;
}

void PacketScheduler::defer_packet(Event& packet, const Transmission& transmission) {
  // Routes end with the epoch.
  packet.is_source_routed = false;
  if (!packet.has_payload && !packet.has_routing_header) packet.payload = {};
  if (packet.has_attachment)
    deferred_attachments_.push_back(state_.attachments.get_attachment(packet));
  deferred_packets_.emplace_back(packet, transmission);
  state_.queue.release(packet);
}

std::uint64_t PacketScheduler::save_snapshots(SnapshotWriter& writer) {
  auto attachment = deferred_attachments_.begin();
  for (const auto& deferred : deferred_packets_) {
    writer.write_record(deferred.first.node, SnapshotKind::kPacket, [&](Bytes& payload) {
      append_value(payload, deferred.first);
      append_value(payload, deferred.second);
      if (deferred.first.has_attachment) payload += *attachment++;
    });
  }
  const std::uint64_t packet_count = deferred_packets_.size();
  deferred_packets_.clear();
  deferred_attachments_.clear();
  return packet_count;
}

}  // namespace orbitwarp
