#pragma once

#include <array>
#include <span>
#include <vector>

#include "engine/calendar_queue.h"
#include "engine/outbox.h"
#include "network/flow_endpoints.h"
#include "network/packet_sources.h"

namespace orbitwarp {

/// One worker's share of one epoch. All that it refers to must outlive the epoch.
struct PartitionEpoch {
  const EpochPlan* plan = nullptr;
  /// Null unless route updates take time.
  const EpochPlan* previous_plan = nullptr;
  NodeMap node_map;
  /// Sorted.
  std::span<const NodeId> nodes;
  double predicted_events_per_second = 0;
};

struct PartitionTotals {
  std::uint64_t packet_events = 0;
  /// Events that sent or ended a packet.
  std::uint64_t executed_events = 0;
  /// Hashes of the arrivals that were recorded as hops, less those that were executed.
  std::uint64_t transfer_balance = 0;
};

/// Simulates the nodes of one worker by the rules of docs/packet-rules.md.
///
/// An epoch is: begin_epoch; start_nodes or restore_snapshots; any sequence of receive_events and
/// execute_until, up to the end of the epoch; save_snapshots; and record_totals.
///
/// The sender records a hop, since it knows all the fields. A hop that arrives in a later epoch
/// travels with the snapshot of its receiver, which records it then.
class PartitionSimulator {
 public:
  /// Events for other partitions go to `outbox`. A halo worker never writes to `recorder`.
  PartitionSimulator(const NetworkModel& model, const MachineLayout& layout, PartitionIndex worker,
                     Outbox& outbox, EpochRecorder& recorder);

  void begin_epoch(const PartitionEpoch& epoch);
  /// Gives all nodes their state at time 0.
  void start_nodes();
  void restore_snapshots(ByteView records);

  /// Schedules an array of events. Throws Error if one is in the past.
  void receive_events(ByteView events);
  void execute_until(TimeNs bound_ns);
  /// Does a few microseconds of the work that later calls of execute_until would do, and returns
  /// false if there is none.
  bool run_idle_task();
  /// See LogicalProcess.
  TimeNs take_earliest_time_ns();

  /// For an owner or a replica. Returns the number of packets in the snapshots.
  std::uint64_t save_snapshots(SnapshotWriter& writer);
  /// For an owner. Writes the link counters, and records the activity of the flows.
  void record_totals(std::span<LinkCounters> counters);

  const PartitionTotals& get_totals() const { return totals_; }
  /// The most events that one router and its terminals executed in this epoch.
  std::uint64_t estimate_busiest_router_events() const;

 private:
  /// What a packet in flight is doing at an epoch boundary. The values are stored in checkpoints.
  enum class Phase : std::uint32_t {
    /// Its event is due at its node.
    kScheduled,
    kQueued,
    kQueuedOnRemovedLink,
    /// Its event is its arrival.
    kPropagating,
  };

  struct Transmission {
    TimeNs enqueue_ns = 0;
    TimeNs send_ns = 0;
    /// The receiver of a queued packet, or the sender of a propagating one.
    NodeId peer = 0;
    Phase phase = Phase::kScheduled;
  };

  /// A packet that will certainly cross its link.
  struct SentPacket {
    Event* packet;
    Transmitter* transmitter;
    Transmission transmission;
  };
  static constexpr std::size_t kMaxSentPackets = 64;

  /// `packet` is the arrival.
  static HopRecord make_hop_record(const Event& packet, const Transmission& transmission) {
    return {packet.get_packet(),
            transmission.enqueue_ns,
            transmission.send_ns,
            packet.time_ns,
            packet.get_flow(),
            transmission.peer,
            packet.node,
            packet.size_bytes,
            static_cast<std::uint8_t>(packet.hop_count - 1)};
  }

  static std::uint64_t hash_arrival(const Event& packet) {
    constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
    return (packet.time_ns * kOddMultiplier + packet.node) ^ packet.key;
  }

  void run_event_loop(TimeNs bound_ns);
  void preload_event(const Event& event) const;
  /// Returns the transmitter on the planned route of a packet, or null for any other event.
  Transmitter* resolve_event(const Event& event);

  // Each function that takes a mutable event schedules or releases it.
  void execute_event(Event& event, Transmitter* planned);
  void dispatch_event(Event& event, Transmitter* planned);
  void process_packet(Event& packet);
  void deliver_packet(Event& packet);
  void route_responses(std::span<const Event> responses);
  void offer_packet(Event& packet, Transmitter& transmitter);
  void enqueue_packet(Event& packet, Transmitter& transmitter);
  void send_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns, TimeNs send_ns);
  void send_unless_failed(Event& packet, Transmitter& transmitter, TimeNs send_ns);
  void add_sent_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns, TimeNs send_ns);
  void propagate_packets();
  /// Turns the events into arrivals, and returns those of this epoch.
  std::span<SentPacket> compute_arrivals(std::span<SentPacket> packets);
  void record_hops(std::span<const SentPacket> packets);
  void schedule_arrivals(std::span<const SentPacket> packets);
  template <typename Record, typename GetNode>
  void count_events(std::span<Record> records, GetNode get_node);
  void export_packet(Event& packet, NodeId sender);
  void end_packet(Event& packet, Outcome outcome);
  void record_ended_packets(std::size_t max_count);
  void schedule_drop(Event& packet, TimeNs time_ns, Outcome outcome);
  void schedule_packet(Event& packet, TimeNs time_ns, EventKind kind);
  void defer_packet(Event& packet, const Transmission& transmission);
  /// Returns true, having scheduled the drop, if the packet's node fails by `until_ns`.
  bool drop_at_failure(Event& packet, TimeNs until_ns);
  bool is_lost(const Event& packet, double loss_probability) const;

  void schedule_failures();
  void restore_packet(ByteReader& payload);
  void resume_queued_packet(Event& packet, Transmission transmission);

  const NetworkModel& model_;
  PartitionIndex worker_;
  bool is_owner_;
  bool checks_transfers_;
  Outbox& outbox_;
  EpochRecorder& recorder_;

  CalendarQueue queue_;
  TransmitterTable transmitters_;
  NextHopSelector next_hops_;
  PacketSources sources_;
  FlowEndpoints endpoints_;

  PartitionEpoch epoch_;
  TimeNs start_ns_ = 0;
  TimeNs end_ns_ = 0;
  /// From this time on, no rule precedes the planned route of a packet in transit.
  TimeNs planned_route_start_ns_ = 0;
  /// From this time on, such a packet also needs nothing but enqueue_packet.
  TimeNs fast_path_start_ns_ = 0;
  TimeNs earliest_export_ns_ = kInfiniteTime;
  PartitionTotals totals_;
  std::uint64_t route_lookup_count_ = 0;
  /// Hops are completed in batches, so that the processor need not wait for each one's delay.
  std::array<SentPacket, kMaxSentPackets> sent_packets_{};
  SentPacket* sent_end_ = sent_packets_.data();
  /// Ends are recorded in large batches, which share their TLB misses. The first `recorded_count_`
  /// are done.
  LargeVector<PacketRecord> ended_packets_;
  std::size_t recorded_count_ = 0;
  std::size_t max_ended_packets_;
  /// The packets whose next step is in a later epoch.
  std::vector<std::pair<Event, Transmission>> deferred_packets_;
  /// The load of each router is estimated from one event in this many: a power of two.
  std::uint64_t load_sample_period_;
  /// By router. Only the entries of this worker's routers are used.
  std::unique_ptr<std::uint64_t[]> sampled_event_counts_;
};

template <typename Record, typename GetNode>
void PartitionSimulator::count_events(std::span<Record> records, GetNode get_node) {
  for (std::size_t index = -totals_.executed_events & (load_sample_period_ - 1);
       index < records.size(); index += load_sample_period_) {
    ++sampled_event_counts_[epoch_.node_map.host_routers[get_node(records[index])]];
  }
  totals_.executed_events += records.size();
}

}  // namespace orbitwarp
