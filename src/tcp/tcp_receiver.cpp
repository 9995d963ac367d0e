#include "tcp/tcp_receiver.h"

#include "tcp/flow_settings.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kAckDelayNs = 40 * kMillisecond;

}  // namespace

TcpReceiver::TcpReceiver(const Scenario& scenario, FlowId flow) {
  const TcpSettings& settings = get_traffic_table(scenario, flow).tcp;
  segment_bytes_ = get_segment_bytes(scenario.flows[flow]);
  uses_sack_ = settings.sack;
  delays_acks_ = settings.delayed_ack;
  transfer_bytes_ = settings.transfer_bytes.value_or(kUnlimitedBytes);
}

void TcpReceiver::receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output) {
  const TcpHeader& header = packet.header;
  // A sender starts a transfer only after the previous one has arrived completely.
  if (header.kind == TcpPacketKind::kSyn &&
      header.transfer == static_cast<std::uint16_t>(transfer_ + 1)) {
    transfer_ = header.transfer;
    next_expected_ = 0;
  }
  if (header.transfer != transfer_) return;
  if (header.kind == TcpPacketKind::kSyn) {
    recent_timestamp_ms_ = std::max(recent_timestamp_ms_, header.get_timestamp_ms());
    output.append_packet(TcpPacketKind::kSynAck, transfer_).echo_ms = header.get_timestamp_ms();
  } else {
    receive_segment(now_ns, header, output);
  }
}

void TcpReceiver::serialize_state(TcpStateArchive& archive) {
  bool has_buffer = has_gap();
  archive(next_expected_, ack_timer_ns_, recent_timestamp_ms_, transfer_, segment_bytes_,
          uses_sack_, delays_acks_, transfer_bytes_, has_buffer);
  if (!has_buffer) return;
  if (archive.is_restoring()) buffer_ = std::make_unique<ReassemblyBuffer>();
  buffer_->serialize_state(archive);
}

void TcpReceiver::receive_segment(TimeNs now_ns, const TcpHeader& header, TcpOutput& output) {
  const SegmentNumber segment = header.get_segment();
  // PAWS (RFC 7323) discards a segment that is older than the echoed one. Linux tolerates one tick.
  if (header.get_timestamp_ms() + 1 < recent_timestamp_ms_ && segment >= next_expected_) {
    return send_ack(output);
  }
  const SegmentNumber last_ack = next_expected_ - (ack_timer_ns_ == kInfiniteTime ? 0 : 1);
  if (segment <= last_ack) {
    recent_timestamp_ms_ = std::max(recent_timestamp_ms_, header.get_timestamp_ms());
  }

  const std::int64_t prior_bytes = get_received_bytes();
  const bool is_in_order = segment == next_expected_ && !has_gap();
  if (is_in_order) {
    ++next_expected_;
  } else if (segment < next_expected_ || !buffer_segment(segment)) {
    return send_ack(output, segment);
  }
  output.goodput_bytes += get_received_bytes() - prior_bytes;

  const bool is_complete = get_received_bytes() == transfer_bytes_;
  if (is_complete) buffer_.reset();
  if (delays_acks_ && is_in_order && !is_complete && ack_timer_ns_ == kInfiniteTime) {
    ack_timer_ns_ = now_ns + kAckDelayNs;
  } else {
    send_ack(output);
  }
}

bool TcpReceiver::buffer_segment(SegmentNumber segment) {
  if (!buffer_) buffer_ = std::make_unique<ReassemblyBuffer>();
  if (buffer_->is_empty()) buffer_->restart_at(next_expected_);
  const bool is_new = buffer_->insert_segment(segment);
  next_expected_ = buffer_->get_next_expected();
  return is_new;
}

void TcpReceiver::send_ack(TcpOutput& output, SegmentNumber duplicate) {
  TcpHeader& ack = output.append_packet(TcpPacketKind::kAck, transfer_, next_expected_);
  ack.echo_ms = recent_timestamp_ms_;
  if (uses_sack_ && duplicate != kNoSegment && next_expected_ - duplicate <= kMaxWindowSegments) {
    ack.set_duplicate_segment(duplicate);
  }
  if (uses_sack_ && has_gap()) buffer_->write_sack_blocks(ack);
  ack_timer_ns_ = kInfiniteTime;
}

}  // namespace orbitwarp
