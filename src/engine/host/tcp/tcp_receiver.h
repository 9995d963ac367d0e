#pragma once

#include <memory>

#include "base/prefetch.h"
#include "engine/host/tcp/ack_policy.h"
#include "engine/host/tcp/flow_settings.h"
#include "engine/host/tcp/reassembly_buffer.h"
#include "engine/host/tcp/tcp_output.h"

namespace orbitwarp {

/// The destination of a flow. Its application reads in-order data at once. It owns heap memory only
/// from the first gap of a transfer to the end of that transfer.
class TcpReceiver {
 public:
  explicit TcpReceiver(const Flow& flow) : segment_bytes_(get_segment_bytes(flow)) {}
  /// Restore a state next.
  TcpReceiver() = default;

  TimeNs get_timer_ns() const { return ack_policy_.get_timer_ns(); }
  void prefetch_heap_state() const {
    if (buffer_) prefetch_object(*buffer_);
  }
  void prefetch_window_entry() const {
    if (buffer_) prefetch(buffer_->get_expected_entry());
  }
  void expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void receive_packet(FlowContext context, TimeNs now_ns, const TcpPacket& packet,
                      TcpOutput& output);
  void serialize_state(FlowContext context, TcpStateArchive& archive);

  /// Header prediction: true for the next segment in order, if it is not a transfer's last one.
  /// Requires that there is no gap.
  bool is_predicted(const TcpHeader& header, TimeNs latest_send_ns) const {
    std::uint64_t word;
    std::memcpy(&word, &header, sizeof word);
    return word << 8 == make_header_word(TcpPacketKind::kData, transfer_, next_expected_) << 8 &&
           header.get_timestamp_ms() + 1 >= recent_timestamp_ms_ &&
           !is_long_echo(recent_timestamp_ms_, latest_send_ns);
  }
  /// Requires is_predicted and `delayed_ack`. Returns true if take_predicted_ack must follow.
  bool receive_predicted_segment(TimeNs now_ns, const TcpHeader& header) {
    const std::int32_t mask = ack_policy_.has_delayed_ack() ? 0 : -1;
    recent_timestamp_ms_ = std::max(recent_timestamp_ms_, header.get_timestamp_ms() & mask);
    ++next_expected_;
    ack_policy_.update_timeout(now_ns);
    return ack_policy_.record_in_order_segment(now_ns);
  }
  /// The first two words of the header.
  std::array<std::uint64_t, 2> take_predicted_ack() {
    ack_policy_.handle_sent_ack();
    const std::uint64_t echo_ms = static_cast<std::uint16_t>(recent_timestamp_ms_);
    return {make_header_word(TcpPacketKind::kAck, transfer_, next_expected_) | echo_ms << 56,
            echo_ms >> 8};
  }
  bool is_complete(const TcpSettings& settings) const {
    return get_received_bytes(settings) == settings.transfer_bytes;
  }
  std::uint16_t get_full_payload_bytes() const { return segment_bytes_; }
  bool has_gap() const { return buffer_ && !buffer_->is_empty(); }

 private:
  /// The payload of the segments below `segment`.
  std::int64_t get_offset_bytes(const TcpSettings& settings, SegmentNumber segment) const {
    return std::min(segment * segment_bytes_, settings.transfer_bytes.value_or(kUnlimitedBytes));
  }
  std::int64_t get_received_bytes(const TcpSettings& settings) const {
    return get_offset_bytes(settings, next_expected_);
  }

  void receive_segment(const TcpSettings& settings, TimeNs now_ns, const TcpHeader& header,
                       TcpOutput& output);
  /// Takes a segment that is not the next expected one, or that arrives while there is a gap.
  void receive_out_of_order(const TcpSettings& settings, TimeNs now_ns, SegmentNumber segment,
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
