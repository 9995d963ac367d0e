#include "network/flow_endpoints.h"

#include <algorithm>

#include "network/route_tracing.h"

namespace orbitwarp {
namespace {

/// `2 * flow + direction` of the endpoint that handles a delivery or a timer.
std::size_t get_endpoint_id(const Event& event) {
  const bool is_timer = event.kind == EventKind::kTcpTimer;
  return 2 * event.get_flow() + (is_timer ? event.get_payload<std::uint64_t>() : 1 - event.key % 2);
}

std::size_t count_tcp_locations(const Scenario& scenario) {
  const bool has_tcp =
      std::ranges::count(scenario.traffic, Protocol::kTcp, &TrafficTable::protocol) > 0;
  return has_tcp ? 2 * scenario.flows.size() : 0;
}

}  // namespace

FlowEndpoints::FlowEndpoints(const NetworkModel& model, CalendarQueue& queue,
                             EpochRecorder& recorder, bool records_output)
    : model_(model),
      queue_(queue),
      recorder_(recorder),
      records_output_(records_output),
      first_indices_(
          std::make_unique_for_overwrite<std::uint32_t[]>(model.scenario.get_node_count())),
      location_arena_(count_tcp_locations(model.scenario) * sizeof(TcpLocation) + kCacheLineBytes),
      tcp_locations_(location_arena_.allocate<TcpLocation>(count_tcp_locations(model.scenario))) {}

void FlowEndpoints::begin_epoch(const EpochPlan& plan) {
  plan_ = &plan;
  sites_.clear();
  histories_.clear();
  responder_indices_.clear();
  responders_.clear();
}

void FlowEndpoints::start_site(NodeId site) {
  if (!model_.receivers[site].empty()) add_site(site, nullptr);
}

void FlowEndpoints::restore_snapshot(NodeId site, ByteReader& payload) { add_site(site, &payload); }

void FlowEndpoints::add_site(NodeId site, ByteReader* state) {
  sites_.push_back(site);
  first_indices_[site] = histories_.size();
  for (const EndpointInfo& info : model_.receivers[site]) {
    FlowReceiver::History& history = histories_.emplace_back();
    if (plan_->start_ns > 0) history.last_delay_ns = FlowReceiver::History::kDetached;
    if (state != nullptr) history = state->read_value<FlowReceiver::History>();
    responder_indices_.push_back(info.protocol == Protocol::kUdp ? kNoResponder
                                                                 : responders_.size());
    if (info.protocol == Protocol::kUdp) continue;
    Responder& responder = responders_.emplace_back();
    responder.info = info;
    if (info.protocol != Protocol::kTcp) continue;

    if (state == nullptr) {
      responder.endpoint.emplace(model_.scenario, info.flow, info.direction);
    } else {
      responder.packet_count = state->read_value<std::uint64_t>();
      responder.endpoint.emplace(model_.scenario, info.flow, info.direction, *state);
    }
    tcp_locations_[2 * info.flow + info.direction] = {responder.endpoint->get_heap_state(),
                                                      responder_indices_.back()};
    schedule_timer(responder, site);
  }
}

void FlowEndpoints::for_each_endpoint(NodeId site, auto visit) const {
  std::uint32_t index = first_indices_[site];
  for (const EndpointInfo& info : model_.receivers[site]) visit(index++, info);
}

void FlowEndpoints::save_snapshots(SnapshotWriter& writer) const {
  for (const NodeId site : sites_) {
    writer.write_record(site, SnapshotKind::kFlowEndpoints, [&](Bytes& payload) {
      for_each_endpoint(site, [&](std::uint32_t index, const EndpointInfo&) {
        append_value(payload, histories_[index]);
        if (responder_indices_[index] == kNoResponder) return;
        const Responder& responder = responders_[responder_indices_[index]];
        if (!responder.endpoint) return;
        append_value(payload, responder.packet_count);
        responder.endpoint->save_state(payload);
      });
    });
  }
}

void FlowEndpoints::prefetch_tcp_location(const Event& event) const {
  prefetch(&tcp_locations_[get_endpoint_id(event)]);
}

void FlowEndpoints::prefetch_tcp_endpoint(const Event& event) const {
  const std::size_t id = get_endpoint_id(event);
  const auto [heap_state, index] = tcp_locations_[id];
  prefetch_bytes({reinterpret_cast<const char*>(&responders_[index]), sizeof(Responder)});
  if (heap_state.object == nullptr) return;
  prefetch(heap_state.entry);
  prefetch_bytes(
      {static_cast<const char*>(heap_state.object), TcpEndpoint::get_heap_state_bytes(id % 2)});
}

std::vector<std::uint64_t> FlowEndpoints::detach_histories() {
  std::vector<std::uint64_t> highest_keys;
  for (const NodeId site : sites_) {
    for_each_endpoint(site, [&](std::uint32_t index, const EndpointInfo& info) {
      FlowReceiver::History& history = histories_[index];
      if (history.last_delay_ns >= 0)
        recorder_.record_last_delay(info.flow, 1 - info.direction, history.last_delay_ns);
      history.last_delay_ns = FlowReceiver::History::kDetached;
      if (history.highest_packet > 0)
        highest_keys.push_back(make_packet_key(info.flow, history.highest_packet));
    });
  }
  return highest_keys;
}

std::span<Event> FlowEndpoints::deliver_packet(const Event& packet) {
  responses_.clear();
  const PacketId id = packet.get_packet();
  if (packet.kind == EventKind::kTcpPacket) {
    const TcpPacket segment{packet.get_payload<TcpHeader>(),
                            static_cast<std::uint16_t>(packet.size_bytes)};
    TcpLocation& location = tcp_locations_[get_endpoint_id(packet)];
    responders_[location.index].endpoint->receive_packet(packet.time_ns, segment, tcp_output_);
    consume_tcp_output(location, packet);
  } else if (id % 2 == 0) {
    Responder& responder =
        responders_[responder_indices_[get_receiver_index(packet.node, packet.key)]];
    add_response(responder, make_routed_prototype(responder, packet.node, packet.time_ns), id / 2)
        .set_payload(static_cast<TimeNs>(packet.created_ns));
  } else if (records_output_) {
    const auto sent_ns = packet.get_payload<TimeNs>();
    recorder_.record_rtt({id, sent_ns, packet.time_ns - sent_ns, packet.get_flow()});
  }
  return responses_;
}

std::span<Event> FlowEndpoints::expire_timer(const Event& timer) {
  responses_.clear();
  TcpLocation& location = tcp_locations_[get_endpoint_id(timer)];
  Responder& responder = responders_[location.index];
  if (responder.scheduled_timer_ns == timer.time_ns) responder.scheduled_timer_ns = kInfiniteTime;
  if (responder.endpoint->get_timer_ns() == timer.time_ns)
    responder.endpoint->expire_timer(timer.time_ns, tcp_output_);
  consume_tcp_output(location, timer);
  return responses_;
}

inline Event FlowEndpoints::make_routed_prototype(Responder& responder, NodeId site,
                                                  TimeNs time_ns) const {
  if (responder.packets_created == 0) [[unlikely]] {
    Event traced = make_prototype(responder.info, site);
    trace_routes(*plan_, model_.unconditional_forwarder, std::array{&traced});
    responder.route_word = traced.words[0];
    responder.route_word_count = std::min<std::uint32_t>(traced.route_word_count, 1);
  }
  Event prototype = make_prototype(responder.info, site);
  prototype.time_ns = time_ns;
  prototype.created_ns = time_ns;
  prototype.route_word_count = responder.route_word_count;
  prototype.words[0] = responder.route_word;
  return prototype;
}

inline Event& FlowEndpoints::add_response(Responder& responder, const Event& prototype,
                                          std::uint64_t counter) {
  check_packet_count(responder.info.flow, counter + 1);
  ++responder.packets_created;
  Event& response = responses_.emplace_back();
  response = prototype;
  response.key += 2 * counter;
  if (recorder_.is_hop_sampled(response.get_flow(), response.get_packet()))
    response.is_hop_sampled = true;
  return response;
}

void FlowEndpoints::consume_tcp_output(TcpLocation& location, const Event& cause) {
  Responder& responder = responders_[location.index];
  location.heap_state = responder.endpoint->get_heap_state();
  if (!tcp_output_.packets.empty() && tcp_output_.send_ns < plan_->end_ns) {
    const Event prototype = make_routed_prototype(responder, cause.node, tcp_output_.send_ns);
    for (const TcpPacket& segment : tcp_output_.packets) {
      Event& packet = add_response(responder, prototype, responder.packet_count++);
      packet.size_bytes = segment.size_bytes;
      packet.set_payload(segment.header);
    }
  }
  if (records_output_) {
    for (const TcpSampleRecord& sample : tcp_output_.samples) recorder_.record_tcp_sample(sample);
    for (const TransferRecord& transfer : tcp_output_.transfers)
      recorder_.record_transfer(transfer);
    const std::uint16_t table = responder.info.traffic_table;
    if (tcp_output_.rtt_ns > 0) recorder_.record_rtt_sample(table, tcp_output_.rtt_ns);
    if (tcp_output_.has_started_transfer) recorder_.record_transfer_start(table);
    if (tcp_output_.retransmission_count > 0)
      recorder_.record_retransmissions(responder.info.flow, tcp_output_.retransmission_count);
  }
  responder.goodput_bytes += std::exchange(tcp_output_.goodput_bytes, 0);
  tcp_output_.rtt_ns = 0;
  tcp_output_.retransmission_count = 0;
  tcp_output_.has_started_transfer = false;
  tcp_output_.packets.clear();
  tcp_output_.samples.clear();
  tcp_output_.transfers.clear();
  schedule_timer(responder, cause.node);
}

void FlowEndpoints::schedule_timer(Responder& responder, NodeId site) {
  const TimeNs timer_ns = responder.endpoint->get_timer_ns();
  // A timer of a later epoch is scheduled when the endpoint is restored.
  if (timer_ns >= std::min(responder.scheduled_timer_ns, plan_->end_ns)) return;
  responder.scheduled_timer_ns = timer_ns;
  Event timer{.time_ns = timer_ns,
              .node = site,
              .kind = EventKind::kTcpTimer,
              .key = make_packet_key(responder.info.flow, kTimerPacketId)};
  timer.set_payload(std::uint64_t{responder.info.direction});
  queue_.schedule(timer);
}

void FlowEndpoints::record_tcp_header(const Event& packet) const {
  const FlowId flow = packet.get_flow();
  if (!recorder_.is_packet_sampled(flow, packet.get_packet())) return;
  const auto fields = wire_encoder_.encode_header(model_.find_traffic_table(flow), flow,
                                                  packet.get_payload<TcpHeader>());
  recorder_.record_tcp_header({packet.get_packet(), flow, fields.sequence_number,
                               fields.acknowledgment_number, fields.flags});
}

void FlowEndpoints::record_activity() const {
  for (const Responder& responder : responders_) {
    if (responder.packets_created == 0 && responder.goodput_bytes == 0) continue;
    const EndpointInfo& info = responder.info;
    recorder_.record_endpoint(info.flow, info.traffic_table, info.direction,
                              responder.packets_created, {}, responder.goodput_bytes);
  }
}

}  // namespace orbitwarp
