#pragma once

#include <memory>

#include "scenario/scenario.h"
#include "tcp/reassembly_buffer.h"
#include "tcp/tcp_output.h"

namespace orbitwarp {

/// The destination of a flow. Its application reads in-order data at once. It owns heap memory only
/// from the first gap of a transfer to the end of that transfer.
class TcpReceiver {
 public:
  TcpReceiver(const Scenario& scenario, FlowId flow);
  explicit TcpReceiver(TcpStateArchive& archive) { serialize_state(archive); }

  TimeNs get_timer_ns() const { return ack_timer_ns_; }
  HeapStateHint get_heap_state() const { return buffer_ ? buffer_->get_hint() : HeapStateHint{}; }
  void expire_timer(TimeNs /*now_ns*/, TcpOutput& output) { send_ack(output); }
  void receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output);
  void serialize_state(TcpStateArchive& archive);

 private:
  bool has_gap() const { return buffer_ && !buffer_->is_empty(); }
  std::int64_t get_received_bytes() const {
    return std::min(next_expected_ * segment_bytes_, transfer_bytes_);
  }

  void receive_segment(TimeNs now_ns, const TcpHeader& header, TcpOutput& output);
  /// Returns false for a duplicate.
  bool buffer_segment(SegmentNumber segment);
  void send_ack(TcpOutput& output, SegmentNumber duplicate = kNoSegment);

  std::unique_ptr<ReassemblyBuffer> buffer_;
  SegmentNumber next_expected_ = 0;
  TimeNs ack_timer_ns_ = kInfiniteTime;
  /// The timestamp that ACKs echo: TS.Recent of RFC 7323.
  std::int32_t recent_timestamp_ms_ = 0;
  /// The low bits of the current transfer's index. It starts just before transfer 0.
  std::uint16_t transfer_ = UINT16_MAX;

  // Constants, saved with the state because reading them from the scenario misses the cache.
  std::uint16_t segment_bytes_ = 0;
  bool uses_sack_ = false;
  bool delays_acks_ = false;
  std::int64_t transfer_bytes_ = 0;
};

}  // namespace orbitwarp
