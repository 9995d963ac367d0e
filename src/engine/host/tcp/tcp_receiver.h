#pragma once

#include <memory>

#include "engine/host/tcp/ack_policy.h"
#include "engine/host/tcp/flow_settings.h"
#include "engine/host/tcp/reassembly_buffer.h"
#include "engine/host/tcp/tcp_output.h"

namespace orbitwarp {

/// The destination of a flow. Its application reads in-order data at once. It owns heap memory only
/// while there is a gap.
class TcpReceiver {
 public:
  explicit TcpReceiver(const Flow& flow) : segment_bytes_(orbitwarp::get_segment_bytes(flow)) {}
  /// Restore a state next.
  TcpReceiver() = default;

  TimeNs get_timer_ns() const { return ack_policy_.get_timer_ns(); }
  /// Null unless there is a gap.
  const ReassemblyBuffer* get_buffer() const { return buffer_.get(); }
  /// False from the last segment of a transfer to the next SYN.
  bool has_transfer(FlowContext context) const {
    return get_received_bytes(context) != context.get_transfer_bytes(transfer_);
  }
  /// The payload behind the gaps.
  std::uint64_t count_buffered_bytes(FlowContext context) const;

  void expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void receive_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                      TcpOutput& output);
  void serialize_state(FlowContext context, TcpStateArchive& archive);

  // For TcpConnection.
  SegmentNumber get_next_expected() const { return next_expected_; }
  std::int64_t get_segment_bytes() const { return segment_bytes_; }
  AckPolicy& get_ack_policy() { return ack_policy_; }
  /// Answers the SYN-ACK at the end that opens the connection.
  void receive_syn_ack(FlowContext context, TimeNs now_ns, const TcpHeader& header,
                       TcpOutput& output);
  void receive_segment(FlowContext context, TimeNs now_ns, const TcpPacket& packet,
                       AckUrgency urgency, TcpOutput& output);
  /// Adds the cumulative ACK to a data segment, which then replaces a delayed ACK.
  void attach_ack(TcpHeader& segment, TimeNs latest_send_ns);

 private:
  bool has_gap() const { return buffer_ != nullptr; }
  /// The payload of the segments below `segment`.
  std::int64_t get_offset_bytes(FlowContext context, SegmentNumber segment) const {
    return std::min(segment * segment_bytes_, context.get_transfer_bytes(transfer_));
  }
  std::int64_t get_payload_bytes(FlowContext context, SegmentNumber segment) const {
    return get_offset_bytes(context, segment + 1) - get_offset_bytes(context, segment);
  }
  std::int64_t get_received_bytes(FlowContext context) const {
    return get_offset_bytes(context, next_expected_);
  }

  /// Takes a segment that is not the next expected one, or that arrives while there is a gap.
  void receive_out_of_order(FlowContext context, TimeNs now_ns, SegmentNumber segment,
                            TcpOutput& output);
  void send_ack(const TcpSettings& settings, TimeNs now_ns, TcpOutput& output,
                SegmentNumber duplicate = kNoSegment);

  std::unique_ptr<ReassemblyBuffer> buffer_;
  SegmentNumber next_expected_ = 0;
  AckPolicy ack_policy_;
  /// The timestamp that ACKs echo: TS.Recent of RFC 7323.
  std::int32_t recent_timestamp_ms_ = 0;
  /// The low bits of the current transfer's index. It starts just before transfer 0.
  std::uint16_t transfer_ = UINT16_MAX;
  /// Saved with the state, because reading it from the flow misses the cache.
  std::uint16_t segment_bytes_ = 0;
};

}  // namespace orbitwarp
