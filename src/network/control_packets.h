#pragma once

#include <utility>
#include <vector>

#include "network/link_propagator.h"

namespace orbitwarp {

/// Carries the messages of router agents over links. A control packet occupies its transmitter like
/// any other, but appears in no link counter and no table.
///
/// Its Event has the sender in its key, the receiver as `destination`, and the content attached.
class ControlPackets {
 public:
  ControlPackets(PartitionState& state, LinkPropagator& propagator)
      : state_(state), propagator_(propagator) {}

  void send_message(NodeId sender, Transmitter& transmitter, TimeNs now_ns, ByteView content);
  /// Takes an event of kind kControlOffer.
  void offer_held_packet(Event& packet);
  /// Records the event of kind kControlArrival. The content is valid until the next call.
  ByteView receive_message(const Event& packet);

  void save_snapshots(SnapshotWriter& writer);
  void restore_snapshot(ByteReader& payload);

 private:
  // Each of these schedules, defers or releases the event.
  void offer_packet(Event& packet, Transmitter& transmitter);
  /// The time of `packet` is its `send_ns`.
  void transmit_packet(Event& packet, const Transmitter& transmitter);
  void defer_packet(const Event& packet);

  PartitionState& state_;
  LinkPropagator& propagator_;
  /// Orders the held packets of a router. It reaches no snapshot and no other partition.
  PacketId held_packet_count_ = 0;
  /// The packets that are queued or propagating at the end of the epoch.
  std::vector<std::pair<Event, Bytes>> deferred_packets_;
  Bytes received_content_;
};

}  // namespace orbitwarp
