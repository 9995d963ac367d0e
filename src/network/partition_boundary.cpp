// The steps of a PartitionSimulator between epochs.
#include "network/partition_simulator.h"
#include "plan/routes/route_target.h"

namespace orbitwarp {

PartitionSimulator::PartitionSimulator(const NetworkModel& model, const MachineLayout& layout,
                                       PartitionIndex worker, Outbox& outbox,
                                       EpochRecorder& recorder)
    : model_(model),
      worker_(worker),
      is_owner_(worker < layout.owner_count),
      checks_transfers_(is_owner_ && layout.halo_count > 0),
      outbox_(outbox),
      recorder_(recorder),
      transmitters_(model),
      next_hops_(model, transmitters_),
      sources_(model, next_hops_, queue_, recorder),
      endpoints_(model, next_hops_, queue_, recorder, is_owner_),
      max_ended_packets_(std::max<std::size_t>(32768 / layout.owner_count, 256)),
      // One router can match the load of a worker only if there are many workers.
      load_sample_period_(is_owner_ && layout.owner_count * layout.machine_count > 32 ? 128 : 1024),
      sampled_event_counts_(
          std::make_unique_for_overwrite<std::uint64_t[]>(model.scenario.get_router_count())) {}

void PartitionSimulator::begin_epoch(const PartitionEpoch& epoch) {
  epoch_ = epoch;
  start_ns_ = epoch.plan->start_ns;
  end_ns_ = epoch.plan->end_ns;
  const TimeNs setup_end_ns =
      start_ns_ + std::ranges::max_element(model_.link_classes, {}, &LinkClass::setup_ns)->setup_ns;
  totals_ = {};
  route_lookup_count_ = 0;
  earliest_export_ns_ = kInfiniteTime;
  deferred_packets_.clear();
  for (const NodeId node : epoch.nodes)
    sampled_event_counts_[epoch.node_map.host_routers[node]] = 0;

  queue_.reset(start_ns_, epoch.predicted_events_per_second);
  transmitters_.begin_epoch(*epoch.plan, epoch.nodes, epoch.node_map, worker_,
                            queue_.get_bucket_ns());
  next_hops_.begin_epoch(*epoch.plan, epoch.previous_plan, epoch.nodes);
  sources_.begin_epoch(*epoch.plan);
  endpoints_.begin_epoch(end_ns_);
  const bool has_failure = model_.failures.has_failure_during(start_ns_, end_ns_);
  planned_route_start_ns_ = has_failure ? kInfiniteTime : next_hops_.get_convergence_ns();
  fast_path_start_ns_ =
      checks_transfers_ ? kInfiniteTime : std::max(planned_route_start_ns_, setup_end_ns);
  if (has_failure) schedule_failures();
}

void PartitionSimulator::schedule_failures() {
  for (const NodeId node : epoch_.nodes) {
    for (const Downtime* failure : model_.failures.get_failures(node)) {
      if (failure->start_ns < start_ns_ || failure->start_ns >= end_ns_) continue;
      queue_.schedule(queue_.store(
          {.time_ns = failure->start_ns, .node = node, .kind = EventKind::kNodeFailure}));
    }
  }
}

void PartitionSimulator::start_nodes() {
  for (const NodeId node : epoch_.nodes) {
    sources_.start_site(node);
    endpoints_.start_site(node);
  }
}

void PartitionSimulator::restore_snapshots(ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    ByteReader payload(record.get_payload());
    switch (record.kind) {
      case SnapshotKind::kPacketSources:
        return sources_.restore_snapshot(record.node, payload);
      case SnapshotKind::kFlowEndpoints:
        return endpoints_.restore_snapshot(record.node, payload);
      case SnapshotKind::kTransmitter:
        return transmitters_.restore_snapshot(record.node, payload);
      case SnapshotKind::kForwardingState:
        return next_hops_.restore_snapshot(record.node, payload);
      case SnapshotKind::kPacket:
        return restore_packet(payload);
    }
    throw Error("the snapshot of node {} has a record of unknown kind {}", record.node,
                static_cast<int>(record.kind));
  });
  propagate_packets();
}

void PartitionSimulator::restore_packet(ByteReader& payload) {
  Event& packet = queue_.store(payload.read_value<Event>());
  const auto transmission = payload.read_value<Transmission>();
  packet.column = next_hops_.find_column(packet.node, packet.destination);
  packet.is_forwarded = false;
  if (transmission.phase == Phase::kScheduled) {
    schedule_packet(packet, packet.time_ns, packet.kind);
  } else if (transmission.phase == Phase::kPropagating) {
    if (packet.time_ns >= end_ns_) return defer_packet(packet, transmission);
    if (is_owner_) {
      const HopRecord hop = make_hop_record(packet, transmission);
      recorder_.record_hop(hop, packet.is_hop_sampled);
      ++totals_.packet_events;
      if (checks_transfers_) totals_.transfer_balance += hash_arrival(packet);
    }
    // Every worker that runs the receiver has its own copy of the snapshot.
    queue_.schedule(packet);
  } else {
    resume_queued_packet(packet, transmission);
  }
}

void PartitionSimulator::resume_queued_packet(Event& packet, Transmission transmission) {
  const NodeId receiver = transmission.peer;
  Transmitter* transmitter = transmitters_.find_transmitter(packet.node, receiver);
  if (transmission.phase == Phase::kQueued && transmitter != nullptr) {
    // The packet has been routed here, so a sending terminal's lack of a route no longer applies.
    packet.column = next_hops_.find_column(receiver, packet.destination);
    return send_packet(packet, *transmitter, transmission.enqueue_ns, transmission.send_ns);
  }
  transmission.phase = Phase::kQueuedOnRemovedLink;
  if (transmission.send_ns >= end_ns_) return defer_packet(packet, transmission);

  const Scenario& scenario = model_.scenario;
  packet.is_forwarded = scenario.handover.forward && receiver >= scenario.get_router_count() &&
                        get_access_router(*epoch_.plan, receiver) != kNoNode;
  if (packet.is_forwarded) return schedule_packet(packet, transmission.send_ns, EventKind::kRoute);
  schedule_drop(packet, transmission.send_ns, Outcome::kLinkDown);
}

void PartitionSimulator::defer_packet(Event& packet, const Transmission& transmission) {
  // Routes end with the epoch.
  packet.is_source_routed = false;
  if (!packet.has_payload) packet.payload = {};
  if (is_owner_ || epoch_.node_map.has_replicas())
    deferred_packets_.emplace_back(packet, transmission);
  queue_.release(packet);
}

std::uint64_t PartitionSimulator::save_snapshots(SnapshotWriter& writer) {
  record_ended_packets(SIZE_MAX);
  transmitters_.save_snapshots(writer);
  next_hops_.save_snapshots(epoch_.nodes, writer);
  sources_.save_snapshots(writer);
  endpoints_.save_snapshots(writer);
  for (const auto& deferred : deferred_packets_) {
    writer.write_record(deferred.first.node, SnapshotKind::kPacket, [&](Bytes& payload) {
      append_value(payload, deferred.first);
      append_value(payload, deferred.second);
    });
  }
  return deferred_packets_.size();
}

void PartitionSimulator::record_totals(std::span<LinkCounters> counters) {
  transmitters_.write_counters(counters);
  sources_.record_created_packets();
  endpoints_.record_activity();
}

std::uint64_t PartitionSimulator::estimate_busiest_router_events() const {
  std::uint64_t sample_count = 0;
  for (const NodeId node : epoch_.nodes) {
    sample_count =
        std::max(sample_count, sampled_event_counts_[epoch_.node_map.host_routers[node]]);
  }
  return sample_count * load_sample_period_;
}

}  // namespace orbitwarp
