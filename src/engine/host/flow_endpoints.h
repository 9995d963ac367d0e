#pragma once

#include <memory>
#include <span>
#include <unordered_set>
#include <vector>

#include "engine/core/calendar_queue.h"
#include "engine/core/snapshot.h"
#include "engine/host/responder.h"
#include "engine/units/unit_table.h"
#include "results/statistics/epoch_recorder.h"

namespace orbitwarp {

/// Stores the endpoints at one worker's sites that receive packets: UDP sinks, both ends of a ping
/// flow, and both ends of a TCP flow. Of a divided router, it has only those of local units.
class FlowEndpoints {
 public:
  FlowEndpoints(const NetworkModel& model, UnitTable& units, CalendarQueue& queue,
                EpochRecorder& recorder, bool records_output);

  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes);
  /// Adds the endpoints of `site` as if they had received nothing.
  void start_site(NodeId site);
  void restore_snapshot(NodeId site, ByteReader& payload);
  void restore_single_endpoint(NodeId site, ByteReader& payload);

  /// What find_tcp_responder reads, by endpoint id.
  const std::uint32_t* get_tcp_indices() const { return tcp_indices_.data(); }
  /// A local copy stays in registers during a loop. It is valid until move_endpoints.
  struct TcpTable {
    const std::uint32_t* indices;
    /// The idle responders and the active ones.
    std::array<Responder*, 2> arrays;

    /// `id` is `2 * flow + direction`.
    Responder& find_responder(std::uint32_t id) const {
      return arrays[indices[id] / kActiveBit][indices[id] % kActiveBit];
    }
  };
  TcpTable get_tcp_table() {
    return {tcp_indices_.data(), {responders_.data(), active_responders_.data()}};
  }
  Responder& find_tcp_responder(std::uint32_t id) { return get_tcp_table().find_responder(id); }
  Responder& find_ping_responder(const Event& request) {
    return responders_[responder_indices_[get_receiver_index(request.node, request.key)]];
  }

  /// During a transfer, a TCP responder is *active*, and is stored apart from the idle majority.
  /// The active ones then share few pages. Takes one whose `is_active` is out of date.
  void request_move(const Responder& responder);
  /// Applies those requests, and invalidates the addresses of responders.
  void move_endpoints() {
    if (!moving_ids_.empty()) move_requested_endpoints();
  }

  /// Makes sure that a timer event is due by `timer_ns`, which is that of the TCP endpoint.
  void schedule_timer(Responder& responder, TimeNs timer_ns) {
    // A timer of a later epoch is scheduled when that begins.
    if (timer_ns < std::min(responder.scheduled_timer_ns, plan_->end_ns))
      add_timer_event(responder, timer_ns);
  }
  /// Moves the totals of `responder.deliveries` into the statistics.
  void record_deliveries(Responder& responder);

  /// That of the receiver of a delivered packet, unless that is a TCP packet.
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
  static constexpr std::uint32_t kNoResponder = std::numeric_limits<std::uint32_t>::max();
  /// In `responder_indices_`, marks an endpoint that runs in another worker.
  static constexpr std::uint32_t kAbsent = kNoResponder - 1;
  /// In `tcp_indices_`, marks an index into `active_responders_`.
  static constexpr std::uint32_t kActiveBit = 1U << 31;

  const std::uint32_t& get_receiver_ordinal(std::uint64_t packet_key) const {
    return model_.receiver_ordinals[get_receiving_endpoint_id(packet_key)];
  }
  std::uint32_t get_receiver_index(NodeId site, std::uint64_t packet_key) const {
    return first_indices_[site] + get_receiver_ordinal(packet_key);
  }

  /// `state` is null for start_site.
  void add_site(NodeId site, ByteReader* state);
  void allocate_site(NodeId site);
  /// Sets the allocated endpoint `ordinal` of `site`, and reads its `state` even if it is absent.
  void start_endpoint(NodeId site, std::size_t ordinal, ByteReader* state);
  /// The endpoints of `site` start at `first_index`.
  void save_site(NodeId site, std::size_t first_index, SnapshotWriter& writer);
  /// Takes each responder at the start of the epoch.
  void begin_responder(Responder& responder);
  void save_endpoint(std::size_t index, Bytes& payload);
  /// Null unless the endpoint at `index` belongs to a TCP flow. No responder may be active.
  Responder* find_tcp_responder_at(std::size_t index);
  FlowReceiver::History& get_history_at(std::size_t index);
  void add_timer_event(Responder& responder, TimeNs timer_ns);
  void create_timer_event(const Responder& responder, TimeNs time_ns, PacketId packet_id);
  void schedule_notice(const Responder& responder);
  void move_requested_endpoints();
  void activate_responder(std::uint32_t home_index);
  void deactivate_responder(std::uint32_t slot);
  void deactivate_responders();

  const NetworkModel& model_;
  UnitTable& units_;
  CalendarQueue& queue_;
  EpochRecorder& recorder_;
  bool records_output_;
  const EpochPlan* plan_ = nullptr;

  /// With the number of their endpoints.
  std::vector<std::pair<NodeId, std::uint32_t>> sites_;
  /// The sites that restore_single_endpoint has allocated in this epoch.
  std::unordered_set<NodeId> assembled_sites_;
  /// By node. Only the entries of this worker's sites are written.
  std::unique_ptr<std::uint32_t[]> first_indices_;
  // Parallel arrays, with the endpoints of a site adjacent. A TCP endpoint has its history in its
  // responder instead.
  LargeVector<FlowReceiver::History> histories_;
  std::vector<std::uint32_t> responder_indices_;
  LargeVector<Responder> responders_;
  LargeVector<Responder> active_responders_;
  /// Parallel to `active_responders_`: the index in `responders_`, or kNoResponder for a free slot.
  std::vector<std::uint32_t> home_indices_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<std::uint32_t> moving_ids_;
  Arena index_arena_;
  /// By `2 * flow + direction`: the index of the responder. Only the entries of this worker's TCP
  /// endpoints are written.
  std::span<std::uint32_t> tcp_indices_;
};

}  // namespace orbitwarp
