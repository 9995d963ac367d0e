// A packet in a snapshot record. Checkpoints have this layout and these values.
#pragma once

#include <array>
#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

struct StoredEvent {
  enum class Kind : std::uint8_t {
    kArrival,
    /// The packet is routed at `time_ns`.
    kRoute,
    /// The packet ends with `outcome` at `time_ns`.
    kDrop,
    /// A control packet whose last bit leaves at `time_ns`.
    kQueuedControl = 5,
    kControlArrival,
    /// A control packet that waits for a set-up until `time_ns`.
    kHeldControl,
  };

  TimeNs time_ns;
  std::uint64_t key;
  TimeNs created_ns;
  NodeId node : 24;
  std::uint32_t hop_count : 8;
  NodeId destination : 24;
  Kind kind : 8;
  std::uint32_t unused_column : 24;
  std::uint32_t outcome : 5;
  bool has_payload : 1;
  bool is_hop_sampled : 1;
  /// Valid only if is_phase_within_epoch.
  bool is_forwarded : 1;
  std::uint16_t size_bytes;
  std::uint16_t traffic_table : 10;
  /// Valid only in the phase kPending.
  bool has_source_route : 1;
  /// The header is the attachment if `has_payload`, and otherwise in `payload`. In checkpoints of
  /// model version 1, this bit and the next are indeterminate.
  bool has_routing_header : 1;
  /// The attachment is the rest of the record.
  bool has_attachment : 1;
  std::uint16_t padding : 3;
  /// A TcpHeader, or the `created_ns` of an echo's request and two zeros.
  std::array<std::int64_t, 3> payload;
};
static_assert(sizeof(StoredEvent) == 64);

/// What a packet in flight is doing at the time of a snapshot.
enum class PacketPhase : std::uint32_t {
  /// Its event is due at its node.
  kScheduled,
  kQueued,
  kQueuedOnRemovedLink,
  /// Its event is its arrival.
  kPropagating,
  /// It waits in a PacketStore. The low 32 bits of `send_ns` are its index among the packets of its
  /// queue, and the others the cell of a downlink.
  kStored,
  // The remaining phases occur only in a snapshot within an epoch.
  /// Its event was in the calendar queue, so any hop that leads to it has been recorded. With
  /// `has_source_route`, `enqueue_ns` and `send_ns` are the first two words of that route.
  kPending = 8,
  /// It waits for a set-up. `enqueue_ns` is its index among the packets that its node holds.
  kHeld,
  /// Its PacketEnd awaits recording.
  kEnded,
  /// As kStored.
  kStoredWithinEpoch,
};

constexpr bool is_phase_within_epoch(PacketPhase phase) { return phase >= PacketPhase::kPending; }

constexpr bool is_stored(PacketPhase phase) {
  return phase == PacketPhase::kStored || phase == PacketPhase::kStoredWithinEpoch;
}

/// Follows the StoredEvent in a snapshot record of kind kPacket, and precedes its attachment.
struct Transmission {
  TimeNs enqueue_ns = 0;
  TimeNs send_ns = 0;
  /// The receiver of a queued packet, or the sender of a propagating one.
  NodeId peer = 0;
  PacketPhase phase = PacketPhase::kScheduled;
};

}  // namespace orbitwarp
