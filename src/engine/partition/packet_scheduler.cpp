#include "engine/partition/packet_scheduler.h"

namespace orbitwarp {

void PacketScheduler::schedule_packet(const Event& packet) {
  if (packet.time_ns >= state_.end_ns) return defer_packet(packet, {});
  state_.queue.schedule(packet);
}

void PacketScheduler::schedule_drop(Event packet, TimeNs time_ns, Outcome outcome) {
  packet.time_ns = time_ns;
  if (time_ns >= state_.end_ns && packet.is_flow_packet()) return defer_packet(packet, {}, outcome);
  packet_ends_.end_packet(packet, outcome);
}

bool PacketScheduler::drop_at_failure(const Event& packet, TimeNs until_ns) {
  const TimeNs failure_ns = state_.model.failures.find_next_failure_ns(packet.node, packet.time_ns);
  // The state at a boundary depends on no later failure, so that a branch can change those.
  if (failure_ns > std::min(until_ns, state_.end_ns - 1)) return false;
  schedule_drop(packet, failure_ns, Outcome::kNodeFailed);
  return true;
}

void PacketScheduler::defer_packet(const Event& packet, const Transmission& transmission,
                                   std::optional<Outcome> drop_reason) {
  // No snapshot outlasts the run.
  const bool is_stored = state_.end_ns < state_.model.scenario.duration_ns || is_suspended_;
  (is_stored ? stored_packet_count_ : unstored_packet_count_) += packet.is_flow_packet() ? 1 : 0;
  if (is_stored)
    append_packet_record(state_, {packet, transmission, drop_reason}, deferred_records_);
  state_.attachments.release(packet);
}

void PacketScheduler::suspend_packets(TimeNs time_ns) {
  is_suspended_ = true;
  state_.queue.drain_events([&](const Event& event) {
    const bool is_packet = event.is_flow_packet() || event.kind == EventKind::kControlPacket;
    const bool is_from_source =
        event.kind == EventKind::kUdpPacket || event.kind == EventKind::kPingPacket;
    if (is_packet && !(is_from_source && static_cast<TimeNs>(event.created_ns) >= time_ns))
      defer_packet(event, {.phase = PacketPhase::kPending});
  });
  packet_ends_.record_packets(time_ns);
  packet_ends_.drain_packets([&](const Event& packet, Outcome outcome) {
    defer_packet(packet, {.phase = PacketPhase::kEnded},
                 outcome == Outcome::kDelivered ? std::nullopt : std::optional(outcome));
  });
}

std::uint64_t PacketScheduler::save_snapshots(SnapshotWriter& writer) {
  for_each_snapshot_record(deferred_records_,
                           [&](const SnapshotRecord& record) { writer.write_record(record); });
  deferred_records_.clear();
  // The rest of the epoch counts the stored packets that are still in flight at its end.
  if (std::exchange(is_suspended_, false)) stored_packet_count_ = 0;
  return std::exchange(stored_packet_count_, 0) + std::exchange(unstored_packet_count_, 0);
}

}  // namespace orbitwarp
