#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/random_batch.h"
#include "engine/core/calendar_queue.h"
#include "engine/core/snapshot.h"
#include "engine/host/packet_factory.h"
#include "engine/host/tcp/tcp_endpoint.h"
#include "engine/host/tcp/wire_fields.h"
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

  /// What find_tagged_endpoint reads.
  const std::uint32_t* get_tcp_indices() const { return tcp_indices_.data(); }
  /// See SortedCall.
  std::uintptr_t find_tagged_endpoint(std::uint32_t id) {
    return reinterpret_cast<std::uintptr_t>(&find_responder(id)) + SortedCall::kTag;
  }
  /// Moves the endpoints whose transfers started or finished. Invalidates their addresses.
  void move_endpoints() {
    if (!moving_ids_.empty()) move_listed_endpoints();
  }
  /// Draws the send jitter of a bucket's calls, and starts loading their state.
  void prepare_calls(std::span<SortedCall> calls);
  /// The next delivery or timer is `call`, unless that is null.
  void announce_call(const SortedCall* call) { announced_call_ = call; }

  /// Executes a call of the open bucket at the clock's time, if it is a segment in order, a
  /// cumulative ACK without loss or a pacing timer. Otherwise it returns false and changes nothing.
  bool try_predicted_call(const SortedCall& call);
  /// Moves the state of the calls after `call` from the second to the first cache level.
  static void prefetch_later_calls(const SortedCall* call) {
    const char* const responder = reinterpret_cast<const char*>(call[2].tagged_endpoint);
    prefetch(call[2].event);
    prefetch(responder);
    prefetch(responder + kCacheLineBytes);
    prefetch(responder + 2 * kCacheLineBytes);
  }

  // These two schedule the packets that are created later in response, and return those that are
  // created at once. They stay valid until the next call.
  std::span<Event> deliver_packet(const Event& packet);
  std::span<Event> expire_timer(const Event& timer);

  /// Follows deliver_packet. False if record_counted_deliveries ends the packet.
  bool needs_packet_end(const Event& packet) const {
    return packet.kind != EventKind::kTcpPacket || !has_counted_delivery_;
  }
  /// Must precede the closing of the bucket. Returns the packets that need a row.
  std::span<const Event* const> record_counted_deliveries();
  /// Must precede each delivery that is not among the sorted calls.
  void reserve_deliveries(std::size_t count) {
    count += delivery_count_ + 2 * HopBatch::kCapacity;
    if (count <= delivered_packets_.size()) return;
    delivered_packets_.resize(count, &padding_event_);
    delay_samples_.resize(count);
    rtt_samples_.resize(count);
  }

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
  void record_activity();
  /// Moves the sites that are not kept for the next epoch to `writer`.
  void save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site);

 private:
  /// FlowReceiver in one cache line.
  struct alignas(kCacheLineBytes) Deliveries {
    FlowReceiver::History history;
    std::uint32_t count = 0;
    std::uint32_t reordered_count = 0;
    std::uint64_t bytes = 0;
    std::uint64_t delay_sum_ns = 0;
    std::uint64_t delay_variation_sum_ns = 0;
    TimeNs min_delay_ns = kInfiniteTime;
    TimeNs max_delay_ns = 0;
  };

  /// An endpoint of a TCP flow, or the destination of a ping flow.
  struct alignas(kCacheLineBytes) Responder {
    /// Empty for a ping flow.
    std::optional<TcpEndpoint> endpoint;
    /// For TCP, that of the next packet. Its route is traced with its first packet of the epoch.
    PacketTemplate packets;
    /// In this epoch.
    std::uint32_t packets_created = 0;
    std::uint16_t traffic_table = 0;
    /// False if PacketEndRecorder counts the deliveries of this epoch.
    bool counts_deliveries = false;
    /// try_predicted_call may apply. Each general call updates it.
    bool is_predictable = false;
    /// The earliest timer event in the queue. A postponed timer leaves its event there.
    TimeNs scheduled_timer_ns = kInfiniteTime;
    std::uint64_t goodput_bytes = 0;
    Deliveries deliveries;
  };
  static_assert(sizeof(Responder) == 3 * kCacheLineBytes);

  void count_delivery(Responder& responder, const Event& packet, bool is_data) {
    Deliveries& totals = responder.deliveries;
    const PacketId id = packet.get_packet();
    const TimeNs delay_ns = packet.time_ns - static_cast<TimeNs>(packet.created_ns);
    ++totals.count;
    totals.bytes += packet.size_bytes;
    totals.delay_sum_ns += delay_ns;
    if (is_data) {
      const TimeNs last_delay_ns = totals.history.last_delay_ns;
      totals.reordered_count += id < totals.history.highest_packet ? 1 : 0;
      totals.delay_variation_sum_ns += last_delay_ns < 0 ? 0 : std::abs(delay_ns - last_delay_ns);
      totals.min_delay_ns = std::min(totals.min_delay_ns, delay_ns);
      totals.max_delay_ns = std::max(totals.max_delay_ns, delay_ns);
    }
    totals.history = {delay_ns, std::max(totals.history.highest_packet, id)};
    if (is_data) delay_samples_[delay_count_++] = delay_ns << 16 | responder.traffic_table;
    delivered_packets_[delivery_count_++] = &packet;
  }
  FlowReceiver::History& get_history(const Responder& responder) {
    return histories_[get_receiver_index(responder.packets.position & kNodeMask,
                                         responder.packets.key ^ 1)];
  }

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
  /// In `tcp_indices_`, marks an index into `active_responders_`.
  static constexpr std::uint32_t kActiveBit = 1U << 31;
  Responder& find_responder(std::uint32_t id) {
    const std::uint32_t index = tcp_indices_[id];
    const std::array bases = {responders_.data(), active_responders_.data()};
    return bases[index / kActiveBit][index % kActiveBit];
  }
  void record_samples();
  void move_listed_endpoints();
  void deactivate_endpoints();
  void deactivate_endpoint(std::uint32_t slot);
  static Responder& get_responder(const SortedCall& call) {
    return *reinterpret_cast<Responder*>(call.tagged_endpoint - SortedCall::kTag);
  }
  /// The endpoint of a delivery or timer, and its jitter bits or null.
  std::pair<Responder&, const std::uint64_t*> take_tcp_call(const Event& event) {
    if (announced_call_ != nullptr)
      return {get_responder(*announced_call_), &announced_call_->jitter_bits};
    return {find_responder(get_tcp_endpoint_id(event)), nullptr};
  }
  void draw_jitter(std::span<SortedCall> calls);
  void consume_tcp_output(Responder& responder);
  void schedule_timer(Responder& responder);
  bool try_predicted_segment(Responder& responder, const SortedCall& call);
  bool try_predicted_send(Responder& responder, const SortedCall& call);
  void create_predicted_packet(Responder& responder, TimeNs send_ns, std::uint64_t size_bytes,
                               std::uint64_t first_word, std::uint64_t second_word);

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
  /// During a transfer, an endpoint moves here. The active ones then share few pages.
  LargeVector<Responder> active_responders_;
  /// Parallel to it: the index in `responders_`, or kNoResponder for a free slot.
  std::vector<std::uint32_t> home_indices_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<std::uint32_t> moving_ids_;
  Arena index_arena_;
  /// By `2 * flow + direction`: the index of the responder. Only the entries of this worker's TCP
  /// endpoints are written.
  std::span<std::uint32_t> tcp_indices_;

  TcpWireEncoder wire_encoder_{model_.scenario};
  RandomBatch jitter_draws_;
  const SortedCall* announced_call_ = nullptr;
  std::vector<const Responder*> senders_;
  std::size_t sender_count_ = 0;
  /// What a sender's call will read. Each call prefetches that of the next sender.
  struct SenderHint {
    const TcpTransfer* transfer = nullptr;
    std::array<const void*, 3> entries{};
  };
  std::vector<SenderHint> sender_hints_;
  const SenderHint* next_sender_hint_ = nullptr;
  std::vector<const Bbr*> bbr_states_;
  std::vector<const Responder*> general_responders_;
  TcpOutput tcp_output_;
  bool has_counted_delivery_ = false;
  // What awaits record_counted_deliveries. A sample has its traffic table in the low 16 bits.
  std::vector<const Event*> delivered_packets_;
  std::vector<std::uint64_t> delay_samples_;
  std::vector<std::uint64_t> rtt_samples_;
  std::size_t delivery_count_ = 0;
  std::size_t delay_count_ = 0;
  std::size_t rtt_count_ = 0;
  std::size_t bucket_call_count_ = 0;
  std::vector<const Event*> sampled_packets_;
  Event padding_event_{};
  const VectorKernel& kernel_ = get_vector_kernel();
  /// By traffic table: `send_jitter_ns`, or 0 if its flows need the general rules.
  std::vector<TimeNs> predicted_jitter_ns_;
  /// From this time on, the end of the epoch may limit the send jitter.
  TimeNs prediction_end_ns_ = 0;
  std::vector<Event> responses_;
};

}  // namespace orbitwarp
