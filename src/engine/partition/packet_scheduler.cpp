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
  if (failure_ns > until_ns) return false;
  schedule_drop(packet, failure_ns, Outcome::kNodeFailed);
  return true;
}

void PacketScheduler::defer_packet(const Event& packet, const Transmission& transmission,
                                   std::optional<Outcome> drop_reason) {
  deferred_packet_count_ += packet.is_flow_packet() ? 1 : 0;
  // No snapshot outlasts the run.
  if (state_.end_ns < state_.model.scenario.duration_ns)
    append_packet_record(state_, {packet, transmission, drop_reason}, deferred_records_);
  state_.attachments.release(packet);
}

std::uint64_t PacketScheduler::save_snapshots(SnapshotWriter& writer) {
  for_each_snapshot_record(deferred_records_,
                           [&](const SnapshotRecord& record) { writer.write_record(record); });
  deferred_records_.clear();
  return std::exchange(deferred_packet_count_, 0);
}

}  // namespace orbitwarp
