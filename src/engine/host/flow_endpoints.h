#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/core/calendar_queue.h"
#include "engine/core/snapshot.h"
#include "engine/host/packet_factory.h"
#include "engine/host/tcp/tcp_endpoint.h"
#include "engine/host/tcp/wire_fields.h"
#include "engine/host/tcp_batch.h"
#include "results/statistics/epoch_recorder.h"

namespace orbitwarp {

/// The endpoints at one worker's sites that receive packets: UDP sinks, both ends of a ping flow,
/// and both ends of a TCP flow.
class FlowEndpoints {
 public:
  FlowEndpoints(const NetworkModel& model, CalendarQueue& queue, EpochRecorder& recorder,
                bool records_output);

  void begin_epoch(const EpochPlan& plan);
  /// Adds the endpoints of `site` as if they had received nothing.
  void start_site(NodeId site);
  void restore_snapshot(NodeId site, ByteReader& payload);

  /// Starts loading what begin_tcp_batch reads for a delivery or a timer.
  void prefetch_tcp_index(const Event& event) const {
    prefetch(&tcp_indices_[get_tcp_endpoint_id(event)]);
  }
  /// Announces the next TCP deliveries and timers. See TcpBatch.
  void begin_tcp_batch(std::span<const Event* const> events);

  // These two schedule the packets that are created later in response, and return those that are
  // created at once. They stay valid until the next call.
  std::span<Event> deliver_packet(const Event& packet);
  std::span<Event> expire_timer(const Event& timer);

  /// Takes a TCP packet that ends, at any node.
  void record_tcp_header(const Event& packet) const;

  /// That of the receiver of a delivered packet.
  FlowReceiver::History& get_history(const PacketEnd& packet) {
    return histories_[get_receiver_index(packet.last_node, packet.key)];
  }
  /// Starts loading what get_history needs to find it.
  void prefetch_history_index(const PacketEnd& packet) const {
    prefetch(&first_indices_[packet.last_node]);
    prefetch(&get_receiver_ordinal(packet.key));
  }
  /// Moves the last delays into the statistics, and returns the event key of each receiver's
  /// highest packet.
  std::vector<std::uint64_t> detach_histories();
  void record_activity() const;
  /// Moves the sites that are not kept for the next epoch to `writer`.
  void save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site);

 private:
  /// An endpoint of a TCP flow, or the destination of a ping flow.
  struct alignas(kCacheLineBytes) Responder {
    /// Empty for a ping flow.
    std::optional<TcpEndpoint> endpoint;
    /// For TCP, that of the next packet. Its route is traced with its first packet of the epoch.
    PacketTemplate packets;
    /// In this epoch.
    std::uint32_t packets_created = 0;
    std::uint16_t traffic_table = 0;
    /// The earliest timer event in the queue. A postponed timer leaves its event there.
    TimeNs scheduled_timer_ns = kInfiniteTime;
    std::uint64_t goodput_bytes = 0;
  };

  static constexpr std::uint32_t kNoResponder = std::numeric_limits<std::uint32_t>::max();

  const std::uint32_t& get_receiver_ordinal(std::uint64_t packet_key) const {
    return model_.receiver_ordinals[2 * (packet_key >> kPacketIdBits) + 1 - packet_key % 2];
  }
  std::uint32_t get_receiver_index(NodeId site, std::uint64_t packet_key) const {
    return first_indices_[site] + get_receiver_ordinal(packet_key);
  }

  /// `state` is null for start_site.
  void add_site(NodeId site, ByteReader* state);
  /// Takes each responder at the start of the epoch.
  void begin_responder(Responder& responder);
  void save_endpoint(std::size_t index, Bytes& payload) const;
  /// Counts the packets that `responder` is about to create, and gives it its route.
  void prepare_responses(Responder& responder, std::size_t count) const;
  void trace_route(Responder& responder) const;
  Event& create_response(const PacketTemplate& fields, TimeNs time_ns);
  void prefetch_tcp_endpoint(std::uint32_t id, std::size_t stage) const;
  const std::uint64_t* take_tcp_call(TimeNs time_ns, std::uint32_t id);
  void consume_tcp_output(Responder& responder);
  void schedule_timer(Responder& responder);

  const NetworkModel& model_;
  CalendarQueue& queue_;
  EpochRecorder& recorder_;
  bool records_output_;
  const EpochPlan* plan_ = nullptr;

  /// With the number of their endpoints.
  std::vector<std::pair<NodeId, std::uint32_t>> sites_;
  /// By node. Only the entries of this worker's sites are written.
  std::unique_ptr<std::uint32_t[]> first_indices_;
  // Parallel arrays, with the endpoints of a site adjacent.
  LargeVector<FlowReceiver::History> histories_;
  std::vector<std::uint32_t> responder_indices_;
  LargeVector<Responder> responders_;
  Arena index_arena_;
  /// By `2 * flow + direction`: the index of the responder. Only the entries of this worker's TCP
  /// endpoints are written.
  std::span<std::uint32_t> tcp_indices_;

  TcpWireEncoder wire_encoder_{model_.scenario};
  TcpBatch tcp_batch_{model_.scenario.seed};
  TcpOutput tcp_output_;
  std::vector<Event> responses_;
};

}  // namespace orbitwarp
