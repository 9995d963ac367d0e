#include "engine/host/tcp/tcp_transfer.h"

#include "base/random.h"
#include "engine/host/tcp/flow_settings.h"

namespace orbitwarp {

[[gnu::noinline]] TcpTransfer::TcpTransfer(const Scenario& scenario, FlowId flow,
                                           std::uint32_t index)
    : congestion_(emplace_algorithm(scenario, flow, index)),
      id_(index),
      recovery_(get_traffic_table(scenario, flow).tcp.sack,
                get_traffic_table(scenario, flow).tcp.min_rto_ns, congestion_) {
  const TcpSettings& settings = get_traffic_table(scenario, flow).tcp;
  const TrafficTable& table = get_traffic_table(scenario, flow);
  size_bytes_ = FlowContext{scenario, flow, table}.get_transfer_bytes(id_);
  segment_bytes_ = get_segment_bytes(scenario.flows[flow]);
  receive_window_segments_ = std::clamp<std::int64_t>(
      settings.receive_window_bytes.value_or(kUnlimitedBytes) / segment_bytes_, 1,
      kMaxWindowSegments);
  if (auto* control = std::get_if<SchemeControl>(&algorithm_)) control->create_algorithm(recovery_);
  requests_ecn_ = settings.ecn;
  is_persistent_ = table.application.has_value();
  if (is_persistent_) return;
  if (size_bytes_ == kUnlimitedBytes) stop_ns_ = scenario.flows[flow].stop_ns;
  segment_count_ = (size_bytes_ - 1) / segment_bytes_ + 1;
}

template <typename TakeSegment>
bool TcpTransfer::send_segment(TimeNs now_ns, TcpOutput& output, TakeSegment take_segment) {
  const SegmentNumber next_unsent = get_scoreboard().get_next_unsent();
  const SegmentNumber segment = take_segment();
  if (segment == kNoSegment) return false;
  if (segment < next_unsent) {
    ++retransmission_count_;
    ++output.retransmission_count;
  }
  next_send_ns_ = congestion_.handle_transmission(now_ns, segment);

  const std::int64_t remaining_bytes = size_bytes_ - segment * segment_bytes_;
  const bool is_last = remaining_bytes <= segment_bytes_;
  TcpHeader& header =
      output.append_packet(is_last ? TcpPacketKind::kLastData : TcpPacketKind::kData, id_, segment,
                           is_last ? remaining_bytes : segment_bytes_);
  header.set_timestamp(now_ns);
  // RFC 3168, section 6.1.5: a retransmission is not ECN-capable.
  if (uses_ecn_ && segment >= next_unsent) [[unlikely]] {
    header.enable_ecn();
    if (recovery_.take_cwr_flag()) header.set_cwr_flag();
  }
  return true;
}

void TcpTransfer::send_first_syn(TimeNs now_ns, TcpOutput& output) {
  started_ns_ = now_ns;
  output.has_started_transfer = true;
  send_syn(now_ns, output);
}

void TcpTransfer::expire_timer(TimeNs now_ns, TcpOutput& output) {
  apply_stop_time(now_ns);
  if (is_finished()) return;
  if (!is_established_) {
    ++retransmission_count_;
    ++output.retransmission_count;
    return send_syn(now_ns, output);
  }
  if (now_ns >= recovery_.get_timer_ns()) {
    send_segment(now_ns, output, [&] { return recovery_.expire_timer(now_ns, has_new_segment()); });
  }
  send_permitted_segments(now_ns, output);
}

void TcpTransfer::receive_packet(const TcpCall& call, const TcpPacket& packet, TcpOutput& output) {
  const TimeNs now_ns = call.now_ns;
  const TcpHeader& header = packet.header;
  if (header.transfer != id_) [[unlikely]] {
    return;
  }
  apply_stop_time(now_ns);
  if (!is_established_) [[unlikely]] {
    finish_handshake(now_ns, TcpPacket(packet));
  } else if (header.kind != TcpPacketKind::kSynAck) {
    send_segment(now_ns, output, [&] {
      const auto result = recovery_.handle_ack(call, packet, has_unsent_data() | is_persistent_);
      output.rtt_ns = result.rtt_ns;
      return result.segment;
    });
  }
  send_permitted_segments(now_ns, output);
}

void TcpTransfer::receive_notice(const HandoverNotice& notice, TcpOutput& output) {
  apply_stop_time(notice.now_ns);
  if (!is_established_) return;
  congestion_.handle_handover(notice);
  send_permitted_segments(notice.now_ns, output);
}

void TcpTransfer::append_segments(TimeNs now_ns, std::int64_t count, TcpOutput& output) {
  const Scoreboard& scoreboard = get_scoreboard();
  if (!has_unsent_data() && scoreboard.get_lost_count() == 0 &&
      scoreboard.get_in_flight_count() < congestion_.get_window())
    congestion_.handle_application_limit(scoreboard.get_in_flight_count());
  segment_count_ += count;
  if (is_established_) send_permitted_segments(now_ns, output);
}

void TcpTransfer::visit_algorithm(const auto& function) {
  std::visit(
      [&](auto& algorithm) {
        if constexpr (requires { *algorithm; }) {
          function(*algorithm);
        } else {
          function(algorithm);
        }
      },
      algorithm_);
}

void TcpTransfer::begin_idle_period() {
  awaits_pacing_ = false;
  recovery_.release_memory();
  visit_algorithm([](auto& algorithm) {
    if constexpr (requires { algorithm.release_memory(); }) algorithm.release_memory();
  });
}

void TcpTransfer::end_idle_period(TimeNs now_ns, TimeNs idle_ns, bool restarts_slow_start) {
  const std::int64_t timeout_count = (idle_ns - 1) / recovery_.get_rtt().get_rto_ns();
  congestion_.end_idle_period(now_ns, idle_ns, restarts_slow_start ? timeout_count : 0);
}

void TcpTransfer::serialize_state(TcpStateArchive& archive) {
  archive(segment_count_, started_ns_, next_send_ns_, retransmission_count_, is_established_,
          awaits_pacing_);
  if (requests_ecn_) archive(uses_ecn_);
  visit_algorithm([&](auto& algorithm) { algorithm.transfer_state(archive); });
  recovery_.serialize_state(archive, requests_ecn_);
}

CongestionControl& TcpTransfer::emplace_algorithm(const Scenario& scenario, FlowId flow,
                                                  std::uint32_t index) {
  const TrafficTable& table = get_traffic_table(scenario, flow);
  // Word 0 of this draw is the think time.
  const auto draw_seed = [&] {
    return draw_random_bits(scenario.seed, RandomPurpose::kTcp, flow, index)[1];
  };
  if (table.congestion)
    return algorithm_.emplace<SchemeControl>(FlowContext{scenario, flow, table}, draw_seed());
  switch (table.tcp.congestion_control) {
    case CongestionAlgorithm::kNewReno:
      return algorithm_.emplace<NewReno>();
    case CongestionAlgorithm::kCubic:
      return algorithm_.emplace<Cubic>(table.application.has_value());
    case CongestionAlgorithm::kBbr:
      break;
  }
  return *algorithm_.emplace<std::unique_ptr<Bbr>>(std::make_unique<Bbr>(draw_seed()));
}

void TcpTransfer::apply_stop_time(TimeNs now_ns) {
  if (now_ns >= stop_ns_) segment_count_ = get_scoreboard().get_next_unsent();
}

[[gnu::noinline]] void TcpTransfer::finish_handshake(TimeNs now_ns, const TcpPacket& packet) {
  is_established_ = true;
  if (packet.header.kind == TcpPacketKind::kSynAck) uses_ecn_ = packet.header.is_ecn_setup();
  const std::int32_t echo_ms = packet.get_echoed_timestamp_ms(now_ns);
  const TimeNs syn_sent_ns = std::max(echo_ms * kMillisecond, started_ns_);
  const TimeNs rtt_ns = std::max<TimeNs>(now_ns - syn_sent_ns, 1);
  // RFC 6928, section 2. An answer to the first SYN shows that none was lost.
  const bool has_lost_syns = retransmission_count_ > 1 && syn_sent_ns > started_ns_;
  recovery_.finish_handshake(now_ns, rtt_ns);
  congestion_.finish_handshake(now_ns, rtt_ns, has_lost_syns ? 1 : kInitialWindow);
}

void TcpTransfer::send_syn(TimeNs now_ns, TcpOutput& output) {
  TcpHeader& syn = output.append_packet(TcpPacketKind::kSyn, id_);
  syn.set_timestamp(now_ns);
  // RFC 3168, section 6.1.1.1: as in Linux, a retransmitted SYN does not request ECN.
  if (requests_ecn_ && retransmission_count_ == 0) syn.enable_ecn();
  recovery_.record_syn(now_ns, retransmission_count_ > 0);
}

void TcpTransfer::send_permitted_segments(TimeNs now_ns, TcpOutput& output) {
  const auto take_segment = [&] { return recovery_.take_next_segment(now_ns, has_new_segment()); };
  awaits_pacing_ = false;
  while (recovery_.check_window()) {
    awaits_pacing_ = now_ns < next_send_ns_;
    if (awaits_pacing_ || !send_segment(now_ns, output, take_segment)) return;
  }
}

}  // namespace orbitwarp
