#pragma once

#include "engine/host/packet_end_buffer.h"
#include "engine/partition/packet_records.h"

namespace orbitwarp {

/// Schedules the next step of a packet, and keeps the packets whose next step is in a later epoch.
class PacketScheduler {
 public:
  PacketScheduler(PartitionState& state, PacketEndBuffer& packet_ends)
      : state_(state), packet_ends_(packet_ends) {}

  /// Takes a packet that reaches its node within the epoch. The delivery of a UDP packet affects no
  /// other packet, so it is no event.
  void schedule_arrival(const Event& packet) {
    if (packet.kind != EventKind::kUdpPacket || !packet.is_at_destination())
      return state_.queue.schedule_distant_event(packet);
    state_.queue.check_causality(packet.time_ns);
    packet_ends_.deliver_udp_packet(packet, packet.time_ns, packet.hop_count);
  }

  void schedule_packet(const Event& packet);
  /// A drop is no event either.
  void schedule_drop(Event packet, TimeNs time_ns, Outcome outcome);
  /// Returns true, having scheduled the drop, if the packet's node fails by `until_ns`.
  bool drop_at_failure(const Event& packet, TimeNs until_ns);
  void defer_packet(const Event& packet, const Transmission& transmission,
                    std::optional<Outcome> drop_reason = std::nullopt);

  /// Defers the packets of the calendar queue and those whose ends await recording, none of which
  /// may precede `time_ns`. It discards the timers and the packets that sources have created ahead,
  /// which the restored state schedules again.
  void suspend_packets(TimeNs time_ns);

  /// Moves the deferred packets to `writer`, and returns an addend of the number of packets of
  /// flows that are in flight at the end of the epoch.
  std::uint64_t save_snapshots(SnapshotWriter& writer);

 private:
  PartitionState& state_;
  PacketEndBuffer& packet_ends_;
  /// From suspend_packets to save_snapshots.
  bool is_suspended_ = false;
  Bytes deferred_records_;
  std::uint64_t stored_packet_count_ = 0;
  std::uint64_t unstored_packet_count_ = 0;
};

}  // namespace orbitwarp
