#include "network/flow_endpoints.h"

#include <algorithm>
#include <bit>

namespace orbitwarp {
namespace {

// The meaning of Event::payload outside TCP packets.
constexpr std::size_t kEchoRequestCreatedNs = 0;
constexpr std::size_t kTimerDirection = 0;

/// `2 * flow + direction` of the endpoint that handles a delivery or a timer.
std::size_t get_endpoint_id(const Event& event) {
  const bool is_timer = event.kind == EventKind::kTcpTimer;
  return 2 * event.get_flow() + (is_timer ? event.payload[kTimerDirection] : 1 - event.key % 2);
}

}  // namespace

FlowEndpoints::FlowEndpoints(const NetworkModel& model, const NextHopSelector& next_hops,
                             CalendarQueue& queue, EpochRecorder& recorder, bool records_output)
    : model_(model),
      next_hops_(next_hops),
      queue_(queue),
      recorder_(recorder),
      records_output_(records_output),
      has_tcp_(std::ranges::count(model.scenario.traffic, Protocol::kTcp, &TrafficTable::protocol) >
               0),
      first_indices_(
          std::make_unique_for_overwrite<std::uint32_t[]>(model.scenario.get_node_count())),
      location_arena_(count_tcp_locations() * sizeof(TcpLocation) + kCacheLineBytes),
      tcp_locations_(location_arena_.allocate<TcpLocation>(count_tcp_locations())) {}

void FlowEndpoints::begin_epoch(TimeNs start_ns, TimeNs end_ns) {
  start_ns_ = start_ns;
  end_ns_ = end_ns;
  sites_.clear();
  receivers_.clear();
  responders_.clear();
  tcp_slots_.clear();
}

void FlowEndpoints::start_site(NodeId site) {
  if (!model_.receivers[site].empty()) add_site(site, nullptr);
}

void FlowEndpoints::restore_snapshot(NodeId site, ByteReader& payload) { add_site(site, &payload); }

void FlowEndpoints::add_site(NodeId site, ByteReader* state) {
  sites_.push_back(site);
  first_indices_[site] = receivers_.size();
  for (const EndpointInfo& info : model_.receivers[site]) {
    responders_.push_back({info});
    FlowReceiver& receiver = receivers_.emplace_back();
    if (start_ns_ > 0) receiver.history.last_delay_ns = FlowReceiver::History::kDetached;
    if (state != nullptr) receiver.history = state->read_value<FlowReceiver::History>();
    if (has_tcp_) tcp_slots_.emplace_back();
    if (get_protocol(info.traffic_table) != Protocol::kTcp) continue;

    TcpSlot& slot = tcp_slots_.back();
    if (state == nullptr) {
      slot.endpoint.emplace(model_.scenario, info.flow, info.direction);
    } else {
      slot.packet_count = state->read_value<std::uint64_t>();
      slot.endpoint.emplace(model_.scenario, info.flow, info.direction, *state);
    }
    const std::uint32_t index = tcp_slots_.size() - 1;
    tcp_locations_[2 * info.flow + info.direction] = {slot.endpoint->get_heap_state(), index};
    schedule_timer(index, site);
  }
}

void FlowEndpoints::save_snapshots(SnapshotWriter& writer) const {
  for (const NodeId site : sites_) {
    writer.write_record(site, SnapshotKind::kFlowEndpoints, [&](Bytes& payload) {
      const std::uint32_t end = first_indices_[site] + model_.receivers[site].size();
      for (std::uint32_t index = first_indices_[site]; index < end; ++index) {
        append_value(payload, receivers_[index].history);
        if (!has_tcp_ || !tcp_slots_[index].endpoint) continue;
        append_value(payload, tcp_slots_[index].packet_count);
        tcp_slots_[index].endpoint->save_state(payload);
      }
    });
  }
}

void FlowEndpoints::prefetch_tcp_location(const Event& event) const {
  prefetch(&tcp_locations_[get_endpoint_id(event)]);
}

void FlowEndpoints::prefetch_tcp_endpoint(const Event& event) const {
  const std::size_t id = get_endpoint_id(event);
  const auto [heap_state, index] = tcp_locations_[id];
  prefetch_bytes({reinterpret_cast<const char*>(&tcp_slots_[index]), sizeof(TcpSlot)});
  prefetch_bytes(view_bytes(responders_[index]));
  if (heap_state.object == nullptr) return;
  prefetch(heap_state.entry);
  prefetch_bytes(
      {static_cast<const char*>(heap_state.object), TcpEndpoint::get_heap_state_bytes(id % 2)});
}

void FlowEndpoints::count_deliveries(std::span<const PacketRecord> packets) {
  // Two stages of prefetches precede each update.
  constexpr std::size_t kDistance = 16;
  for (std::size_t index = -2 * kDistance; index != packets.size(); ++index) {
    const auto find_delivery = [&](std::size_t distance) {
      const bool exists = index + distance < packets.size() &&
                          packets[index + distance].outcome == Outcome::kDelivered;
      return exists ? &packets[index + distance] : nullptr;
    };
    if (const PacketRecord* packet = find_delivery(2 * kDistance)) {
      prefetch_receiver_index(packet->last_node, packet->flow, packet->packet);
    }
    if (const PacketRecord* packet = find_delivery(kDistance)) {
      prefetch(&receivers_[get_receiver_index(packet->last_node, packet->flow, packet->packet)]);
    }
    if (const PacketRecord* packet = find_delivery(0)) {
      FlowReceiver& receiver =
          receivers_[get_receiver_index(packet->last_node, packet->flow, packet->packet)];
      const TimeNs delay_ns = packet->ended_ns - packet->created_ns;
      if (receiver.history.last_delay_ns == FlowReceiver::History::kDetached) [[unlikely]] {
        recorder_.record_first_delay(packet->flow, packet->packet % 2, delay_ns);
      }
      receiver.add_delivery(packet->packet, delay_ns, packet->size_bytes);
    }
  }
}

std::vector<std::uint64_t> FlowEndpoints::detach_histories() {
  std::vector<std::uint64_t> highest_keys;
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    FlowReceiver::History& history = receivers_[index].history;
    const EndpointInfo& info = responders_[index].info;
    if (history.last_delay_ns >= 0)
      recorder_.record_last_delay(info.flow, 1 - info.direction, history.last_delay_ns);
    history.last_delay_ns = FlowReceiver::History::kDetached;
    if (history.highest_packet > 0)
      highest_keys.push_back(make_event_key(info.flow, history.highest_packet));
  }
  return highest_keys;
}

std::span<const Event> FlowEndpoints::respond_to_packet(const Event& packet) {
  responses_.clear();
  const PacketId id = packet.get_packet();
  if (get_protocol(packet.traffic_table) == Protocol::kTcp) {
    const TcpPacket segment{std::bit_cast<TcpHeader>(packet.payload), packet.size_bytes};
    TcpLocation& location = tcp_locations_[get_endpoint_id(packet)];
    tcp_slots_[location.index].endpoint->receive_packet(packet.time_ns, segment, tcp_output_);
    consume_tcp_output(location, packet);
  } else if (id % 2 == 0) {
    const std::uint32_t index = get_receiver_index(packet.node, packet.get_flow(), id);
    add_response(index, packet, id / 2).payload[kEchoRequestCreatedNs] = packet.created_ns;
  } else if (records_output_) {
    const TimeNs sent_ns = packet.payload[kEchoRequestCreatedNs];
    recorder_.record_rtt({id, sent_ns, packet.time_ns - sent_ns, packet.get_flow()});
  }
  return responses_;
}

std::span<const Event> FlowEndpoints::expire_timer(const Event& timer) {
  responses_.clear();
  TcpLocation& location = tcp_locations_[get_endpoint_id(timer)];
  TcpSlot& slot = tcp_slots_[location.index];
  if (slot.scheduled_timer_ns == timer.time_ns) slot.scheduled_timer_ns = kInfiniteTime;
  if (slot.endpoint->get_timer_ns() == timer.time_ns) {
    slot.endpoint->expire_timer(timer.time_ns, tcp_output_);
  }
  consume_tcp_output(location, timer);
  return responses_;
}

Event& FlowEndpoints::add_response(std::uint32_t index, const Event& cause, std::uint64_t counter) {
  Responder& responder = responders_[index];
  if (responder.packets_created++ == 0) {
    responder.column = next_hops_.find_column(cause.node, responder.info.peer);
  }
  Event& response = responses_.emplace_back();
  create_packet(response, make_prototype({responder.info, cause.node, responder.column}), counter,
                cause.time_ns, recorder_);
  response.has_payload = true;
  return response;
}

void FlowEndpoints::consume_tcp_output(TcpLocation& location, const Event& cause) {
  const std::uint32_t index = location.index;
  TcpSlot& slot = tcp_slots_[index];
  location.heap_state = slot.endpoint->get_heap_state();
  for (const TcpPacket& segment : tcp_output_.packets) {
    Event& packet = add_response(index, cause, slot.packet_count++);
    packet.size_bytes = segment.size_bytes;
    packet.payload = std::bit_cast<decltype(packet.payload)>(segment.header);
  }
  if (records_output_) {
    for (const TcpSampleRecord& sample : tcp_output_.samples) recorder_.record_tcp_sample(sample);
    for (const TransferRecord& transfer : tcp_output_.transfers)
      recorder_.record_transfer(transfer);
    const std::uint16_t table = responders_[index].info.traffic_table;
    if (tcp_output_.rtt_ns > 0) recorder_.record_rtt_sample(table, tcp_output_.rtt_ns);
    if (tcp_output_.has_started_transfer) recorder_.record_transfer_start(table);
    if (tcp_output_.retransmission_count > 0)
      recorder_.record_retransmissions(responders_[index].info.flow,
                                       tcp_output_.retransmission_count);
  }
  slot.goodput_bytes += std::exchange(tcp_output_.goodput_bytes, 0);
  tcp_output_.rtt_ns = 0;
  tcp_output_.retransmission_count = 0;
  tcp_output_.has_started_transfer = false;
  tcp_output_.packets.clear();
  tcp_output_.samples.clear();
  tcp_output_.transfers.clear();
  schedule_timer(index, cause.node);
}

void FlowEndpoints::schedule_timer(std::uint32_t index, NodeId site) {
  TcpSlot& slot = tcp_slots_[index];
  const TimeNs timer_ns = slot.endpoint->get_timer_ns();
  // A timer of a later epoch is scheduled when the endpoint is restored.
  if (timer_ns >= std::min(slot.scheduled_timer_ns, end_ns_)) return;
  slot.scheduled_timer_ns = timer_ns;
  const EndpointInfo& info = responders_[index].info;
  Event timer{.time_ns = timer_ns,
              .key = make_event_key(info.flow, kTimerPacketId),
              .node = site,
              .kind = EventKind::kTcpTimer,
              .traffic_table = info.traffic_table};
  timer.payload[kTimerDirection] = info.direction;
  queue_.schedule(queue_.store(timer));
}

void FlowEndpoints::record_tcp_header(const Event& packet) const {
  const auto fields = wire_encoder_.encode_header(packet.traffic_table, packet.get_flow(),
                                                  std::bit_cast<TcpHeader>(packet.payload));
  recorder_.record_tcp_header(packet.get_flow(), packet.get_packet(), fields.sequence_number,
                              fields.acknowledgment_number, fields.flags);
}

void FlowEndpoints::record_activity() const {
  for (std::size_t index = 0; index < receivers_.size(); ++index) {
    const Responder& responder = responders_[index];
    if (receivers_[index].packets_delivered == 0 && responder.packets_created == 0) continue;
    recorder_.record_endpoint(responder.info.flow, responder.info.traffic_table,
                              responder.info.direction, responder.packets_created,
                              receivers_[index], has_tcp_ ? tcp_slots_[index].goodput_bytes : 0);
  }
}

}  // namespace orbitwarp
