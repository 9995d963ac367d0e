// Converts between packets in memory and snapshot records of kinds kPacket and kControlPacket.
#pragma once

#include <optional>

#include "engine/core/stored_event.h"
#include "engine/partition/partition_state.h"

namespace orbitwarp {

/// A packet in flight at an epoch boundary. It has no source route, and is not marked as forwarded.
struct SuspendedPacket {
  Event packet;
  Transmission transmission;
  /// Set if the packet ends at its time.
  std::optional<Outcome> drop_reason;
};

/// Appends a snapshot record to `records`. Equal packets give equal bytes.
void append_packet_record(PartitionState& state, const SuspendedPacket& suspended, Bytes& records);
SuspendedPacket decode_packet_record(PartitionState& state, const SnapshotRecord& record);

}  // namespace orbitwarp
