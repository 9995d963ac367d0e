#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/calendar_queue.h"
#include "network/next_hop_selector.h"
#include "network/packet_factory.h"
#include "tcp/tcp_endpoint.h"
#include "tcp/wire_fields.h"

namespace orbitwarp {

/// The endpoints at one worker's sites that receive packets: UDP sinks, both ends of a ping flow,
/// and both ends of a TCP flow.
class FlowEndpoints {
 public:
  FlowEndpoints(const NetworkModel& model, const NextHopSelector& next_hops, CalendarQueue& queue,
                EpochRecorder& recorder, bool records_output);

  void begin_epoch(TimeNs start_ns, TimeNs end_ns);
  /// Adds the endpoints of `site` as if they had received nothing.
  void start_site(NodeId site);
  void restore_snapshot(NodeId site, ByteReader& payload);

  bool has_tcp() const { return has_tcp_; }
  /// True for a TCP timer, and for a packet of a TCP flow.
  bool is_tcp(const Event& event) const {
    return has_tcp_ && get_protocol(event.traffic_table) == Protocol::kTcp;
  }
  // These two load, in this order, all that the TCP endpoint of a delivery or a timer will access.
  void prefetch_tcp_location(const Event& event) const;
  void prefetch_tcp_endpoint(const Event& event) const;

  // These two return the packets created in response, which stay valid until the next call.
  std::span<const Event> deliver_packet(const Event& packet) {
    if (get_protocol(packet.traffic_table) != Protocol::kUdp) return respond_to_packet(packet);
    return {};
  }
  std::span<const Event> expire_timer(const Event& timer);

  /// Records the transport header of a packet that ends, at any node.
  void record_header(const Event& packet) const {
    if (is_tcp(packet)) record_tcp_header(packet);
  }

  /// Updates the statistics of the receivers. Takes all packets, in the order in which they ended.
  void count_deliveries(std::span<const PacketRecord> packets);
  /// Moves the last delays into the statistics, and returns the event key of each receiver's
  /// highest packet.
  std::vector<std::uint64_t> detach_histories();
  void record_activity() const;
  void save_snapshots(SnapshotWriter& writer) const;

 private:
  struct TcpSlot {
    /// Empty for an endpoint of another protocol.
    std::optional<TcpEndpoint> endpoint;
    std::uint64_t packet_count = 0;
    /// The earliest timer event in the queue. A postponed timer leaves its event there.
    TimeNs scheduled_timer_ns = kInfiniteTime;
    std::uint64_t goodput_bytes = 0;
  };

  /// All addresses are one load away from an event, so that two stages of prefetches suffice.
  struct alignas(32) TcpLocation {
    HeapStateHint heap_state;
    std::uint32_t index;
  };

  /// The fields of an endpoint that a UDP delivery does not need.
  struct Responder {
    EndpointInfo info;
    /// Looked up when the endpoint creates its first packet of the epoch.
    std::uint32_t column = kUnroutableColumn;
    std::uint32_t packets_created = 0;
  };

  Protocol get_protocol(std::uint16_t traffic_table) const {
    return model_.scenario.traffic[traffic_table].protocol;
  }

  std::size_t count_tcp_locations() const {
    return has_tcp_ ? 2 * model_.scenario.flows.size() : 0;
  }

  const std::uint32_t& get_receiver_ordinal(FlowId flow, PacketId packet) const {
    return model_.receiver_ordinals[2 * flow + 1 - packet % 2];
  }
  std::uint32_t get_receiver_index(NodeId site, FlowId flow, PacketId packet) const {
    return first_indices_[site] + get_receiver_ordinal(flow, packet);
  }
  void prefetch_receiver_index(NodeId site, FlowId flow, PacketId packet) const {
    prefetch(&first_indices_[site]);
    prefetch(&get_receiver_ordinal(flow, packet));
  }

  /// `state` is null for start_site.
  void add_site(NodeId site, ByteReader* state);
  std::span<const Event> respond_to_packet(const Event& packet);
  Event& add_response(std::uint32_t index, const Event& cause, std::uint64_t counter);
  void consume_tcp_output(TcpLocation& location, const Event& cause);
  void schedule_timer(std::uint32_t index, NodeId site);
  void record_tcp_header(const Event& packet) const;

  const NetworkModel& model_;
  const NextHopSelector& next_hops_;
  CalendarQueue& queue_;
  EpochRecorder& recorder_;
  bool records_output_;
  bool has_tcp_;
  TimeNs start_ns_ = 0;
  TimeNs end_ns_ = 0;

  std::vector<NodeId> sites_;
  /// By node. Only the entries of this worker's sites are written.
  std::unique_ptr<std::uint32_t[]> first_indices_;
  // Parallel arrays, with the endpoints of a site adjacent. `tcp_slots_` is empty without TCP.
  LargeVector<FlowReceiver> receivers_;
  LargeVector<Responder> responders_;
  LargeVector<TcpSlot> tcp_slots_;
  Arena location_arena_;
  /// By `2 * flow + direction`. Only the entries of this worker's TCP endpoints are written.
  std::span<TcpLocation> tcp_locations_;

  TcpWireEncoder wire_encoder_{model_.scenario};
  TcpOutput tcp_output_;
  std::vector<Event> responses_;
};

}  // namespace orbitwarp
