#include "network/partition_simulator.h"

#include <algorithm>

#include "plan/routes/route_target.h"

namespace orbitwarp {
namespace {

/// The event rate for which the calendar's buckets are sized. TCP fills the queues, which spreads
/// arrivals over so many narrow buckets that appending to one misses the cache.
double choose_calendar_rate(double events_per_second, bool has_tcp) {
  constexpr double kTcpEventsPerSecond = 2e6;
  constexpr double kMaxWidening = 32;
  if (!has_tcp) return events_per_second;
  return std::clamp(kTcpEventsPerSecond, events_per_second / kMaxWidening, events_per_second);
}

}  // namespace

void PartitionSimulator::begin_epoch(const PartitionEpoch& epoch) {
  epoch_ = epoch;
  state_.start_ns = epoch.plan->start_ns;
  state_.end_ns = epoch.plan->end_ns;
  state_.load.begin_epoch(epoch.nodes, epoch.host_routers);
  state_.queue.reset(state_.start_ns, choose_calendar_rate(epoch.predicted_events_per_second,
                                                           state_.endpoints.has_tcp()));
  state_.transmitters.begin_epoch(*epoch.plan, epoch.nodes, epoch.list_receivers,
                                  state_.queue.get_bucket_ns());
  state_.next_hops.begin_epoch(*epoch.plan, epoch.previous_plan, epoch.nodes);
  state_.sources.begin_epoch(*epoch.plan);
  state_.endpoints.begin_epoch(state_.start_ns, state_.end_ns);
  propagator_.take_earliest_export_ns();
  event_loop_.begin_epoch(epoch.nodes);
  if (agents_ != nullptr) agents_->begin_epoch(*epoch.plan, epoch.nodes);
}

bool PartitionSimulator::run_idle_task() {
  constexpr std::size_t kEndsPerTask = 256;
  const TimeNs clock_ns = state_.queue.get_clock_ns();
  // At the start, snapshots may still be missing.
  if (clock_ns == state_.start_ns) return false;
  if (packet_ends_.count_unrecorded_packets() >= kEndsPerTask) {
    packet_ends_.record_packets(2 * kEndsPerTask);
  } else if (state_.sources.can_schedule_ahead(clock_ns)) {
    state_.sources.schedule_next_block();
  } else {
    return false;
  }
  return true;
}

TimeNs PartitionSimulator::take_earliest_time_ns() {
  if (has_suspended_agents()) return state_.start_ns;
  return std::min({state_.queue.get_next_time_ns(), state_.sources.get_next_time_ns(),
                   propagator_.take_earliest_export_ns()});
}

void PartitionSimulator::start_nodes() {
  for (const NodeId node : epoch_.nodes) {
    state_.sources.start_site(node);
    state_.endpoints.start_site(node);
  }
}

void PartitionSimulator::restore_snapshots(ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    ByteReader payload(record.get_payload());
    switch (record.kind) {
      case SnapshotKind::kPacketSources:
        return state_.sources.restore_snapshot(record.node, payload);
      case SnapshotKind::kFlowEndpoints:
        return state_.endpoints.restore_snapshot(record.node, payload);
      case SnapshotKind::kTransmitter:
        return state_.transmitters.restore_snapshot(record.node, payload);
      case SnapshotKind::kForwardingState:
        return state_.next_hops.restore_snapshot(record.node, payload);
      case SnapshotKind::kPacket:
        return restore_packet(payload);
      case SnapshotKind::kRouterAgent:
      case SnapshotKind::kControlPacket:
        if (agents_ != nullptr) return agents_->restore_snapshot(record);
    }
    throw Error("the snapshot of node {} has a record of unknown kind {}", record.node,
                static_cast<int>(record.kind));
  });
  propagator_.propagate_packets();
}

void PartitionSimulator::restore_packet(ByteReader& payload) {
  Event& packet = state_.queue.store(payload.read_value<Event>());
  const auto transmission = payload.read_value<Transmission>();
  packet.column = state_.next_hops.find_column(packet.node, packet.destination);
  packet.is_forwarded = false;
  if (agents_ == nullptr) {
    // Checkpoints of model version 1 have indeterminate padding in these bits.
    packet.has_routing_header = packet.has_attachment = false;
  } else if (packet.has_attachment) {
    state_.attachments.get_attachment(packet) = payload.get_remaining();
  }
  if (transmission.phase == PacketPhase::kScheduled) {
    scheduler_.schedule_packet(packet, packet.time_ns, packet.kind);
  } else if (transmission.phase == PacketPhase::kPropagating) {
    propagator_.resume_propagation(packet, transmission);
  } else {
    resume_queued_packet(packet, transmission);
  }
}

void PartitionSimulator::resume_queued_packet(Event& packet, Transmission transmission) {
  const NodeId receiver = transmission.peer;
  Transmitter* transmitter = state_.transmitters.find_transmitter(packet.node, receiver);
  if (transmission.phase == PacketPhase::kQueued && transmitter != nullptr) {
    // The packet has been routed here, so a sending terminal's lack of a route no longer applies.
    packet.column = state_.next_hops.find_column(receiver, packet.destination);
    return propagator_.send_packet(packet, *transmitter, transmission.enqueue_ns,
                                   transmission.send_ns);
  }
  transmission.phase = PacketPhase::kQueuedOnRemovedLink;
  if (transmission.send_ns >= state_.end_ns) return scheduler_.defer_packet(packet, transmission);

  const Scenario& scenario = state_.model.scenario;
  packet.is_forwarded = scenario.handover.forward && receiver >= scenario.get_router_count() &&
                        get_access_router(*epoch_.plan, receiver) != kNoNode;
  if (packet.is_forwarded)
    return scheduler_.schedule_packet(packet, transmission.send_ns, EventKind::kRoute);
  scheduler_.schedule_drop(packet, transmission.send_ns, Outcome::kLinkDown);
}

std::vector<std::uint64_t> PartitionSimulator::detach_histories() {
  packet_ends_.record_packets();
  return state_.endpoints.detach_histories();
}

std::uint64_t PartitionSimulator::save_snapshots(SnapshotWriter& writer) {
  packet_ends_.record_packets();
  state_.transmitters.save_snapshots(writer);
  state_.next_hops.save_snapshots(epoch_.nodes, writer);
  state_.sources.save_snapshots(writer);
  state_.endpoints.save_snapshots(writer);
  if (agents_ != nullptr) agents_->save_snapshots(writer);
  return scheduler_.save_snapshots(writer);
}

void PartitionSimulator::record_totals(std::span<LinkCounters> counters) const {
  state_.transmitters.write_counters(counters);
  state_.sources.record_created_packets();
  state_.endpoints.record_activity();
}

}  // namespace orbitwarp
