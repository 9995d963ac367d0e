#pragma once

#include "engine/link/packet_queues.h"

namespace orbitwarp {

/// Sends and receives the messages of router agents. A control packet crosses its link like any
/// other, but appears in no link counter and no table.
///
/// Its Event has the sender in its key, the receiver as its destination, and the content attached.
class ControlPackets {
 public:
  ControlPackets(PartitionState& state, PacketQueues& queues) : state_(state), queues_(queues) {}

  void send_message(NodeId sender, Transmitter& transmitter, TimeNs now_ns, ByteView content);
  /// Takes a packet at the end of its link's set-up.
  void offer_held_packet(Event& packet);
  /// Records the arrival of a packet, and ends it. The content is valid until the next call.
  ByteView receive_message(const Event& packet);

 private:
  PartitionState& state_;
  PacketQueues& queues_;
  Bytes received_content_;
};

}  // namespace orbitwarp
