#pragma once

#include "engine/host/packet_end_buffer.h"

namespace orbitwarp {

/// Adds delivered TCP packets to the digest, the statistics and the rows. No event depends on
/// those, so it takes a batch at a time, with vector instructions and few branches.
class DeliveryCounter {
 public:
  DeliveryCounter(PartitionState& state, PacketEndBuffer& packet_ends)
      : state_(state), packet_ends_(packet_ends) {
    packets_.fill(&padding_packet_);
  }

  /// `packet` and `receiver` must stay at their addresses until count_deliveries.
  void add_delivery(const Event& packet, Responder& receiver, bool is_ack) {
    packets_[count_] = &packet;
    receivers_[count_] = &receiver;
    acks_ |= static_cast<HopMask>(is_ack) << count_;
    if (++count_ == HopBatch::kCapacity) [[unlikely]] {
      count_deliveries();
    }
  }
  bool is_empty() const { return count_ == 0; }
  /// Requires a delivery since the last call.
  void count_deliveries();

 private:
  void count_batch();

  Event padding_packet_{};
  const VectorKernel& kernel_ = get_vector_kernel();
  PartitionState& state_;
  PacketEndBuffer& packet_ends_;
  std::size_t count_ = 0;
  HopMask acks_ = 0;
  HopBatch::Column<const Event*> packets_{};
  HopBatch::Column<Responder*> receivers_{};
};

}  // namespace orbitwarp
