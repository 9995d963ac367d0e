// The path of a packet through a node. partition_propagation.cpp continues on the link, and
// partition_boundary.cpp has the steps between epochs.
#include "network/partition_simulator.h"

#include "base/instruction_set.h"
#include "base/random.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMaxHopCount = 255;
constexpr TimeNs kMinSourceStepNs = 2 * kMillisecond;

/// True if the event is a packet that may have a next hop.
bool is_routable(const Event& event) {
  return event.node != event.destination && event.kind <= EventKind::kRoute &&
         event.column != kUnroutableColumn && event.hop_count != kMaxHopCount;
}

bool is_delivery(const Event& event) {
  return event.kind == EventKind::kArrival && event.node == event.destination;
}

}  // namespace

void PartitionSimulator::receive_events(ByteView events) {
  for (ByteReader reader(events); !reader.is_empty();) {
    queue_.schedule(queue_.store(reader.read_value<Event>()));
  }
}

TimeNs PartitionSimulator::take_earliest_time_ns() {
  return std::min({queue_.get_next_time_ns(), sources_.get_next_time_ns(),
                   std::exchange(earliest_export_ns_, kInfiniteTime)});
}

// The fast path is inlined into this loop. Functions off that path are marked noinline.
ORBITWARP_HOT_LOOP void PartitionSimulator::run_event_loop(TimeNs bound_ns) {
  for (TimeNs step_end_ns = 0; step_end_ns < bound_ns;) {
    // Each interruption of the queue drains its pipeline, so a step covers many blocks.
    step_end_ns = std::min(bound_ns, sources_.get_next_time_ns() + kMinSourceStepNs);
    while (sources_.get_next_time_ns() < step_end_ns) sources_.schedule_next_block();
    next_hops_.copy_routes_if_due(route_lookup_count_);
    queue_.execute_until(
        step_end_ns, [this](const Event& event) { preload_event(event); },
        [this](const Event& event) { return resolve_event(event); },
        [this](Event& event, Transmitter* planned) { execute_event(event, planned); },
        [this] { propagate_packets(); });
  }
}

void PartitionSimulator::execute_until(TimeNs bound_ns) { run_event_loop(bound_ns); }

bool PartitionSimulator::run_idle_task() {
  constexpr std::size_t kEndsPerStep = 256;
  const TimeNs clock_ns = queue_.get_clock_ns();
  // At the start, snapshots may still be missing.
  if (clock_ns == start_ns_) return false;
  if (ended_packets_.size() >= recorded_count_ + kEndsPerStep) {
    record_ended_packets(2 * kEndsPerStep);
  } else if (sources_.can_schedule_ahead(clock_ns)) {
    sources_.schedule_next_block();
  } else {
    return false;
  }
  return true;
}

void PartitionSimulator::preload_event(const Event& event) const {
  if (event.is_source_routed) [[likely]] {
    transmitters_.prefetch_first(event.node);
    transmitters_.prefetch_first(event.destination);
  } else if (is_routable(event)) {
    next_hops_.prefetch_route(event);
  } else if (is_delivery(event)) {
    endpoints_.prefetch_endpoint_index(event);
  }
}

Transmitter* PartitionSimulator::resolve_event(const Event& event) {
  if (event.is_source_routed) [[likely]] {
    return transmitters_.follow_source_route(event);
  }
  if (!is_routable(event)) {
    if (is_delivery(event)) endpoints_.prefetch_endpoint(event);
    return nullptr;
  }
  if (model_.forwarder != nullptr) {
    next_hops_.prefetch_forwarder_input(event);
    return nullptr;
  }
  ++route_lookup_count_;
  Transmitter* planned = next_hops_.get_planned_transmitter(event);
  prefetch(planned);
  return planned;
}

void PartitionSimulator::execute_event(Event& event, Transmitter* planned) {
  if (planned == nullptr || event.time_ns < fast_path_start_ns_) [[unlikely]] {
    return dispatch_event(event, planned);
  }
  enqueue_packet(event, *planned);
}

[[gnu::noinline]] void PartitionSimulator::dispatch_event(Event& event, Transmitter* planned) {
  if (checks_transfers_ && event.kind == EventKind::kArrival)
    totals_.transfer_balance -= hash_arrival(event);
  if (event.time_ns >= planned_route_start_ns_) {
    if (is_delivery(event)) return deliver_packet(event);
    if (planned != nullptr) return offer_packet(event, *planned);
  }
  switch (event.kind) {
    case EventKind::kArrival:
    case EventKind::kRoute:
      return process_packet(event);
    case EventKind::kDrop:
      return end_packet(event, static_cast<Outcome>(event.outcome));
    case EventKind::kTcpTimer:
      route_responses(endpoints_.expire_timer(event));
      return queue_.release(event);
    case EventKind::kNodeFailure:
      transmitters_.clear_queues(event.node);
      return queue_.release(event);
  }
}

void PartitionSimulator::process_packet(Event& packet) {
  if (model_.failures.is_failed(packet.node, packet.time_ns)) {
    return end_packet(packet, Outcome::kNodeFailed);
  }
  if (packet.node == packet.destination) return deliver_packet(packet);
  // The packet may now leave its planned route.
  packet.is_source_routed = false;
  if (packet.hop_count == kMaxHopCount) return end_packet(packet, Outcome::kTtlExpired);
  const NextHop next_hop = next_hops_.select_next_hop(packet);
  if (next_hop.transmitter == nullptr) return end_packet(packet, next_hop.drop_reason);
  offer_packet(packet, *next_hop.transmitter);
}

inline void PartitionSimulator::deliver_packet(Event& packet) {
  route_responses(endpoints_.deliver_packet(packet));
  end_packet(packet, Outcome::kDelivered);
}

inline void PartitionSimulator::route_responses(std::span<const Event> responses) {
  for (const Event& response : responses) process_packet(queue_.store(response));
}

[[gnu::flatten]] void PartitionSimulator::offer_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = model_.link_classes[transmitter.link_class];
  const TimeNs setup_end_ns = start_ns_ + link_class.setup_ns;
  if (packet.time_ns >= setup_end_ns || !transmitter.is_new)
    return enqueue_packet(packet, transmitter);
  if (!link_class.hold_during_setup) return end_packet(packet, Outcome::kLinkSetup);
  if (!drop_at_failure(packet, setup_end_ns))
    schedule_packet(packet, setup_end_ns, EventKind::kRoute);
}

void PartitionSimulator::enqueue_packet(Event& packet, Transmitter& transmitter) {
  const LinkClass& link_class = model_.link_classes[transmitter.link_class];
  const TimeNs now_ns = packet.time_ns;
  TimeNs& busy_until_ns = transmitters_.get_busy_until_ns(transmitter);
  const TimeNs wait_ns = std::max(busy_until_ns, now_ns) - now_ns;
  if (wait_ns > transmitter.max_queue_ns) [[unlikely]] {
    if (wait_ns > link_class.max_wait_ns) {
      transmitters_.count_drop(transmitter);
      return end_packet(packet, Outcome::kQueueFull);
    }
    transmitter.max_queue_ns = wait_ns;
  }
  const TimeNs send_ns = now_ns + wait_ns + link_class.serialization_ns[packet.size_bytes];
  busy_until_ns = send_ns;
  if (transmitter.needs_checks || send_ns >= end_ns_) [[unlikely]] {
    return send_unless_failed(packet, transmitter, send_ns);
  }
  add_sent_packet(packet, transmitter, now_ns, send_ns);
}

[[gnu::noinline]] void PartitionSimulator::send_unless_failed(Event& packet,
                                                              Transmitter& transmitter,
                                                              TimeNs send_ns) {
  if (!drop_at_failure(packet, send_ns)) send_packet(packet, transmitter, packet.time_ns, send_ns);
}

void PartitionSimulator::send_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns,
                                     TimeNs send_ns) {
  if (send_ns >= end_ns_) {
    return defer_packet(packet, {enqueue_ns, send_ns, transmitter.receiver, Phase::kQueued});
  }
  const double loss_probability = model_.link_classes[transmitter.link_class].loss_probability;
  if (loss_probability > 0 && is_lost(packet, loss_probability)) {
    transmitters_.count_drop(transmitter);
    return schedule_drop(packet, send_ns, Outcome::kLinkLoss);
  }
  add_sent_packet(packet, transmitter, enqueue_ns, send_ns);
  if (send_ns + transmitters_.get_delay_ns(transmitter, send_ns) < queue_.get_bucket_end_ns())
    propagate_packets();
}

void PartitionSimulator::add_sent_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns,
                                         TimeNs send_ns) {
  SentPacket& sent = *sent_end_++;
  sent.packet = &packet;
  sent.transmitter = &transmitter;
  sent.transmission.enqueue_ns = enqueue_ns;
  sent.transmission.send_ns = send_ns;
  if (&sent == &sent_packets_.back()) [[unlikely]] {
    propagate_packets();
  }
}

[[gnu::noinline, gnu::flatten]] void PartitionSimulator::end_packet(Event& packet,
                                                                    Outcome outcome) {
  if (is_owner_) {
    ended_packets_.emplace_back(packet.get_packet(), packet.created_ns, packet.time_ns,
                                packet.get_flow(), NodeId{packet.node}, packet.size_bytes,
                                static_cast<std::uint8_t>(packet.hop_count), outcome,
                                std::uint16_t{packet.traffic_table});
    if (ended_packets_.size() == max_ended_packets_) record_ended_packets(SIZE_MAX);
    endpoints_.record_header(packet);
  }
  queue_.release(packet);
}

[[gnu::noinline]] void PartitionSimulator::record_ended_packets(std::size_t max_count) {
  const std::span pending = std::span(ended_packets_).subspan(recorded_count_);
  const std::span packets = pending.first(std::min(max_count, pending.size()));
  count_events(packets, [](const PacketRecord& packet) { return packet.last_node; });
  endpoints_.count_deliveries(packets);
  recorder_.record_packet_ends(packets);
  recorded_count_ += packets.size();
  if (recorded_count_ < ended_packets_.size()) return;
  ended_packets_.clear();
  recorded_count_ = 0;
}

[[gnu::noinline]] void PartitionSimulator::schedule_drop(Event& packet, TimeNs time_ns,
                                                         Outcome outcome) {
  packet.outcome = static_cast<std::uint32_t>(outcome);
  // resolve_event follows a source route without reading `kind`.
  packet.is_source_routed = false;
  schedule_packet(packet, time_ns, EventKind::kDrop);
}

void PartitionSimulator::schedule_packet(Event& packet, TimeNs time_ns, EventKind kind) {
  packet.time_ns = time_ns;
  packet.kind = kind;
  if (time_ns >= end_ns_) return defer_packet(packet, {});
  queue_.schedule(packet);
}

[[gnu::noinline]] bool PartitionSimulator::drop_at_failure(Event& packet, TimeNs until_ns) {
  const TimeNs failure_ns = model_.failures.find_next_failure_ns(packet.node, packet.time_ns);
  if (failure_ns > until_ns) return false;
  schedule_drop(packet, failure_ns, Outcome::kNodeFailed);
  return true;
}

[[gnu::noinline]] bool PartitionSimulator::is_lost(const Event& packet,
                                                   double loss_probability) const {
  const auto bits = draw_random_bits(model_.scenario.seed, RandomPurpose::kLinkLoss,
                                     packet.get_flow(), packet.get_packet(), packet.hop_count);
  return to_unit_interval(bits[0]) < loss_probability;
}

}  // namespace orbitwarp
