#pragma once

#include <vector>

#include "base/large_vector.h"
#include "network/partition_state.h"

namespace orbitwarp {

/// What a packet in flight is doing at an epoch boundary. The values are stored in checkpoints.
enum class PacketPhase : std::uint32_t {
  /// Its event is due at its node.
  kScheduled,
  kQueued,
  kQueuedOnRemovedLink,
  /// Its event is its arrival.
  kPropagating,
};

/// Follows the Event in a snapshot record of kind kPacket, and precedes its attachment.
struct Transmission {
  TimeNs enqueue_ns = 0;
  TimeNs send_ns = 0;
  /// The receiver of a queued packet, or the sender of a propagating one.
  NodeId peer = 0;
  PacketPhase phase = PacketPhase::kScheduled;
};

/// Schedules the next step of a packet, and keeps the packets whose next step is in a later epoch.
class PacketScheduler {
 public:
  explicit PacketScheduler(PartitionState& state) : state_(state) {}

  void schedule_packet(Event& packet, TimeNs time_ns, EventKind kind);
  void schedule_drop(Event& packet, TimeNs time_ns, Outcome outcome);
  /// Returns true, having scheduled the drop, if the packet's node fails by `until_ns`.
  bool drop_at_failure(Event& packet, TimeNs until_ns);
  void defer_packet(Event& packet, const Transmission& transmission);

  /// Moves the deferred packets to `writer`, and returns their number.
  std::uint64_t save_snapshots(SnapshotWriter& writer);

 private:
  PartitionState& state_;
  LargeVector<std::pair<Event, Transmission>> deferred_packets_;
  /// Those of `deferred_packets_`, in the same order.
  std::vector<Bytes> deferred_attachments_;
};

}  // namespace orbitwarp
