#include "engine/host/application/tcp_connection.h"

#include <span>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// The range of TcpHeader::segment.
constexpr SegmentNumber kMaxConnectionSegments = (SegmentNumber{1} << 37) - 1;

}  // namespace

TcpConnection::TcpConnection(FlowContext context, bool is_client)
    : receiver_(context.scenario.flows[context.flow]),
      is_client_(is_client),
      is_sampled_(!is_client && context.scenario.has_series(context.flow)) {}

std::uint64_t TcpConnection::count_buffered_bytes(FlowContext context) const {
  return receiver_.count_buffered_bytes(context) -
         received_ends_.count_missing_bytes(kMaxConnectionSegments);
}

void TcpConnection::drive_transfer(FlowContext context, TimeNs now_ns, TcpOutput& output,
                                   auto call_transfer) {
  const std::size_t prior_count = output.packets.size();
  call_transfer();
  if (output.packets.size() > prior_count && transfer_->is_established())
    complete_segments(context, now_ns, std::span(output.packets).subspan(prior_count));
  while (sent_ends_.get_first_segment() < transfer_->get_outstanding().begin)
    missing_bytes_ += sent_ends_.take_first_end().missing_bytes;
  if (is_sending_ && transfer_->is_finished()) [[unlikely]] {
    is_sending_ = false;
    transfer_->begin_idle_period();
  }
  // A late ACK may start the pacing timer of an idle transfer, which would never expire it.
  send_timer_ns_ = is_sending_ ? transfer_->get_timer_ns() : kInfiniteTime;
  if (is_sampled_) [[unlikely]] {
    record_sample(context, now_ns, output);
  }
}

void TcpConnection::complete_segments(FlowContext context, TimeNs now_ns,
                                      std::span<TcpPacket> segments) {
  const TimeNs latest_send_ns = now_ns + context.get_settings().send_jitter_ns;
  for (TcpPacket& segment : segments) {
    if (const MessageEnd* end = sent_ends_.find_end(segment.header.get_segment())) [[unlikely]] {
      segment.header.end_message(end->tag);
      segment.size_bytes -= end->missing_bytes;
    }
    receiver_.attach_ack(segment.header, latest_send_ns);
  }
  last_sent_ns_ = now_ns;
  is_interactive_ |= now_ns - last_received_ns_ < receiver_.get_ack_policy().get_timeout_ns();
  const auto [first_unacked, next_unsent] = transfer_->get_outstanding();
  if (first_unacked >= flight_end_ || next_unsent - first_unacked > max_flight_count_) {
    max_flight_count_ = next_unsent - first_unacked;
    flight_end_ = next_unsent;
  }
}

[[gnu::noinline]] void TcpConnection::record_sample(FlowContext context, TimeNs now_ns,
                                                    TcpOutput& output) {
  if (now_ns - last_sample_ns_ < context.scenario.output.series_interval_ns ||
      transfer_->get_smoothed_rtt_ns() == 0)
    return;
  last_sample_ns_ = now_ns;
  output.samples.push_back(transfer_->make_sample(context.flow, now_ns, -missing_bytes_));
}

void TcpConnection::create_transfer(FlowContext context) {
  transfer_ = std::make_unique<TcpTransfer>(context.scenario, context.flow, 0);
}

void TcpConnection::send_message(FlowContext context, TimeNs now_ns, std::uint64_t size_bytes,
                                 std::uint64_t tag, TcpOutput& output) {
  const bool is_first = !transfer_;
  if (is_first) create_transfer(context);
  const std::int64_t segment_bytes = receiver_.get_segment_bytes();
  const std::int64_t count = (size_bytes - 1) / segment_bytes + 1;
  const SegmentNumber end_segment = transfer_->get_segment_count() + count;
  if (end_segment > kMaxConnectionSegments)
    throw Error("the messages exceed the limit of {} segments", kMaxConnectionSegments);
  sent_ends_.insert_end(end_segment - 1,
                        {tag, count * segment_bytes - static_cast<std::int64_t>(size_bytes)});
  if (!std::exchange(is_sending_, true) && transfer_->is_established()) {
    transfer_->end_idle_period(now_ns, now_ns - last_sent_ns_,
                               context.get_settings().slow_start_after_idle);
  }
  drive_transfer(context, now_ns, output, [&] {
    transfer_->append_segments(now_ns, count, output);
    if (is_first && is_client_) transfer_->send_first_syn(now_ns, output);
  });
}

void TcpConnection::expire_timers(FlowContext context, TimeNs now_ns, TcpOutput& output) {
  if (send_timer_ns_ <= now_ns)
    drive_transfer(context, now_ns, output, [&] { transfer_->expire_timer(now_ns, output); });
  if (receiver_.get_timer_ns() > now_ns) return;
  AckPolicy& policy = receiver_.get_ack_policy();
  const bool lacks_reply = is_interactive_ && policy.has_delayed_ack();
  receiver_.expire_timer(context, now_ns, output);
  if (!lacks_reply) return;
  is_interactive_ = false;
  policy.reset_timeout();
}

void TcpConnection::receive_packet(FlowContext context, const TcpCall& call,
                                   const TcpPacket& packet, TcpOutput& output) {
  const TcpPacketKind kind = packet.header.kind;
  if (kind >= TcpPacketKind::kAck) return receive_ack(context, call, packet, output);
  if (kind < TcpPacketKind::kData) [[unlikely]] {
    return receive_handshake_packet(context, call, packet, output);
  }
  // The first segment also completes the handshake if it overtakes the ACK.
  if (is_sending_ || receiver_.get_next_expected() == 0) [[unlikely]] {
    receive_attached_ack(context, call, packet, output);
  }
  receive_segment(context, call.now_ns, packet, output);
}

void TcpConnection::receive_notice(FlowContext context, const HandoverNotice& notice,
                                   TcpOutput& output) {
  if (!transfer_) return;
  drive_transfer(context, notice.now_ns, output,
                 [&] { transfer_->receive_notice(notice, output); });
}

[[gnu::noinline]] void TcpConnection::receive_handshake_packet(FlowContext context,
                                                               const TcpCall& call,
                                                               const TcpPacket& packet,
                                                               TcpOutput& output) {
  if (!transfer_) create_transfer(context);
  if (transfer_->is_established()) return;
  last_sent_ns_ = call.now_ns;
  if (is_client_) {
    receiver_.receive_syn_ack(context, call.now_ns, packet.header, output);
    return receive_ack(context, call, packet, output);
  }
  transfer_->accept_syn(call.now_ns, packet.header);
  receiver_.receive_packet(context, call, packet, output);
  output.packets.back().header.set_timestamp(call.now_ns);
}

void TcpConnection::receive_ack(FlowContext context, const TcpCall& call, const TcpPacket& ack,
                                TcpOutput& output) {
  // As in Linux, slow start continues up to twice the data that the application has in flight.
  transfer_->permit_slow_start(2 * max_flight_count_);
  drive_transfer(context, call.now_ns, output,
                 [&] { transfer_->receive_packet(call, ack, output); });
}

[[gnu::noinline]] void TcpConnection::receive_attached_ack(FlowContext context, const TcpCall& call,
                                                           const TcpPacket& segment,
                                                           TcpOutput& output) {
  const TcpHeader& header = segment.header;
  const auto [first_unacked, next_unsent] = transfer_->get_outstanding();
  const bool has_ack = header.has_attached_ack();
  const SegmentNumber end =
      first_unacked + (has_ack ? header.get_attached_ack_offset(first_unacked) : 0);
  // A data segment is never a duplicate ACK.
  if (transfer_->is_established() && (end == first_unacked || end > next_unsent)) return;
  TcpPacket ack;
  ack.header.assign(TcpPacketKind::kAck, 0, end);
  ack.header.set_echo(has_ack ? header.get_attached_echo_ms(call.now_ns - segment.delay_ns) : 0,
                      call.now_ns);
  if (header.has_attached_ece_flag()) ack.header.set_ece_flag();
  receive_ack(context, call, ack, output);
}

void TcpConnection::receive_segment(FlowContext context, TimeNs now_ns, const TcpPacket& segment,
                                    TcpOutput& output) {
  const SegmentNumber prior_expected = receiver_.get_next_expected();
  const std::int64_t segment_bytes = receiver_.get_segment_bytes();
  const std::int64_t payload_bytes = segment.size_bytes - kTcpHeaderBytes;
  const bool is_last = segment.header.kind == TcpPacketKind::kLastData;
  AckUrgency urgency = is_last ? AckUrgency::kImmediate : AckUrgency::kNormal;
  if (is_interactive_) urgency = AckUrgency::kAwaitsReply;

  // The receiver takes each segment beyond a gap to be full, so its byte counts are replaced.
  const std::uint64_t prior_goodput_bytes = output.goodput_bytes;
  const std::uint64_t prior_arrived_bytes = output.arrived_bytes;
  receiver_.receive_segment(context, now_ns, segment, urgency, output);
  if (output.arrived_bytes == prior_arrived_bytes) [[unlikely]] {
    is_interactive_ = false;
    return;
  }
  if (is_last) [[unlikely]] {
    received_ends_.insert_end(segment.header.get_segment(),
                              {segment.header.get_tag(), segment_bytes - payload_bytes});
  }
  const SegmentNumber next_expected = receiver_.get_next_expected();
  output.arrived_bytes = prior_arrived_bytes + payload_bytes;
  output.goodput_bytes = prior_goodput_bytes + (next_expected - prior_expected) * segment_bytes -
                         received_ends_.count_missing_bytes(next_expected);
  last_received_ns_ = now_ns;
  if (next_expected > prior_expected) first_byte_ns_ = std::min(first_byte_ns_, now_ns);
}

Message TcpConnection::take_message(TimeNs now_ns) {
  const SegmentNumber end_segment = received_ends_.get_first_segment() + 1;
  const MessageEnd end = received_ends_.take_first_end();
  const std::uint64_t size_bytes =
      (end_segment - first_received_segment_) * receiver_.get_segment_bytes() - end.missing_bytes;
  const Message message{size_bytes, end.tag, first_byte_ns_};
  first_received_segment_ = end_segment;
  first_byte_ns_ = receiver_.get_next_expected() > end_segment ? now_ns : kInfiniteTime;
  return message;
}

void TcpConnection::serialize_state(FlowContext context, TcpStateArchive& archive) {
  bool has_transfer = transfer_ != nullptr;
  archive(has_transfer);
  if (!has_transfer) return;
  archive(send_timer_ns_, max_flight_count_, is_sending_, is_interactive_, flight_end_,
          last_sent_ns_, last_received_ns_, first_byte_ns_, first_received_segment_, missing_bytes_,
          last_sample_ns_);
  receiver_.serialize_state(context, archive);
  sent_ends_.serialize_state(archive);
  received_ends_.serialize_state(archive);
  if (archive.is_restoring()) create_transfer(context);
  transfer_->serialize_state(archive);
}

}  // namespace orbitwarp
