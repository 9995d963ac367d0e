// The kinds of event alternate unpredictably, so each loop lists the events for the next one
// instead of branching.
#include "engine/forwarding/bucket_router.h"

namespace orbitwarp {
namespace {

/// True if the event is a packet that may have a next hop.
bool is_routable(const Event& event) {
  return event.is_flow_packet() && !event.is_at_destination() && event.hop_count != kMaxHopCount;
}

}  // namespace

inline Transmitter& BucketRouter::look_up_route(const Event& event) {
  NextHopSelector& next_hops = state_.next_hops;
  const NetworkModel& model = state_.model;
  Transmitter* transmitter = nullptr;
  ++route_lookup_count_;
  if (!next_hops.is_converged(event.time_ns)) {
    if (model.forwarder == nullptr && agents_ == nullptr)
      transmitter = next_hops.find_converging_transmitter(event);
  } else if (const NodeId target = next_hops.get_target(event); target == kNoNode) {
    return unplanned_;
  } else if ((model.unconditional_forwarder != nullptr || event.has_routing_header) &&
             next_hops.is_in_transit(event, target)) {
    return undecided_;
  } else {
    transmitter = next_hops.get_planned_transmitter(event, target);
  }
  return transmitter == nullptr ? unplanned_ : *transmitter;
}

ORBITWARP_HOT_LOOP void BucketRouter::look_up_routes(std::span<Event* const> events,
                                                     std::span<const std::uint32_t> indices) {
  state_.next_hops.copy_routes_if_due(route_lookup_count_);
  // Routable packets fill the list from the front, and other events from the back.
  std::uint32_t* const list = selected_indices_.data();
  std::size_t routable_count = 0;
  std::size_t other_start = indices.size();
  for (const std::uint32_t index : indices) {
    const std::size_t is_packet = is_routable(*events[index]) ? 1 : 0;
    list[routable_count] = list[other_start - 1] = index;
    routable_count += is_packet;
    other_start -= 1 - is_packet;
  }
  const std::span packets(list, routable_count);
  const std::span others(list + routable_count, list + indices.size());

  for (const std::uint32_t index : others) transmitters_[index] = &unplanned_;
  for (const std::uint32_t index : packets) state_.next_hops.prefetch_target(*events[index]);
  if (state_.model.unconditional_forwarder == nullptr) {
    for (const std::uint32_t index : packets) state_.next_hops.prefetch_route(*events[index]);
  }
  for (const std::uint32_t index : packets) transmitters_[index] = &look_up_route(*events[index]);
}

void BucketRouter::find_tcp_endpoints(const UnsortedEvents& bucket) {
  FlowEndpoints& endpoints = state_.endpoints;
  endpoints.move_endpoints();
  Transmitter** const transmitters = transmitters_.data();
  const std::uint32_t* const ids = bucket.endpoint_ids;
  const FlowEndpoints::TcpTable table = endpoints.get_tcp_table();
  for (const std::uint32_t index : bucket.call_indices)
    transmitters[index] = cast_endpoint(&table.find_responder(ids[index]));
}

void BucketRouter::list_likely_late_calls() {
  constexpr std::uint32_t kFlags = LinkEnd::kIsLocal | LinkEnd::kNeedsChecks;
  const std::span events = state_.queue.get_sorted_events().events;
  std::uint32_t* const positions = selected_indices_.data();
  std::size_t count = 0;
  for (std::size_t position = 0; position < events.size(); ++position) {
    positions[count] = position;
    count += (sorted_transmitters_[position]->link.flags & kFlags) == kFlags ? 1 : 0;
  }
  for (const std::uint32_t position : std::span(positions, count)) {
    const Event& packet = *events[position];
    if (packet.kind != EventKind::kTcpPacket ||
        packet.get_destination() != sorted_transmitters_[position]->link.receiver) {
      continue;
    }
    likely_late_calls_.push_back(get_tcp_endpoint_id(packet));
    prefetch(state_.endpoints.get_tcp_indices() + likely_late_calls_.back());
  }
}

void BucketRouter::list_likely_decisions() {
  const std::span events = state_.queue.get_sorted_events().events;
  const TransmitterTable& table = state_.transmitters;
  // An earlier packet of the bucket may make a transmitter busy. This hash set finds most of those.
  std::array<std::uint8_t, 2048> tags{};
  Transmitter* const* const transmitters = sorted_transmitters_.data();
  std::uint32_t* const positions = selected_indices_.data();
  // Two loops, so that no store's address depends on a cache miss.
  for (std::size_t position = 0; position < events.size(); ++position) {
    const Transmitter& planned = *transmitters[position];
    const std::size_t line = reinterpret_cast<std::uintptr_t>(&planned) / sizeof planned;
    const std::uint8_t tag = line / tags.size() | 128;
    const int is_repeated = static_cast<int>(std::exchange(tags[line % tags.size()], tag) == tag);
    positions[position] =
        static_cast<int>(table.needs_decision(planned, events[position]->time_ns)) |
        (is_repeated & static_cast<int>(planned.bypass_kind == BypassKind::kIdleOnly));
  }
  std::size_t count = 0;
  for (std::size_t position = 0; position < events.size(); ++position) {
    const std::uint32_t is_listed = positions[position];
    positions[count] = position;
    count += is_listed;
  }
  likely_decisions_ = {positions, count};
  for (const std::uint32_t position : likely_decisions_) {
    state_.next_hops.prefetch_target(*events[position]);
    if (agents_ != nullptr) agents_->prefetch_addresses(events[position]->node);
  }
  prefetched_count_ = 0;
  prefetch_decisions();
}

void BucketRouter::prefetch_decisions() {
  constexpr std::size_t kDistance = 6;
  const SortedEvents& sorted = state_.queue.get_sorted_events();
  for (; prefetched_count_ < likely_decisions_.size() &&
         (prefetched_count_ < kDistance ||
          likely_decisions_[prefetched_count_ - kDistance] < sorted.position);
       ++prefetched_count_) {
    const Event& packet = *sorted.events[likely_decisions_[prefetched_count_]];
    if (agents_ != nullptr) {
      agents_->prefetch_router(packet.node);
    } else {
      state_.next_hops.prefetch_forwarder_input(packet.node, state_.next_hops.get_target(packet));
    }
  }
}

void BucketRouter::follow_steps(const UnsortedEvents& bucket) {
  Transmitter* const array = state_.transmitters.get_array();
  const std::uint32_t* const first_indices = state_.transmitters.get_first_indices();
  Transmitter** const transmitters = transmitters_.data();
  const std::uint32_t* const nodes = bucket.step_nodes;
  const std::uint32_t* const offsets = bucket.step_offsets;
#pragma GCC unroll 8
  for (std::size_t index = 0, count = bucket.events.size(); index < count; ++index)
    transmitters[index] = array + (first_indices[nodes[index]] + offsets[index]);
}

void BucketRouter::open_bucket() {
  const UnsortedEvents bucket = state_.queue.open_bucket(state_.transmitters.get_first_indices(),
                                                         state_.endpoints.get_tcp_indices());
  const std::span events = bucket.events;
  std::span unrouted_indices = bucket.unrouted_indices;
  likely_decisions_ = {};
  likely_late_calls_.clear();
  if (events.empty()) return;
  if (events.size() > all_indices_.size()) {
    transmitters_.resize(events.size() + VectorKernel::kPadding, &unplanned_);
    sorted_transmitters_.resize(events.size() + 2 * HopBatch::kCapacity, &unplanned_);
    selected_indices_.resize(events.size());
    while (all_indices_.size() < events.size()) all_indices_.push_back(all_indices_.size());
  }
  follow_steps(bucket);
  const TimeNs end_ns = state_.queue.get_bucket_end_ns();
  if (!state_.next_hops.follows_source_routes(end_ns - state_.queue.get_bucket_ns()) ||
      !state_.next_hops.follows_source_routes(end_ns - 1)) {
    // The bytes of a packet must not depend on its bucket, since twins compare them.
    for (Event* event : events)
      event->has_source_route &= state_.next_hops.follows_source_routes(event->time_ns);
    unrouted_indices = std::span(all_indices_).first(events.size());
  }
  if (!unrouted_indices.empty()) look_up_routes(events, unrouted_indices);
  find_tcp_endpoints(bucket);
  state_.queue.sort_bucket(transmitters_.data(), sorted_transmitters_.data());
  sorted_transmitters_[state_.queue.get_sorted_events().events.size()] = &unplanned_;
  if (has_tcp_ && state_.transmitters.has_short_links()) list_likely_late_calls();
  if (state_.model.has_packet_decisions) list_likely_decisions();
}

Transmitter& BucketRouter::find_transmitter(Event& event) {
  if (!state_.next_hops.follows_source_routes(event.time_ns)) event.has_source_route = false;
  const std::uint32_t code = event.get_route_code(event.hop_count);
  if (code < kDownlinkCode) return state_.transmitters.get_first(event.node)[code];
  if (code == kDownlinkCode) return *state_.transmitters.get_downlink(event.get_destination());
  return is_routable(event) ? look_up_route(event) : unplanned_;
}

}  // namespace orbitwarp
