#pragma once

#include <span>

#include "engine/partition/event_loop.h"

namespace orbitwarp {

/// One partition's share of one epoch. All that it refers to must outlive the epoch.
struct PartitionEpoch {
  const EpochPlan* plan = nullptr;
  /// Null unless route updates take time.
  const EpochPlan* previous_plan = nullptr;
  /// Sorted: the nodes of which the partition runs some unit, and the satellites of its terminals.
  std::span<const NodeId> nodes;
  const UnitMap* units = nullptr;
  RunsUnit runs_unit;
  ListUnitReceivers list_receivers;
  double predicted_events_per_second = 0;
  bool is_fed_by_replicas = false;
  /// The time of the snapshots, if that is within the epoch.
  TimeNs resume_ns = 0;
};

/// Simulates the nodes of one partition by the rules of docs/packet-rules.md.
///
/// An epoch is: begin_epoch; start_nodes or restore_snapshots; any sequence of receive_events and
/// execute_until, up to the end of the epoch; record_totals; and save_snapshots. If
/// interrupt_epoch precedes record_totals, the same sequence continues the epoch from the
/// snapshots.
class PartitionSimulator {
 public:
  /// Events for other partitions go to `outbox`.
  PartitionSimulator(const NetworkModel& model, const PartitionOptions& options, Outbox& outbox,
                     EpochRecorder& recorder)
      : state_(model, options, recorder), exchange_(state_, scheduler_, outbox) {}

  void begin_epoch(const PartitionEpoch& epoch);
  /// Starts from an empty network. At time 0, that is the true state.
  void start_nodes();
  /// Ignores the records of units that run elsewhere.
  void restore_snapshots(ByteView records);

  /// Throws Error if an event is in the past.
  void receive_events(std::span<const Event> events) { exchange_.import_packets(events); }
  void execute_until(TimeNs bound_ns) {
    queues_.get_access_queues().finish_restoration();
    if (has_suspended_agents()) agents_->resume_agents();
    event_loop_.execute_until(bound_ns);
  }
  /// Does a few microseconds of the work that later calls of execute_until would do, and returns
  /// false if there is none.
  bool run_idle_task();
  /// See ChunkedLists.
  bool prefault_memory(auto... spare_bytes) {
    return packet_ends_.prefault_memory(spare_bytes...) ||
           state_.queue.prefault_memory(spare_bytes...);
  }
  /// True once the clock has passed a multiple of PartitionOptions::recording_interval_ns, until
  /// record_packet_ends.
  bool is_recording_due() const { return state_.queue.get_clock_ns() >= recording_ns_; }
  void record_packet_ends();
  /// True if execution will soon pause to write output.
  bool is_output_nearly_full() const {
    return packet_ends_.is_filled_to(0.9) || state_.recorder.is_nearly_full();
  }
  /// Writes now the output that would otherwise cause such a pause before long.
  void flush_large_output();
  /// See LogicalProcess.
  TimeNs get_batch_interval_ns() const { return state_.queue.get_bucket_ns(); }
  TimeNs take_earliest_time_ns();

  /// Stops at `time_ns`, which is within the epoch. All earlier events of all partitions must have
  /// been executed, and all events that they sent to this one received.
  void interrupt_epoch(TimeNs time_ns);

  /// Precedes save_snapshots at the end of a time range's segment. See FlowEndpoints.
  std::vector<std::uint64_t> detach_histories();
  /// Returns what PacketScheduler::save_snapshots does. The flows of kept sites get no records.
  std::uint64_t save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site);
  /// Adds to the link counters, and records the activity of the flows.
  void record_totals(std::span<LinkCounters> counters);

  LoadSampler& get_load() { return state_.load; }
  /// See LinkPropagator.
  std::uint64_t get_packet_event_count() const { return propagator_.get_packet_event_count(); }
  /// See PacketExchange.
  std::uint64_t take_transfer_balance() { return exchange_.take_transfer_balance(); }

 private:
  void schedule_recording();
  bool has_suspended_agents() const { return agents_ != nullptr && agents_->is_suspended(); }
  void restore_node_state(NodeId node, SnapshotKind kind, ByteReader payload);
  /// True if this partition runs the unit that takes `packet` at its node and time.
  bool takes_packet(const Event& packet);
  /// True if it runs the unit that keeps or ends `packet` without routing it.
  bool holds_packet(const Event& packet) const;
  /// Drops a packet that was queued before this epoch, if its node fails before it is sent.
  bool drop_at_new_failure(const Event& packet, const Transmission& transmission);
  void restore_packet(const SnapshotRecord& record);
  void resume_queued_packet(Event& packet, Transmission transmission);

  PartitionEpoch epoch_;
  /// The end of the epoch, or the argument of interrupt_epoch.
  TimeNs snapshot_ns_ = 0;
  /// See is_recording_due.
  TimeNs recording_ns_ = kInfiniteTime;
  PartitionState state_;
  SnapshotAssembler snapshot_parts_;
  PacketEndBuffer packet_ends_{state_};
  PacketScheduler scheduler_{state_, packet_ends_};
  PacketExchange exchange_;
  LinkPropagator propagator_{state_, scheduler_, packet_ends_, exchange_};
  EndpointDriver driver_{state_, packet_ends_, exchange_};
  PacketQueues queues_{state_, scheduler_, propagator_, driver_};
  /// Null unless the routing scheme is distributed.
  std::unique_ptr<RouterAgents> agents_;
  EventLoop event_loop_{state_, queues_, propagator_, exchange_, packet_ends_, driver_};
};

}  // namespace orbitwarp
