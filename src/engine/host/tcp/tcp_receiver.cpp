#include "engine/host/tcp/tcp_receiver.h"

namespace orbitwarp {
namespace {

/// Completes the last packet of `output`.
void echo_timestamp(std::int32_t timestamp_ms, TimeNs latest_send_ns, TcpOutput& output) {
  output.packets.back().header.set_echo(timestamp_ms, latest_send_ns);
}

}  // namespace

void TcpReceiver::expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output) {
  ack_policy_.expire_timer();
  send_ack(context.get_settings(), now_ns, output);
}

void TcpReceiver::receive_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                                 TcpOutput& output) {
  const TimeNs now_ns = call.now_ns;
  const TcpHeader& header = packet.header;
  // A sender starts a transfer only after the previous one has arrived completely.
  if (header.kind == TcpPacketKind::kSyn &&
      header.transfer == static_cast<std::uint16_t>(transfer_ + 1)) {
    transfer_ = header.transfer;
    next_expected_ = 0;
    ack_policy_ = {};
  }
  if (header.transfer != transfer_) [[unlikely]] {
    return;
  }
  if (header.kind == TcpPacketKind::kSyn) [[unlikely]] {
    recent_timestamp_ms_ = std::max(recent_timestamp_ms_, header.get_timestamp_ms());
    TcpHeader& syn_ack = output.append_packet(TcpPacketKind::kSynAck, transfer_);
    if (header.is_ecn_setup()) syn_ack.enable_ecn();
    echo_timestamp(header.get_timestamp_ms(), now_ns + context.get_settings().send_jitter_ns,
                   output);
    ack_policy_.start_rtt_measurement(now_ns);
  } else {
    const bool is_last = header.kind == TcpPacketKind::kLastData;
    receive_segment(context, now_ns, packet, is_last ? AckUrgency::kImmediate : AckUrgency::kNormal,
                    output);
  }
}

void TcpReceiver::receive_syn_ack(FlowContext context, TimeNs now_ns, const TcpHeader& header,
                                  TcpOutput& output) {
  transfer_ = header.transfer;
  recent_timestamp_ms_ = header.get_timestamp_ms();
  ack_policy_.start_rtt_measurement(now_ns);
  send_ack(context.get_settings(), now_ns, output);
}

void TcpReceiver::attach_ack(TcpHeader& segment, TimeNs latest_send_ns) {
  if (is_long_echo(recent_timestamp_ms_, latest_send_ns)) return;
  segment.attach_ack(next_expected_, recent_timestamp_ms_);
  if (ack_policy_.echoes_congestion()) [[unlikely]] {
    segment.attach_ece_flag();
  }
  // An ACK with SACK blocks stays a packet of its own.
  if (ack_policy_.has_delayed_ack()) ack_policy_.handle_sent_ack();
}

std::uint64_t TcpReceiver::count_buffered_bytes(FlowContext context) const {
  std::uint64_t size_bytes = 0;
  if (has_gap()) {
    buffer_->for_each_segment(
        [&](SegmentNumber segment) { size_bytes += get_payload_bytes(context, segment); });
  }
  return size_bytes;
}

void TcpReceiver::serialize_state(FlowContext /*context*/, TcpStateArchive& archive) {
  bool has_buffer = has_gap();
  archive(next_expected_, recent_timestamp_ms_, transfer_, segment_bytes_, has_buffer);
  ack_policy_.serialize_state(archive);
  if (!has_buffer) return;
  if (archive.is_restoring()) buffer_ = std::make_unique<ReassemblyBuffer>(next_expected_);
  buffer_->serialize_state(archive);
}

void TcpReceiver::receive_segment(FlowContext context, TimeNs now_ns, const TcpPacket& packet,
                                  AckUrgency urgency, TcpOutput& output) {
  const TcpHeader& header = packet.header;
  const TcpSettings& settings = context.get_settings();
  const SegmentNumber segment = header.get_segment();
  // PAWS (RFC 7323) discards a segment that is older than the echoed one. Linux tolerates one tick.
  if (header.get_timestamp_ms() + 1 < recent_timestamp_ms_ && segment >= next_expected_)
      [[unlikely]] {
    return send_ack(settings, now_ns, output);
  }
  const SegmentNumber last_ack = next_expected_ - (ack_policy_.has_delayed_ack() ? 1 : 0);
  // The condition alternates unpredictably, so it is a mask instead of a branch.
  const std::int32_t timestamp_ms = header.get_timestamp_ms() & -std::int32_t{segment <= last_ack};
  recent_timestamp_ms_ = std::max(recent_timestamp_ms_, timestamp_ms);
  if (header.has_mark_or_cwr_flag()) [[unlikely]] {
    if (header.has_cwr_flag()) ack_policy_.record_cwr_flag();
    if (header.has_congestion_mark()) ack_policy_.record_congestion_mark();
    urgency = std::min(urgency, AckUrgency::kImmediate);
  }

  if (segment != next_expected_ || has_gap()) [[unlikely]] {
    return receive_out_of_order(context, now_ns, segment, output);
  }
  ++next_expected_;
  output.goodput_bytes += packet.size_bytes - kTcpHeaderBytes;
  output.arrived_bytes += packet.size_bytes - kTcpHeaderBytes;
  ack_policy_.update_timeout(now_ns);
  if (!settings.delayed_ack || urgency == AckUrgency::kImmediate ||
      ack_policy_.record_in_order_segment(now_ns, urgency == AckUrgency::kAwaitsReply)) {
    send_ack(settings, now_ns, output);
  }
}

[[gnu::noinline, gnu::flatten]] void TcpReceiver::receive_out_of_order(FlowContext context,
                                                                       TimeNs now_ns,
                                                                       SegmentNumber segment,
                                                                       TcpOutput& output) {
  const TcpSettings& settings = context.get_settings();
  if (segment < next_expected_) {
    ack_policy_.enter_quick_mode();
    return send_ack(settings, now_ns, output, segment);
  }
  if (!has_gap()) {
    buffer_ = std::make_unique<ReassemblyBuffer>(next_expected_);
    ack_policy_.reset_duplicate_count();
  }
  // Otherwise a block could leave the ACK before it was ever reported.
  if (ack_policy_.has_compressed_acks() && buffer_->displaces_recent_block(segment))
    send_ack(settings, now_ns, output);
  if (!buffer_->insert_segment(segment)) return send_ack(settings, now_ns, output, segment);

  output.arrived_bytes += get_payload_bytes(context, segment);
  if (segment == next_expected_) {
    next_expected_ = buffer_->get_next_expected();
    if (buffer_->is_empty()) buffer_.reset();
    output.goodput_bytes += get_received_bytes(context) - get_offset_bytes(context, segment);
    ack_policy_.update_timeout(now_ns);
    ack_policy_.reset_duplicate_count();
  }
  if (!settings.delayed_ack || !settings.sack || !has_gap() ||
      ack_policy_.record_segment_with_gap(now_ns)) {
    send_ack(settings, now_ns, output);
  }
}

void TcpReceiver::send_ack(const TcpSettings& settings, TimeNs now_ns, TcpOutput& output,
                           SegmentNumber duplicate) {
  TcpHeader& ack = output.append_packet(TcpPacketKind::kAck, transfer_, next_expected_);
  ack_policy_.handle_sent_ack();
  if (settings.sack) {
    if (duplicate != kNoSegment && next_expected_ - duplicate <= kMaxWindowSegments) {
      ack.set_duplicate_segment(duplicate);
    }
    if (has_gap()) [[unlikely]]
      buffer_->write_sack_blocks(ack);
  }
  if (ack_policy_.echoes_congestion()) [[unlikely]] {
    ack.set_ece_flag();
  }
  echo_timestamp(recent_timestamp_ms_, now_ns + settings.send_jitter_ns, output);
}

}  // namespace orbitwarp
