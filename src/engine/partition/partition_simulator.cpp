#include "engine/partition/partition_simulator.h"

#include <algorithm>

#include "model/plan/routes/route_target.h"

namespace orbitwarp {
namespace {

/// False for a terminal of which the partition has at most the downlink. The state of a divided
/// router is selected piece by piece.
bool is_local_site(const UnitTable& units, NodeId node) {
  const UnitMap& map = units.get_map();
  return !map.has_divisions() || map.is_divided(node) || units.is_local(map.get_node_unit(node));
}

}  // namespace

void PartitionSimulator::begin_epoch(const PartitionEpoch& epoch) {
  epoch_ = epoch;
  state_.model.select_routing_scheme(epoch.plan->epoch);
  if (agents_ == nullptr && state_.model.distributed_scheme != nullptr) {
    agents_ = std::make_unique<RouterAgents>(state_, queues_);
    event_loop_.set_agents(*agents_);
  }
  state_.recorder.select_samples(epoch.plan->epoch);
  state_.start_ns = epoch.plan->start_ns;
  state_.end_ns = snapshot_ns_ = epoch.plan->end_ns;
  state_.resume_ns = std::max(state_.start_ns, epoch.resume_ns);
  state_.load.begin_epoch(epoch.nodes, epoch.units->host_routers);
  // A small owner imports most of its events, so long buckets cost it few late ones.
  constexpr double kSmallOwnerEventsPerSecond = 50'000;
  constexpr int kSmallOwnerBucketBits = 25;
  const bool is_small_owner =
      epoch.is_fed_by_replicas && epoch.predicted_events_per_second < kSmallOwnerEventsPerSecond;
  state_.queue.set_order({state_.model.scenario.shuffled_ties_ns, state_.model.scenario.seed});
  state_.queue.reset(state_.resume_ns, epoch.predicted_events_per_second,
                     is_small_owner ? kSmallOwnerBucketBits : CalendarQueue::kMaxBucketBits);
  schedule_recording();
  state_.units.begin_epoch(*epoch_.units, epoch_.runs_unit, epoch_.list_receivers);
  state_.transmitters.begin_epoch(*epoch.plan, epoch.nodes, state_.queue.get_bucket_ns());
  state_.next_hops.begin_epoch(*epoch.plan, epoch.previous_plan, epoch.nodes,
                               epoch.units->has_divisions());
  state_.sources.begin_epoch(*epoch.plan, epoch.nodes);
  state_.endpoints.begin_epoch(*epoch.plan, epoch.nodes);
  driver_.begin_epoch(*epoch.plan);
  exchange_.begin_epoch();
  propagator_.begin_epoch();
  event_loop_.begin_epoch(epoch.nodes);
  if (agents_ != nullptr) agents_->begin_epoch(*epoch.plan, epoch.nodes);
}

bool PartitionSimulator::run_idle_task() {
  const TimeNs clock_ns = state_.queue.get_clock_ns();
  // At the start, snapshots may still be missing.
  return clock_ns > state_.resume_ns && state_.sources.schedule_ahead(clock_ns);
}

void PartitionSimulator::schedule_recording() {
  const TimeNs interval_ns = state_.options.recording_interval_ns;
  const TimeNs elapsed_ns = state_.queue.get_clock_ns() - state_.start_ns;
  recording_ns_ = state_.start_ns + round_up(elapsed_ns + 1, interval_ns);
  if (recording_ns_ >= state_.end_ns) recording_ns_ = kInfiniteTime;
}

void PartitionSimulator::record_packet_ends() {
  packet_ends_.record_packets(queues_.get_access_queues().get_complete_ns());
  if (is_recording_due()) schedule_recording();
}

void PartitionSimulator::flush_large_output() {
  if (packet_ends_.is_filled_to(EpochRecorder::kLargeShare)) record_packet_ends();
  state_.recorder.flush_large_buffers();
}

TimeNs PartitionSimulator::take_earliest_time_ns() {
  if (has_suspended_agents() || queues_.get_access_queues().is_restoring()) return state_.resume_ns;
  // The sources know only the slice of their next packet.
  TimeNs next_ns = state_.queue.get_next_time_ns();
  if (const TimeNs slice_ns = state_.sources.get_next_time_ns(); slice_ns < next_ns) {
    state_.sources.schedule_packets(slice_ns + 1);
    next_ns = state_.queue.get_next_time_ns();
  }
  return std::min(next_ns, exchange_.take_earliest_export_ns());
}

void PartitionSimulator::start_nodes() {
  for (const NodeId node : epoch_.nodes) {
    if (!is_local_site(state_.units, node)) continue;
    state_.sources.start_site(node);
    state_.endpoints.start_site(node);
  }
}

void PartitionSimulator::restore_snapshots(ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    if (!is_local_site(state_.units, record.node)) return;
    if (record.kind == SnapshotKind::kPacket ||
        (record.kind == SnapshotKind::kControlPacket && agents_ != nullptr)) {
      restore_packet(record);
    } else if (record.kind != SnapshotKind::kPart) {
      restore_node_state(record.node, record.kind, ByteReader(record.get_payload()));
    } else if (const std::optional<Bytes> payload = snapshot_parts_.add_part(record)) {
      restore_node_state(record.node, record.get_content_kind(), ByteReader(*payload));
    }
  });
  propagator_.propagate_packets();
}

void PartitionSimulator::restore_node_state(NodeId node, SnapshotKind kind, ByteReader payload) {
  switch (kind) {
    case SnapshotKind::kPacketSources:
      return state_.sources.restore_snapshot(node, payload);
    case SnapshotKind::kFlowEndpoints:
      return state_.endpoints.restore_snapshot(node, payload);
    case SnapshotKind::kSinglePacketSource:
      return state_.sources.restore_single_source(node, payload);
    case SnapshotKind::kSingleFlowEndpoint:
      return state_.endpoints.restore_single_endpoint(node, payload);
    case SnapshotKind::kTransmitter:
      return state_.transmitters.restore_snapshot(node, payload);
    case SnapshotKind::kSetupBacklog:
      return queues_.get_setup_backlogs().restore_snapshot(node, payload);
    case SnapshotKind::kAccessLink:
      return state_.access_links.restore_snapshot(payload);
    case SnapshotKind::kSubqueue:
      return queues_.get_access_queues().restore_subqueue(node, payload);
    case SnapshotKind::kForwardingState:
      if (state_.resume_ns == state_.start_ns &&
          state_.model.scenario.schedule.changes_routing_at(epoch_.plan->epoch))
        return;
      return state_.next_hops.restore_snapshot(node, payload);
    case SnapshotKind::kRouterAgent:
      if (agents_ != nullptr) return agents_->restore_snapshot(node, payload);
      break;
    default:
      break;
  }
  throw Error("the snapshot of node {} has a record of unknown kind {}", node,
              static_cast<int>(kind));
}

bool PartitionSimulator::holds_packet(const Event& packet) const {
  const UnitMap& map = *epoch_.units;
  return !map.is_divided(packet.node) ||
         state_.units.is_local(
             packet.is_at_destination()
                 ? map.get_endpoint_unit(packet.node, get_receiving_endpoint_id(packet.key))
                 : packet.node);
}

bool PartitionSimulator::takes_packet(const Event& packet) {
  if (!epoch_.units->is_divided(packet.node)) return true;
  return packet.time_ns >= state_.end_ns ? holds_packet(packet)
                                         : state_.units.is_local(exchange_.find_unit(packet));
}

void PartitionSimulator::restore_packet(const SnapshotRecord& record) {
  auto [packet, transmission, drop_reason] = decode_packet_record(state_, record);
  if (transmission.phase == PacketPhase::kEnded) {
    if (holds_packet(packet))
      packet_ends_.restore_packet(packet, drop_reason.value_or(Outcome::kDelivered));
  } else if (transmission.phase == PacketPhase::kHeld) {
    if (takes_packet(packet)) queues_.restore_held_packet(packet, transmission);
  } else if (drop_reason) {
    if (holds_packet(packet)) scheduler_.schedule_drop(packet, packet.time_ns, *drop_reason);
  } else if (transmission.phase == PacketPhase::kScheduled ||
             transmission.phase == PacketPhase::kPending) {
    if (takes_packet(packet)) scheduler_.schedule_packet(packet);
  } else if (transmission.phase == PacketPhase::kPropagating) {
    if (takes_packet(packet)) propagator_.resume_propagation(packet, transmission);
  } else {
    resume_queued_packet(packet, transmission);
  }
}

bool PartitionSimulator::drop_at_new_failure(const Event& packet,
                                             const Transmission& transmission) {
  if (state_.resume_ns > state_.start_ns || transmission.phase == PacketPhase::kStored)
    return false;
  const TimeNs failure_ns =
      state_.model.failures.find_next_failure_ns(packet.node, state_.start_ns - 1);
  if (failure_ns > std::min(transmission.send_ns, state_.end_ns - 1)) return false;
  if (holds_packet(packet)) scheduler_.schedule_drop(packet, failure_ns, Outcome::kNodeFailed);
  return true;
}

void PartitionSimulator::resume_queued_packet(Event& packet, Transmission transmission) {
  if (drop_at_new_failure(packet, transmission)) return;
  const NodeId receiver = transmission.peer;
  const UnitId unit = epoch_.units->find_transmitter_unit(*epoch_.plan, packet.node, receiver);
  AccessQueues& access_queues = queues_.get_access_queues();
  if (state_.resume_ns == state_.start_ns && access_queues.recall_packet(packet, transmission)) {
    if (takes_packet(packet)) access_queues.add_recalled_packet(packet, transmission);
    return;
  }
  if (is_stored(transmission.phase)) {
    if (unit == kNoUnit) {
      if (holds_packet(packet))
        scheduler_.schedule_drop(packet, state_.start_ns, Outcome::kLinkDown);
    } else if (state_.units.is_local(unit)) {
      access_queues.restore_packet(packet, transmission);
    }
    return;
  }
  if (transmission.phase == PacketPhase::kQueued && unit != kNoUnit) {
    if (!state_.units.is_local(unit)) return;
    // A stored control packet lacks its `enqueue_ns`, and has met no earlier failure of its link.
    const bool lacks_time = !packet.is_flow_packet() && state_.resume_ns == state_.start_ns;
    packet.time_ns = lacks_time ? state_.start_ns - 1 : transmission.enqueue_ns;
    return propagator_.send_packet(
        packet, *state_.transmitters.find_transmitter(packet.node, receiver), transmission.send_ns);
  }
  if (!packet.is_flow_packet()) return state_.attachments.release(packet);
  transmission.phase = PacketPhase::kQueuedOnRemovedLink;
  if (transmission.send_ns >= state_.end_ns) {
    if (holds_packet(packet)) scheduler_.defer_packet(packet, transmission);
    return;
  }

  const Scenario& scenario = state_.model.scenario;
  packet.is_forwarded = scenario.handover.forward && receiver >= scenario.get_router_count() &&
                        get_access_router(*epoch_.plan, receiver) != kNoNode;
  packet.time_ns = transmission.send_ns;
  if (!packet.is_forwarded) {
    if (holds_packet(packet)) packet_ends_.end_packet(packet, Outcome::kLinkDown);
  } else if (takes_packet(packet)) {
    scheduler_.schedule_packet(packet);
  }
}

void PartitionSimulator::interrupt_epoch(TimeNs time_ns) {
  snapshot_ns_ = time_ns;
  recording_ns_ = kInfiniteTime;
  queues_.get_access_queues().dequeue_packets_before(time_ns);
  scheduler_.suspend_packets(time_ns);
  queues_.suspend_held_packets();
  state_.sources.rewind_sources(time_ns);
}

std::vector<std::uint64_t> PartitionSimulator::detach_histories() {
  packet_ends_.record_packets(state_.end_ns);
  return state_.endpoints.detach_histories();
}

std::uint64_t PartitionSimulator::save_snapshots(SnapshotWriter& writer,
                                                 const KeepsSite& keeps_site) {
  packet_ends_.record_packets(snapshot_ns_);
  queues_.get_access_queues().save_snapshots(writer, snapshot_ns_);
  state_.transmitters.save_snapshots(writer, snapshot_ns_);
  if (snapshot_ns_ < state_.end_ns) queues_.get_setup_backlogs().save_snapshots(writer);
  state_.next_hops.save_snapshots(epoch_.nodes, writer);
  // A site that stays would keep the source routes of the previous scheme.
  const bool changes_routing =
      state_.model.scenario.schedule.changes_routing_at(epoch_.plan->epoch + 1);
  const KeepsSite keeps_state = changes_routing ? [](NodeId) { return false; } : keeps_site;
  state_.sources.save_snapshots(writer, keeps_state);
  state_.endpoints.save_snapshots(writer, keeps_state);
  if (agents_ != nullptr) agents_->save_snapshots(writer, snapshot_ns_);
  return scheduler_.save_snapshots(writer);
}

void PartitionSimulator::record_totals(std::span<LinkCounters> counters) {
  recording_ns_ = kInfiniteTime;
  state_.transmitters.write_counters(counters);
  state_.sources.record_created_packets();
  state_.endpoints.record_activity();
}

}  // namespace orbitwarp
