#pragma once

#include <deque>

#include "engine/host/packet_end_recorder.h"
#include "engine/host/tcp/wire_fields.h"
#include "engine/partition/partition_state.h"

namespace orbitwarp {

inline PacketEnd make_packet_end(const Event& packet, TimeNs ended_ns, NodeId last_node,
                                 std::uint8_t hop_count, Outcome outcome) {
  return {packet.key, static_cast<TimeNs>(packet.created_ns),        ended_ns,
          last_node,  static_cast<std::uint16_t>(packet.size_bytes), hop_count,
          outcome};
}

/// Ends packets, and records them later, flow by flow.
///
/// An end is appended to the list of its range of flows. Workers differ more in their ends than in
/// their events, so several threads record the lists: those of the busiest worker then use the
/// cores of the others.
class PacketEndBuffer {
 public:
  explicit PacketEndBuffer(PartitionState& state);

  /// Ends a packet at its time and node. A control packet leaves no record.
  void end_packet(const Event& packet, Outcome outcome);

  /// Replaces end_packet for a delivered TCP packet. It leaves only its rows, if it has any,
  /// because EndpointDriver counts it.
  void deliver_tcp_packet(const Event& packet, const Responder& receiver) {
    if (packet.has_routing_header) [[unlikely]] {
      state_.attachments.release(packet);
    }
    if (!state_.options.records_output) return;
    const bool is_sampled =
        state_.recorder.is_packet_sampled(packet.get_flow(), packet.get_packet());
    if (is_sampled || receiver.has_series)
      append_end(packet, packet.time_ns, packet.node, packet.hop_count, Outcome::kDelivered);
    if (is_sampled) record_tcp_header(packet, receiver.traffic_table);
  }

  /// `packet` may still be at the sender of its last hop.
  void deliver_udp_packet(const Event& packet, TimeNs arrive_ns, std::uint8_t hop_count) {
    if (!state_.options.records_output) return;
    const NodeId site = packet.get_destination();
    const bool is_failed = state_.model.failures.is_failed(site, arrive_ns);
    append_end(packet, arrive_ns, site, hop_count,
               is_failed ? Outcome::kNodeFailed : Outcome::kDelivered);
  }

  /// True if the ends since record_packets are `share` of PartitionOptions::max_buffered_ends.
  bool is_filled_to(double share) const {
    return lists_.get_used_capacity() - retained_capacity_ >=
           share * state_.options.max_buffered_ends;
  }

  /// See ChunkedLists.
  bool prefault_memory(auto... spare_bytes) { return lists_.prefault_memory(spare_bytes...); }

  /// Records the packets that ended before `clock_ns`. No other packet may still end before it.
  void record_packets(TimeNs clock_ns);

  /// Removes the ends that record_packets has left, and passes each as a packet without a payload.
  void drain_packets(const std::function<void(const Event&, Outcome)>& visit);
  /// Takes a packet of drain_packets. Its TCP header has already been recorded.
  void restore_packet(const Event& packet, Outcome outcome) {
    if (state_.options.records_output)
      append_end(packet, packet.time_ns, packet.node, packet.hop_count, outcome);
  }

 private:
  void append_end(const Event& packet, TimeNs ended_ns, NodeId last_node, std::uint8_t hop_count,
                  Outcome outcome) {
    PacketEnd& end = lists_.append(packet.key >> key_shift_);
    // There are more lists than the hardware prefetcher follows.
    prefetch(&end + 4);
    end = make_packet_end(packet, ended_ns, last_node, hop_count, outcome);
  }

  void record_tcp_header(const Event& packet, std::uint16_t table) const;

  PartitionState& state_;
  TcpWireEncoder wire_encoder_{state_.model.scenario};
  /// Turns a packet's key into its list.
  int key_shift_;
  PacketEndLists lists_;
  std::size_t retained_capacity_ = 0;
  /// By thread.
  std::deque<PacketEndRecorder> recorders_;
};

}  // namespace orbitwarp
