// The inline part of FlowEndpoints: the calls that header prediction accepts.
#pragma once

#include "engine/host/flow_endpoints.h"

namespace orbitwarp {

inline void FlowEndpoints::create_predicted_packet(Responder& responder, TimeNs send_ns,
                                                   std::uint64_t size_bytes,
                                                   std::uint64_t first_word,
                                                   std::uint64_t second_word) {
  Event& packet = queue_.allocate(send_ns);
  responder.packets.set_size(size_bytes);
  responder.packets.set_fields(packet, send_ns);
  packet.words[1] = first_word;
  packet.words[2] = second_word;
  packet.words[3] = 0;
  responder.packets.key += 2;
}

inline bool FlowEndpoints::try_predicted_segment(Responder& responder, const SortedCall& call) {
  const Event& packet = *call.event;
  const TimeNs now_ns = packet.time_ns;
  const auto& header = reinterpret_cast<const TcpHeader&>(packet.words[1]);
  const TimeNs jitter_ns = predicted_jitter_ns_[responder.traffic_table];
  TcpReceiver& receiver = responder.endpoint->get_receiver();
  if (!receiver.is_predicted(header, now_ns + jitter_ns)) [[unlikely]] {
    return false;
  }
  count_delivery(responder, packet, true);
  responder.goodput_bytes += receiver.get_full_payload_bytes();
  recorder_.record_tcp_goodput(responder.traffic_table, now_ns, receiver.get_full_payload_bytes());
  if (receiver.receive_predicted_segment(now_ns, header)) {
    const auto [first_word, second_word] = receiver.take_predicted_ack();
    ++responder.packets_created;
    create_predicted_packet(
        responder, responder.endpoint->get_jitter().add_delay(now_ns, jitter_ns, call.jitter_bits),
        kTcpHeaderBytes, first_word, second_word);
  } else if (receiver.get_timer_ns() < std::min(responder.scheduled_timer_ns, plan_->end_ns))
      [[unlikely]] {
    schedule_timer(responder);
  }
  return true;
}

inline bool FlowEndpoints::try_predicted_send(Responder& responder, const SortedCall& call) {
  const Event& event = *call.event;
  const TimeNs now_ns = event.time_ns;
  TcpSender& sender = responder.endpoint->get_sender();
  SegmentBurst burst;
  if (event.kind == EventKind::kTcpPacket) [[likely]] {
    if ((event.words[2] >> 8 | event.words[3]) != 0 ||
        !sender.get_transfer()->try_receive_ack(now_ns, event.words[1], burst)) [[unlikely]] {
      return false;
    }
    count_delivery(responder, event, false);
    rtt_samples_[rtt_count_++] = burst.rtt_ns << 16 | responder.traffic_table;
  } else {
    if (sender.get_timer_ns() != now_ns ||
        !sender.get_transfer()->try_expire_pacing_timer(now_ns, burst)) {
      return false;
    }
    if (responder.scheduled_timer_ns == now_ns) responder.scheduled_timer_ns = kInfiniteTime;
  }
  sender.set_timer(burst.timer_ns);
  if (burst.count > 0) {
    const TimeNs send_ns = responder.endpoint->get_jitter().add_delay(
        now_ns, predicted_jitter_ns_[responder.traffic_table], call.jitter_bits);
    const std::uint64_t second_word = static_cast<std::uint64_t>(to_timestamp_ms(now_ns)) << 8;
    responder.packets_created += burst.count;
    check_packet_count(responder.packets.get_flow(),
                       responder.packets.get_packet() / 2 + burst.count);
    std::uint64_t first_word = burst.header_word;
    for (std::uint32_t count = burst.count - (burst.last_payload_bytes > 0); count > 0; --count) {
      create_predicted_packet(responder, send_ns, kTcpHeaderBytes + burst.payload_bytes, first_word,
                              second_word);
      first_word += make_header_word(TcpPacketKind::kSyn, 0, 1);
    }
    if (burst.last_payload_bytes > 0) [[unlikely]] {
      create_predicted_packet(responder, send_ns, kTcpHeaderBytes + burst.last_payload_bytes,
                              first_word | static_cast<std::uint64_t>(TcpPacketKind::kLastData),
                              second_word);
    }
  }
  if (burst.timer_ns < std::min(responder.scheduled_timer_ns, plan_->end_ns))
    schedule_timer(responder);
  return true;
}

inline bool FlowEndpoints::try_predicted_call(const SortedCall& call) {
  Responder& responder = get_responder(call);
  const Event& event = *call.event;
  const bool is_predictable = responder.is_predictable && event.time_ns < prediction_end_ns_;
  if (get_tcp_endpoint_id(event) % 2 == 0) {
    const SenderHint& hint = *++next_sender_hint_;
    prefetch_lines<TcpTransfer::kHotLineCount>(hint.transfer);
    prefetch(hint.entries[0]);
    prefetch(hint.entries[1]);
    prefetch(hint.entries[2]);
    return is_predictable && try_predicted_send(responder, call);
  }
  return is_predictable && event.kind == EventKind::kTcpPacket &&
         try_predicted_segment(responder, call);
}

}  // namespace orbitwarp
