#include "engine/host/delivery_counter.h"

namespace orbitwarp {

ORBITWARP_HOT_LOOP void DeliveryCounter::count_batch() {
  EpochRecorder& recorder = state_.recorder;
  const std::size_t count = std::exchange(count_, 0);
  const HopMask acks = std::exchange(acks_, 0);
  const DeliveryHashes hashes =
      kernel_.hash_deliveries(packets_.data(), count, recorder.get_packet_sampler());
  recorder.add_packet_digest(hashes.digest);

  HopBatch::Column<TimeNs> delays_ns;
  HopMask listed = hashes.sample_candidates;
  for (std::size_t index = 0; index < count; ++index) {
    const Event& packet = *packets_[index];
    Responder& receiver = *receivers_[index];
    auto& deliveries = receiver.deliveries;
    const TimeNs delay_ns = packet.time_ns - static_cast<TimeNs>(packet.created_ns);
    delays_ns[index] = delay_ns;
    if (deliveries.history.last_delay_ns == FlowReceiver::History::kDetached) [[unlikely]] {
      recorder.record_first_delay(packet.get_flow(), packet.key % 2, delay_ns);
    }
    deliveries.add_delivery(packet.get_packet(), delay_ns, packet.size_bytes);
    if (deliveries.is_nearly_full()) [[unlikely]] {
      state_.endpoints.record_deliveries(receiver);
    }
    if (receiver.has_series) [[unlikely]] {
      listed |= HopMask{1} << index;
    }
  }
  for_each_hop(acks, [&](std::size_t index) { recorder.record_ack_delay(delays_ns[index]); });
  for_each_hop(~acks & ~HopMask{0} >> (HopBatch::kCapacity - count), [&](std::size_t index) {
    recorder.record_segment_delay(receivers_[index]->traffic_table, delays_ns[index]);
  });
  for_each_hop(listed, [&](std::size_t index) {
    packet_ends_.list_tcp_rows(*packets_[index], *receivers_[index]);
  });
}

void DeliveryCounter::count_deliveries() { count_batch(); }

}  // namespace orbitwarp
