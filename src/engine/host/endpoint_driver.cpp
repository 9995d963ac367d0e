#include "engine/host/endpoint_driver.h"

#include "engine/forwarding/route_tracing.h"
#include "engine/host/handover_notices.h"

namespace orbitwarp {

void EndpointDriver::begin_epoch(const EpochPlan& plan) {
  plan_ = &plan;
  nominal_epoch_end_ns_ = get_nominal_epoch_end_ns(state_.model.scenario, plan.start_ns);
}

[[gnu::noinline]] void EndpointDriver::trace_route(Responder& responder) const {
  Event prototype{};
  responder.packets.set_fields(prototype);
  trace_routes(*plan_, state_.model.unconditional_forwarder, std::array{&prototype});
  responder.packets = PacketTemplate(prototype);
}

inline void EndpointDriver::prepare_packets(Responder& responder, std::size_t count) const {
  if (responder.packets_created == 0) [[unlikely]] {
    trace_route(responder);
  }
  responder.packets_created += count;
  check_packet_count(responder.packets.get_flow(), responder.packets.get_packet() / 2 + count);
}

inline Event& EndpointDriver::allocate_packet(TimeNs time_ns) {
  return time_ns > state_.queue.get_clock_ns() ? state_.queue.allocate(time_ns)
                                               : responses_.emplace_back();
}

inline Event& EndpointDriver::create_packet(const PacketTemplate& fields, TimeNs time_ns) {
  Event& packet = allocate_packet(time_ns);
  fields.create_packet(time_ns, recorder_.get_hop_sampler(), packet);
  return packet;
}

[[gnu::noinline]] void EndpointDriver::export_segment(const PacketTemplate& fields,
                                                      const TcpHeader& header,
                                                      std::uint16_t export_index) {
  Event packet;
  fields.create_packet(tcp_output_.send_ns, recorder_.get_hop_sampler(), packet);
  packet.set_payload(header);
  if (exchange_.export_created_packet(packet, export_index, cause_->key))
    allocate_packet(packet.time_ns) = packet;
}

[[gnu::noinline]] void EndpointDriver::measure_demand(const Responder& responder) const {
  if (!records_output_) return;
  for (const TcpPacket& segment : tcp_output_.packets) {
    recorder_.get_demand_meter()->add_bytes(responder.packets.get_flow(), responder.get_direction(),
                                            segment.size_bytes);
  }
}

inline void EndpointDriver::create_segments(Responder& responder) {
  const TimeNs send_ns = tcp_output_.send_ns;
  if (send_ns >= state_.end_ns) return;
  prepare_packets(responder, tcp_output_.packets.size());
  PacketTemplate fields = responder.packets;
  for (const TcpPacket& segment : tcp_output_.packets) {
    fields.set_size(segment.size_bytes);
    if (responder.export_index != 0) [[unlikely]] {
      export_segment(PacketTemplate(fields), segment.header, responder.export_index);
      fields.key += 2;
      continue;
    }
    Event& packet = create_packet(fields, send_ns);
    // Wider loads would stall on the words that the endpoint has just written.
    packet.words[1] = segment.header.get_word(0);
    packet.words[2] = segment.header.get_word(1);
    packet.words[3] = segment.header.get_word(2);
    fields.key += 2;
  }
  responder.packets.key = fields.key;
  if (recorder_.get_demand_meter() != nullptr) [[unlikely]] {
    measure_demand(responder);
  }
}

[[gnu::noinline]] void EndpointDriver::consume_rare_output(Responder& responder) {
  TcpOutput& output = tcp_output_;
  if (records_output_) {
    for (const TcpSampleRecord& sample : output.samples) recorder_.record_tcp_sample(sample);
    for (const TransferRecord& transfer : output.transfers) recorder_.record_transfer(transfer);
    for (const MetricRecord& metric : output.metrics)
      recorder_.record_metric(responder.packets.get_flow(), responder.traffic_table, metric);
    if (output.has_started_transfer) recorder_.record_transfer_start(responder.traffic_table);
    const std::uint32_t count = responder.retransmission_count + output.retransmission_count;
    responder.retransmission_count = count;
    if (count > responder.retransmission_count)
      recorder_.record_retransmissions(responder.packets.get_flow(),
                                       count - responder.retransmission_count);
  }
  output.retransmission_count = 0;
  output.has_started_transfer = false;
  output.samples.clear();
  output.transfers.clear();
  output.metrics.clear();
}

template <typename Role>
void EndpointDriver::consume_output(Responder& responder, bool is_inner_segment) {
  TcpOutput& output = tcp_output_;
  if (!output.packets.empty()) create_segments(responder);
  output.packets.clear();
  // A receiver's has_transfer may miss the cache, so it is skipped where the answer is known.
  bool may_move = true;
  constexpr bool kIsApplication = std::is_same_v<Role, ApplicationHost>;
  if constexpr (kIsApplication) {
    // Only the data from the server counts.
    if (responder.get_direction() == 1) {
      responder.goodput_bytes += output.goodput_bytes;
      output.rtt_ns = 0;
    }
    output.goodput_bytes = output.arrived_bytes = 0;
  }
  if constexpr (!std::is_same_v<Role, TcpReceiver>) {
    if (const TimeNs rtt_ns = std::exchange(output.rtt_ns, 0); rtt_ns > 0 && records_output_) {
      recorder_.record_rtt_sample(responder.traffic_table, rtt_ns);
    }
    if (output.has_started_transfer || output.retransmission_count > 0 || !output.samples.empty() ||
        !(kIsApplication ? output.metrics.empty() : output.transfers.empty())) [[unlikely]] {
      consume_rare_output(responder);
    }
  } else {
    may_move =
        !is_inner_segment || !responder.is_active || output.goodput_bytes > output.arrived_bytes;
    responder.goodput_bytes += output.goodput_bytes;
    output.goodput_bytes = output.arrived_bytes = 0;
  }
  const TcpEndpoint& endpoint = responder.endpoint;
  if (may_move && endpoint.has_transfer<Role>() != responder.is_active) [[unlikely]] {
    state_.endpoints.request_move(responder);
  }
  state_.endpoints.schedule_timer(responder, endpoint.get_role<Role>().get_timer_ns());
}

inline void EndpointDriver::count_delivery(Responder& responder, const Event& packet, bool is_ack) {
  const TimeNs delay_ns = packet.time_ns - static_cast<TimeNs>(packet.created_ns);
  const PacketEnd end =
      make_packet_end(packet, packet.time_ns, packet.node, packet.hop_count, Outcome::kDelivered);
  recorder_.record_tcp_delivery(responder.traffic_table, is_ack ? 1 : 0, delay_ns,
                                hash_record(end.make_record()));
  auto& deliveries = responder.deliveries;
  if (deliveries.history.last_delay_ns == FlowReceiver::History::kDetached) [[unlikely]] {
    recorder_.record_first_delay(packet.get_flow(), packet.key % 2, delay_ns);
  }
  deliveries.add_delivery(packet.get_packet(), delay_ns, packet.size_bytes);
  if (deliveries.is_nearly_full()) [[unlikely]] {
    state_.endpoints.record_deliveries(responder);
  }
}

template <typename Role>
void EndpointDriver::deliver_segment(Responder& responder, const Event& packet,
                                     const TcpCall& call) {
  if (responder.may_fail && state_.model.failures.is_failed(packet.node, call.now_ns))
      [[unlikely]] {
    return packet_ends_.end_packet(packet, Outcome::kNodeFailed);
  }
  const TcpPacket segment{packet.get_payload<TcpHeader>(),
                          static_cast<std::uint16_t>(packet.size_bytes),
                          call.now_ns - static_cast<TimeNs>(packet.created_ns)};
  // What precedes the endpoint's unpredictable branches is not repeated after a misprediction.
  bool is_ack = std::is_same_v<Role, TcpSender>;
  if constexpr (std::is_same_v<Role, ApplicationHost>)
    is_ack = packet.key % 2 == 1 && responder.endpoint.get_role<Role>().has_connection();
  if (records_output_) count_delivery(responder, packet, is_ack);
  packet_ends_.deliver_tcp_packet(packet, responder);
  responder.endpoint.receive_packet<Role>(call, segment, tcp_output_);
  if (!is_ack && records_output_) {
    recorder_.record_tcp_arrival(responder.traffic_table, call.now_ns, tcp_output_.arrived_bytes);
  }
  consume_output<Role>(responder, segment.header.kind == TcpPacketKind::kData);
}

[[gnu::noinline]] void EndpointDriver::deliver_notice(Responder& responder) {
  const std::optional notice = find_handover_notice(
      state_.model.scenario, *plan_, responder.packets.get_flow(), responder.get_direction());
  responder.endpoint.receive_notice(notice.value(), tcp_output_);
}

template <typename Role>
[[gnu::noinline, gnu::flatten]] void EndpointDriver::expire_timer(Responder& responder,
                                                                  const TcpCall& call) {
  if (cause_->get_packet() == kNoticePacketId) [[unlikely]] {
    deliver_notice(responder);
  } else {
    if (responder.scheduled_timer_ns == call.now_ns) responder.scheduled_timer_ns = kInfiniteTime;
    if (responder.endpoint.get_role<Role>().get_timer_ns() == call.now_ns)
      responder.endpoint.expire_timer<Role>(call, tcp_output_);
  }
  consume_output<Role>(responder, false);
}

[[gnu::noinline, gnu::flatten]] void EndpointDriver::call_application(Responder& responder,
                                                                      const Event& event,
                                                                      const TcpCall& call) {
  if (event.kind == EventKind::kTcpPacket) [[likely]] {
    return deliver_segment<ApplicationHost>(responder, event, call);
  }
  expire_timer<ApplicationHost>(responder, call);
}

ORBITWARP_HOT_LOOP void EndpointDriver::dispatch_call(const SortedCall& call, bool is_prefetched) {
  if (is_prefetched) CallPrefetcher::prefetch_later_call(call);
  const Event& event = *call.event;
  cause_ = &event;
  Responder& responder = get_responder(call);
  // One for each path, so that only the rare ones store it.
  const auto make_call = [&] {
    return TcpCall{event.time_ns, nominal_epoch_end_ns_, call.jitter_bits};
  };
  const bool is_packet = event.kind == EventKind::kTcpPacket;
  if (responder.endpoint.has_application()) [[unlikely]] {
    if (is_prefetched && call.endpoint_id % 2 == 0) prefetcher_.prefetch_next_sender();
    return call_application(responder, event, make_call());
  }
  if (call.endpoint_id % 2 == 1) {
    if (is_packet) [[likely]] {
      return deliver_segment<TcpReceiver>(responder, event, make_call());
    }
    return expire_timer<TcpReceiver>(responder, make_call());
  }
  if (is_prefetched) prefetcher_.prefetch_next_sender();
  if (is_packet) [[likely]] {
    return deliver_segment<TcpSender>(responder, event, make_call());
  }
  expire_timer<TcpSender>(responder, make_call());
}

void EndpointDriver::execute_call(const SortedCall& call) { dispatch_call(call, true); }

void EndpointDriver::execute_late_call(Event& event) {
  const std::uint32_t id = get_tcp_endpoint_id(event);
  dispatch_call(
      {.event = &event,
       .endpoint = &state_.endpoints.find_tcp_responder(id),
       .endpoint_id = id,
       .jitter_bits = SendJitter::draw_bits(state_.model.scenario.seed, id, event.time_ns)},
      false);
}

void EndpointDriver::deliver_ping_packet(const Event& packet) {
  if (packet.get_packet() % 2 == 0) {
    Responder& responder = state_.endpoints.find_ping_responder(packet);
    prepare_packets(responder, 1);
    responder.packets.key = packet.key + 1;
    Event& echo = create_packet(responder.packets, packet.time_ns);
    // A PacketTemplate holds only the first word of the route. The route table takes over there.
    echo.words[1] = echo.words[2] = UINT64_MAX;
    echo.set_payload(static_cast<TimeNs>(packet.created_ns));
  } else if (records_output_) {
    const auto sent_ns = packet.get_payload<TimeNs>();
    recorder_.record_rtt(
        {packet.get_packet(), sent_ns, packet.time_ns - sent_ns, packet.get_flow()});
  }
  packet_ends_.end_packet(packet, Outcome::kDelivered);
}

}  // namespace orbitwarp
