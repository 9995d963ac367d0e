#pragma once

#include "network/partition_state.h"

namespace orbitwarp {

/// Ends packets, and records them in large batches, which share their TLB misses.
class PacketEndBuffer {
 public:
  explicit PacketEndBuffer(PartitionState& state) : state_(state) {}

  /// Releases the event.
  void end_packet(Event& packet, Outcome outcome);

  std::size_t count_unrecorded_packets() const { return packets_.size() - recorded_count_; }
  void record_packets(std::size_t max_count = SIZE_MAX);

 private:
  PartitionState& state_;
  /// The first `recorded_count_` are done.
  LargeVector<PacketRecord> packets_;
  std::size_t recorded_count_ = 0;
};

}  // namespace orbitwarp
