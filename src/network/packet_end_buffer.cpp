#include "network/packet_end_buffer.h"

namespace orbitwarp {

[[gnu::flatten]] void PacketEndBuffer::end_packet(Event& packet, Outcome outcome) {
  if (state_.options.records_output) {
    packets_.emplace_back(packet.get_packet(), packet.created_ns, packet.time_ns, packet.get_flow(),
                          NodeId{packet.node}, packet.size_bytes,
                          static_cast<std::uint8_t>(packet.hop_count), outcome,
                          std::uint16_t{packet.traffic_table});
    if (packets_.size() == state_.options.end_batch_size) record_packets();
    state_.endpoints.record_header(packet);
  }
  state_.queue.release(packet);
}

[[gnu::noinline]] void PacketEndBuffer::record_packets(std::size_t max_count) {
  const std::span packets =
      std::span(packets_).subspan(recorded_count_, std::min(max_count, count_unrecorded_packets()));
  state_.load.count_events(packets, [](const PacketRecord& packet) { return packet.last_node; });
  state_.endpoints.count_deliveries(packets);
  state_.recorder.record_packet_ends(packets);
  recorded_count_ += packets.size();
  if (recorded_count_ < packets_.size()) return;
  packets_.clear();
  recorded_count_ = 0;
}

}  // namespace orbitwarp
