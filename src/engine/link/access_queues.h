#pragma once

#include <map>

#include "engine/link/link_propagator.h"

namespace orbitwarp {

/// Moves the packets of the transmitters with LinkEnd::kHasAccessRules off the batch path. It keeps
/// those that wait for a grant, and those that a boundary takes back from a terminal's link.
class AccessQueues {
 public:
  AccessQueues(PartitionState& state, PacketScheduler& scheduler, LinkPropagator& propagator)
      : state_(state), scheduler_(scheduler), propagator_(propagator) {}

  /// Offers a packet at its time. Returns false, and leaves it to the caller, if the queue is full.
  bool offer_packet(Event& packet, Transmitter& transmitter);

  /// Executes a NodeTimer::kDequeue. Returns the packets that must be routed again, in order.
  std::vector<Event> expire_timer(const Event& timer);

  /// Passes the stored packets to PacketScheduler::defer_packet, and saves the links.
  void save_snapshots(SnapshotWriter& writer, TimeNs time_ns);
  /// Takes a queued or stored packet of a snapshot. Returns true, having set its time and its mark,
  /// if the boundary takes it back from its link to be routed again.
  bool recall_packet(Event& packet, const Transmission& transmission) const;
  /// Takes a recalled packet, or one that stays stored, in any order.
  void add_restored_packet(const Event& packet, const Transmission& transmission, bool is_recalled);

 private:
  struct RestoredPacket {
    Event packet;
    Transmission transmission;
    bool is_recalled = false;
  };

  void send_packet(Event& packet, Transmitter& transmitter, TimeNs send_ns);
  /// Grants stored packets for as long as the current frame allows.
  void dequeue_packets(Transmitter& transmitter, NodeId sender, TimeNs now_ns);
  void schedule_next_request(const Transmitter& transmitter, NodeId sender, TimeNs now_ns);
  void schedule_timer(TimeNs time_ns, NodeId sender, NodeId receiver);

  PartitionState& state_;
  AccessLinks& links_ = state_.access_links;
  PacketScheduler& scheduler_;
  LinkPropagator& propagator_;
  PacketStore store_;
  /// By sender and receiver, in any order. Each entry has a timer at the time of the snapshot.
  std::map<std::pair<NodeId, NodeId>, std::vector<RestoredPacket>> restored_packets_;
};

}  // namespace orbitwarp
