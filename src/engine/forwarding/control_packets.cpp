#include "engine/forwarding/control_packets.h"

#include "model/scenario/limits.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

static_assert(kMaxFlows <= kFirstControlFlow);
static_assert(kControlHeaderBytes + kMaxControlContentBytes == kMaxPacketBytes);

void ControlPackets::send_message(NodeId sender, Transmitter& transmitter, TimeNs now_ns,
                                  ByteView content) {
  const std::uint16_t size_bytes = kControlHeaderBytes + content.size();
  if (state_.options.records_output) state_.recorder.record_control_packet(size_bytes);
  Event packet{.time_ns = now_ns,
               .node = sender,
               .size_bytes = size_bytes,
               .kind = EventKind::kControlPacket,
               .created_ns = static_cast<std::uint64_t>(now_ns)};
  packet.set_destination(transmitter.link.receiver);
  state_.attachments.attach(packet, content);
  queues_.offer_packet(packet, transmitter);
}

void ControlPackets::offer_held_packet(Event& packet) {
  queues_.offer_packet(
      packet, *state_.transmitters.find_transmitter(packet.node, packet.get_destination()));
}

ByteView ControlPackets::receive_message(const Event& packet) {
  // The agent may send while it reads, which can move the attachments.
  received_content_.swap(state_.attachments.get_attachment(packet));
  state_.attachments.release(packet);
  if (state_.options.records_output) {
    state_.recorder.record_control_arrival(hash_control_arrival(
        packet.get_control_sender(), packet.node, packet.size_bytes, packet.time_ns));
  }
  return received_content_;
}

}  // namespace orbitwarp
