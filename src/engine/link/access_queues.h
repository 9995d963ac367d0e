#pragma once

#include <map>

#include "engine/link/link_propagator.h"
#include "engine/link/queue_disciplines.h"

namespace orbitwarp {

/// Moves the packets of the transmitters with LinkEnd::kHasAccessRules. It stores those that wait
/// for a grant or in a queue discipline, and keeps those that a boundary takes back from a link.
///
/// What a queue sends depends only on its own earlier arrivals. So where nothing else can observe
/// it, its timer is late by a *lag*, and takes all packets that have become due, each at its own
/// time. The lag is shorter than the delay of the queue's links.
class AccessQueues {
 public:
  /// Takes a packet, with the time of its drop, that a full queue has dropped.
  using DropAtFullQueue = std::function<void(const Event&, const Transmitter&)>;

  AccessQueues(PartitionState& state, PacketScheduler& scheduler, LinkPropagator& propagator,
               DropAtFullQueue drop_at_full_queue)
      : state_(state),
        scheduler_(scheduler),
        propagator_(propagator),
        drop_at_full_queue_(std::move(drop_at_full_queue)) {}

  /// Follows AccessLinks::begin_epoch, and sets the flag of the links with a discipline.
  void begin_epoch();

  /// False if no transmitter ever has the flag.
  bool is_used() const { return is_used_; }
  /// No queue can still end a packet before this time.
  TimeNs get_complete_ns() const { return state_.queue.get_clock_ns() - max_lag_ns_; }

  /// Starts loading what the hops of the batch will read, and the timers among `stopped_hops`.
  void prefetch_queues(const HopBatch& batch, HopMask stopped_hops) {
    if (links_.is_used()) links_.prefetch_links(batch);
    if (!queues_.empty()) prefetch_backlogs(batch, stopped_hops);
  }

  /// Sets the `send_ns` of a hop and counts its bytes, or returns false if it needs offer_packet.
  bool try_accept_hop(HopBatch& batch, std::size_t hop) {
    Transmitter& transmitter = *batch.transmitters[hop];
    const Queue* const queue = has_disciplines_ ? find_queue(transmitter) : nullptr;
    if (queue == nullptr || queue->service != Service::kTransmitter)
      return links_.try_accept_hop(batch, hop);
    const TimeNs now_ns = batch.enqueue_ns[hop];
    Transmitter& server = *batch.queues[hop];
    if (queue->has_backlog() || server.busy_until_ns > now_ns) return false;
    const std::int32_t size_bytes = (batch.positions[hop] & kSizeMask) >> kSizeShift;
    batch.send_ns[hop] =
        server.append_packet(now_ns, compute_time(*queue, transmitter, size_bytes, now_ns));
    table_.add_sent_bytes(transmitter, size_bytes);
    return true;
  }

  /// Offers a packet at its time.
  void offer_packet(const Event& packet, Transmitter& transmitter);

  /// Executes a NodeTimer::kDequeue. Returns the packets that must be routed again, in order.
  std::vector<Event> expire_timer(const Event& timer);

  /// Ends all lags, before an epoch is interrupted at `time_ns`.
  void dequeue_packets_before(TimeNs time_ns);

  // The remaining public functions are in access_queue_snapshots.cpp.
  /// Passes the stored packets to PacketScheduler::defer_packet, and saves the queues and links.
  void save_snapshots(SnapshotWriter& writer, TimeNs time_ns);
  /// Takes a queued or stored packet of a snapshot. Returns true, having set its time and its mark,
  /// if the boundary takes it back from its link to be routed again.
  bool recall_packet(Event& packet, const Transmission& transmission) const;
  // These three take the records in any order.
  void add_recalled_packet(const Event& packet, const Transmission& transmission);
  void restore_packet(const Event& packet, const Transmission& transmission);
  void restore_subqueue(NodeId node, ByteReader& payload);
  bool is_restoring() const { return !restored_packets_.empty() || !restored_subqueues_.empty(); }
  /// Must follow the last record, and precede the first event.
  void finish_restoration() {
    if (is_restoring()) rebuild_backlogs();
  }

 private:
  using Slot = PacketStore::Slot;
  /// In place of the index of a timer's queue.
  static constexpr std::uint64_t kRecallTimer = UINT64_MAX;
  static constexpr int kLagTickBits = 16;

  /// What decides when a queue may send its next packet.
  enum class Service : std::uint8_t { kNoQueue, kTransmitter, kGrants, kRateTrace };

  /// It has the index of its transmitter, which for a shared downlink is LinkEnd::queue_index.
  struct Queue {
    /// Only for Service::kTransmitter. AccessLinks has the limits of the others.
    std::int64_t limit_bytes = 0;
    QueueDisciplines::BacklogIndex backlog_index = QueueDisciplines::kNone;
    Service service = Service::kNoQueue;
    LinkClassIndex link_class = 0;
    /// In units of 2^kLagTickBits ns.
    std::uint8_t lag_ticks = 0;
    /// AccessLinks has the rate of one of its links at least.
    bool has_link_rules : 1 = false;
    /// It is a port whose delay the routing scheme may read.
    bool is_observed : 1 = false;
    bool has_timer : 1 = false;

    bool has_backlog() const { return backlog_index != QueueDisciplines::kNone; }
  };

  struct RestoredPacket {
    Event packet;
    Transmission transmission;
    std::uint32_t queue_index = 0;
    std::uint32_t transmitter_index = 0;
  };

  Queue* find_queue(std::size_t index) {
    return index < queues_.size() && queues_[index].service != Service::kNoQueue ? &queues_[index]
                                                                                 : nullptr;
  }
  /// Null if the transmitter stores no packets.
  Queue* find_queue(const Transmitter& transmitter) {
    Queue* const own = has_own_downlinks_ ? find_queue(table_.get_index(transmitter)) : nullptr;
    return own != nullptr ? own : find_queue(transmitter.link.queue_index);
  }
  std::uint32_t get_index(const Queue& queue) const { return &queue - queues_.data(); }
  Transmitter& get_server(const Queue& queue) { return table_.get_array()[get_index(queue)]; }
  Transmitter& get_transmitter(Slot slot) {
    return table_.get_array()[store_.get_transmitter_index(slot)];
  }
  const QueueSettings& get_settings(const Queue& queue) const {
    return state_.model.link_classes[queue.link_class].queue;
  }
  bool has_packets(const Queue& queue) const {
    return queue.has_backlog() && disciplines_.get_size_bytes(queue.backlog_index) > 0;
  }
  /// For Service::kTransmitter.
  SerializationTime compute_time(const Queue& queue, const Transmitter& transmitter,
                                 std::int32_t size_bytes, TimeNs now_ns) {
    return queue.has_link_rules && links_.has_rules(transmitter)
               ? get_serialization_time(size_bytes, links_.get_rate_bps(transmitter, now_ns))
               : table_.get_queue_parameters(transmitter, size_bytes).get_time();
  }

  Service select_service(const Transmitter& transmitter) const;
  std::uint8_t compute_lag_ticks(const Transmitter& transmitter) const;
  void add_transmitter(Transmitter& transmitter, Service service);

  void prefetch_backlogs(const HopBatch& batch, HopMask stopped_hops);

  /// When the last bit leaves that the queue has passed to its link.
  TimeNs get_last_send_ns(const Queue& queue);
  bool accepts_packet(const Queue& queue, TimeNs now_ns);
  void open_backlog(Queue& queue);
  void close_backlog(Queue& queue, TimeNs now_ns);
  /// Closes a backlog that the next packet would close anyway.
  void close_idle_backlog(Queue& queue, TimeNs now_ns);
  void store_packet(Queue& queue, const Event& packet, Transmitter& transmitter);
  /// Applies the drop-tail rule of the link.
  void append_packet(const Event& packet, Transmitter& transmitter);
  void send_packet(const Event& packet, Transmitter& transmitter, TimeNs send_ns);
  /// Sends the stored packets that are due by `until_ns`.
  void dequeue_packets(Queue& queue, TimeNs until_ns);
  void publish_stored_bytes(const Queue& queue);
  /// Gives a queue with packets its timer, unless it has one.
  void start_timer(Queue& queue, NodeId sender, TimeNs now_ns);
  void schedule_timer(TimeNs time_ns, NodeId sender, NodeId receiver, std::uint64_t queue_index);

  std::vector<Event> take_recalled_packets(NodeId sender, NodeId receiver);
  void rebuild_backlogs();

  PartitionState& state_;
  TransmitterTable& table_ = state_.transmitters;
  AccessLinks& links_ = state_.access_links;
  PacketScheduler& scheduler_;
  LinkPropagator& propagator_;
  DropAtFullQueue drop_at_full_queue_;
  bool has_disciplines_ = has_queue_disciplines(state_.model.scenario);
  bool is_used_ = has_disciplines_ || links_.is_used();
  /// Some downlink has a queue that it does not share.
  bool has_own_downlinks_ = false;
  TimeNs max_lag_ns_ = 0;
  /// By the index of a transmitter, up to the last one with a queue.
  LargeVector<Queue> queues_;
  QueueDisciplines disciplines_{state_.model.scenario};
  PacketStore& store_ = disciplines_.get_store();
  /// By sender and receiver, in any order. Each entry has a timer at the boundary.
  std::map<std::pair<NodeId, NodeId>, std::vector<RestoredPacket>> recalled_packets_;
  std::vector<RestoredPacket> restored_packets_;
  /// Each with the index of its queue.
  std::vector<std::pair<std::uint32_t, QueueDisciplines::SavedSubqueue>> restored_subqueues_;
};

}  // namespace orbitwarp
