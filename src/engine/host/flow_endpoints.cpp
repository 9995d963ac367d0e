#include "engine/host/flow_endpoints.h"

#include <algorithm>

#include "engine/forwarding/route_tracing.h"

namespace orbitwarp {
namespace {

std::size_t count_tcp_ids(const Scenario& scenario) {
  return scenario.has_tcp() ? 2 * scenario.flows.size() : 0;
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
      index_arena_(count_tcp_ids(model.scenario) * sizeof(std::uint32_t) + kCacheLineBytes),
      tcp_indices_(index_arena_.allocate<std::uint32_t>(count_tcp_ids(model.scenario))) {}

void FlowEndpoints::begin_epoch(const EpochPlan& plan) {
  plan_ = &plan;
  for (Responder& responder : responders_) begin_responder(responder);
}

void FlowEndpoints::begin_responder(Responder& responder) {
  responder.packets_created = 0;
  responder.goodput_bytes = 0;
  responder.scheduled_timer_ns = kInfiniteTime;
  if (!responder.endpoint) return;
  tcp_indices_[2 * responder.packets.get_flow() + responder.packets.key % 2] =
      &responder - responders_.data();
  schedule_timer(responder);
}

void FlowEndpoints::start_site(NodeId site) {
  if (!model_.receivers[site].empty()) add_site(site, nullptr);
}

void FlowEndpoints::restore_snapshot(NodeId site, ByteReader& payload) { add_site(site, &payload); }

void FlowEndpoints::add_site(NodeId site, ByteReader* state) {
  sites_.emplace_back(site, model_.receivers[site].size());
  first_indices_[site] = histories_.size();
  for (const EndpointInfo& info : model_.receivers[site]) {
    FlowReceiver::History& history = histories_.emplace_back();
    if (plan_->start_ns > 0) history.last_delay_ns = FlowReceiver::History::kDetached;
    if (state != nullptr) history = state->read_value<FlowReceiver::History>();
    responder_indices_.push_back(info.protocol == Protocol::kUdp ? kNoResponder
                                                                 : responders_.size());
    if (info.protocol == Protocol::kUdp) continue;
    Responder& responder = responders_.emplace_back();
    responder.packets = PacketTemplate(info, site);
    responder.traffic_table = info.traffic_table;
    if (info.protocol != Protocol::kTcp) continue;

    if (state == nullptr) {
      responder.endpoint.emplace(model_.scenario, info.flow, info.direction);
    } else {
      responder.packets.key += 2 * state->read_value<std::uint64_t>();
      responder.endpoint.emplace(model_.scenario, info.flow, info.direction, *state);
    }
    begin_responder(responder);
  }
}

void FlowEndpoints::save_endpoint(std::size_t index, Bytes& payload) const {
  append_value(payload, histories_[index]);
  if (responder_indices_[index] == kNoResponder) return;
  const Responder& responder = responders_[responder_indices_[index]];
  if (!responder.endpoint) return;
  append_value(payload, responder.packets.get_packet() / 2);
  responder.endpoint->save_state(payload);
}

void FlowEndpoints::save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site) {
  std::size_t end = 0;
  std::size_t kept_count = 0;
  std::uint32_t responder_count = 0;
  for (const auto& [site, count] : std::exchange(sites_, {})) {
    const std::size_t first = std::exchange(end, end + count);
    if (!keeps_site(site)) {
      writer.write_record(site, SnapshotKind::kFlowEndpoints, [&](Bytes& payload) {
        for (std::size_t index = first; index < end; ++index) save_endpoint(index, payload);
      });
      continue;
    }
    sites_.emplace_back(site, count);
    first_indices_[site] = kept_count;
    for (std::size_t index = first; index < end; ++index, ++kept_count) {
      const std::uint32_t responder = responder_indices_[index];
      histories_[kept_count] = histories_[index];
      responder_indices_[kept_count] = responder == kNoResponder ? kNoResponder : responder_count++;
      if (responder_indices_[kept_count] != responder)
        responders_[responder_indices_[kept_count]] = std::move(responders_[responder]);
    }
  }
  histories_.resize(kept_count);
  responder_indices_.resize(kept_count);
  responders_.resize(responder_count);
}

[[gnu::always_inline]] inline void FlowEndpoints::prefetch_tcp_endpoint(std::uint32_t id,
                                                                        std::size_t stage) const {
  const Responder& responder = responders_[tcp_indices_[id]];
  if (stage == 0) {
    prefetch(&responder.endpoint);
    prefetch(&responder.packets);
  } else if (stage == 1) {
    responder.endpoint->prefetch_heap_state();
  } else {
    responder.endpoint->prefetch_window_entry();
  }
}

[[gnu::flatten]] void FlowEndpoints::begin_tcp_batch(std::span<const Event* const> events) {
  tcp_batch_.list_calls(events, [this](auto... arguments) { prefetch_tcp_endpoint(arguments...); });
}

[[gnu::flatten]] const std::uint64_t* FlowEndpoints::take_tcp_call(TimeNs time_ns,
                                                                   std::uint32_t id) {
  return tcp_batch_.take_call(time_ns, id,
                              [this](auto... arguments) { prefetch_tcp_endpoint(arguments...); });
}

std::vector<std::uint64_t> FlowEndpoints::detach_histories() {
  std::vector<std::uint64_t> highest_keys;
  auto next_history = histories_.begin();
  for (const auto& [site, count] : sites_) {
    for (const EndpointInfo& info : model_.receivers[site]) {
      FlowReceiver::History& history = *next_history++;
      if (history.last_delay_ns >= 0)
        recorder_.record_last_delay(info.flow, 1 - info.direction, history.last_delay_ns);
      history.last_delay_ns = FlowReceiver::History::kDetached;
      if (history.highest_packet > 0)
        highest_keys.push_back(make_packet_key(info.flow, history.highest_packet));
    }
  }
  return highest_keys;
}

std::span<Event> FlowEndpoints::deliver_packet(const Event& packet) {
  responses_.clear();
  const PacketId id = packet.get_packet();
  if (packet.kind == EventKind::kTcpPacket) {
    const TcpPacket segment{packet.get_payload<TcpHeader>(),
                            static_cast<std::uint16_t>(packet.size_bytes),
                            packet.time_ns - static_cast<TimeNs>(packet.created_ns)};
    const std::uint32_t endpoint_id = get_tcp_endpoint_id(packet);
    const std::uint64_t* const jitter_bits = take_tcp_call(packet.time_ns, endpoint_id);
    Responder& responder = responders_[tcp_indices_[endpoint_id]];
    responder.endpoint->receive_packet(packet.time_ns, segment, tcp_output_, jitter_bits);
    if (records_output_) {
      recorder_.record_tcp_arrival(
          responder.traffic_table, packet.time_ns,
          tcp_output_.goodput_bytes + tcp_output_.buffered_bytes - tcp_output_.released_bytes);
    }
    consume_tcp_output(responder);
  } else if (id % 2 == 0) {
    Responder& responder =
        responders_[responder_indices_[get_receiver_index(packet.node, packet.key)]];
    prepare_responses(responder, 1);
    responder.packets.key = packet.key + 1;
    create_response(responder.packets, packet.time_ns)
        .set_payload(static_cast<TimeNs>(packet.created_ns));
  } else if (records_output_) {
    const auto sent_ns = packet.get_payload<TimeNs>();
    recorder_.record_rtt({id, sent_ns, packet.time_ns - sent_ns, packet.get_flow()});
  }
  return responses_;
}

std::span<Event> FlowEndpoints::expire_timer(const Event& timer) {
  responses_.clear();
  const std::uint32_t endpoint_id = get_tcp_endpoint_id(timer);
  const std::uint64_t* const jitter_bits = take_tcp_call(timer.time_ns, endpoint_id);
  Responder& responder = responders_[tcp_indices_[endpoint_id]];
  if (responder.scheduled_timer_ns == timer.time_ns) responder.scheduled_timer_ns = kInfiniteTime;
  if (responder.endpoint->get_timer_ns() == timer.time_ns)
    responder.endpoint->expire_timer(timer.time_ns, tcp_output_, jitter_bits);
  consume_tcp_output(responder);
  return responses_;
}

[[gnu::noinline]] void FlowEndpoints::trace_route(Responder& responder) const {
  Event prototype{};
  responder.packets.set_fields(prototype);
  trace_routes(*plan_, model_.unconditional_forwarder, std::array{&prototype});
  prototype.route_word_count = std::min<std::uint32_t>(prototype.route_word_count, 1);
  responder.packets = PacketTemplate(prototype);
}

inline void FlowEndpoints::prepare_responses(Responder& responder, std::size_t count) const {
  if (responder.packets_created == 0) trace_route(responder);
  responder.packets_created += count;
  check_packet_count(responder.packets.get_flow(), responder.packets.get_packet() / 2 + count);
}

inline Event& FlowEndpoints::create_response(const PacketTemplate& fields, TimeNs time_ns) {
  Event& packet =
      time_ns > queue_.get_clock_ns() ? queue_.allocate(time_ns) : responses_.emplace_back();
  fields.create_packet(time_ns, recorder_.get_hop_sampler(), packet);
  return packet;
}

[[gnu::flatten]] void FlowEndpoints::consume_tcp_output(Responder& responder) {
  if (!tcp_output_.packets.empty() && tcp_output_.send_ns < plan_->end_ns) {
    prepare_responses(responder, tcp_output_.packets.size());
    for (const TcpPacket& segment : tcp_output_.packets) {
      responder.packets.set_size(segment.size_bytes);
      create_response(responder.packets, tcp_output_.send_ns).set_payload(segment.header);
      responder.packets.key += 2;
    }
  }
  if (records_output_) {
    for (const TcpSampleRecord& sample : tcp_output_.samples) recorder_.record_tcp_sample(sample);
    for (const TransferRecord& transfer : tcp_output_.transfers)
      recorder_.record_transfer(transfer);
    const std::uint16_t table = responder.traffic_table;
    if (tcp_output_.rtt_ns > 0) recorder_.record_rtt_sample(table, tcp_output_.rtt_ns);
    if (tcp_output_.has_started_transfer) recorder_.record_transfer_start(table);
    if (tcp_output_.retransmission_count > 0)
      recorder_.record_retransmissions(responder.packets.get_flow(),
                                       tcp_output_.retransmission_count);
    if (tcp_output_.buffered_bytes + tcp_output_.released_bytes > 0)
      recorder_.record_reassembly(responder.packets.get_flow(), tcp_output_.buffered_bytes,
                                  tcp_output_.released_bytes);
  }
  responder.goodput_bytes += std::exchange(tcp_output_.goodput_bytes, 0);
  tcp_output_.buffered_bytes = tcp_output_.released_bytes = 0;
  tcp_output_.rtt_ns = 0;
  tcp_output_.retransmission_count = 0;
  tcp_output_.has_started_transfer = false;
  tcp_output_.packets.clear();
  tcp_output_.samples.clear();
  tcp_output_.transfers.clear();
  schedule_timer(responder);
}

void FlowEndpoints::schedule_timer(Responder& responder) {
  const TimeNs timer_ns = responder.endpoint->get_timer_ns();
  // A timer of a later epoch is scheduled when the endpoint is restored.
  if (timer_ns >= std::min(responder.scheduled_timer_ns, plan_->end_ns)) return;
  responder.scheduled_timer_ns = timer_ns;
  PacketTemplate fields;
  fields.position = (responder.packets.position & kNodeMask) |
                    static_cast<std::uint64_t>(EventKind::kTcpTimer) << kKindShift;
  fields.key = make_packet_key(responder.packets.get_flow(), kTimerPacketId);
  Event& timer = queue_.allocate(timer_ns);
  fields.set_fields(timer, timer_ns);
  timer.set_payload(responder.packets.key % 2);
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
    recorder_.record_creations(responder.packets.get_flow(), responder.traffic_table,
                               responder.packets.key % 2, responder.packets_created,
                               responder.goodput_bytes);
  }
}

}  // namespace orbitwarp
