#pragma once

#include "engine/host/application/message_ends.h"
#include "engine/host/tcp/tcp_receiver.h"
#include "engine/host/tcp/tcp_transfer.h"
#include "orbitwarp/application.h"

namespace orbitwarp {

/// One end of a persistent connection that carries messages in both directions. A TcpTransfer sends
/// and a TcpReceiver receives. This class adds what involves both, or an idle period, or the bounds
/// of messages. Each message starts a new segment.
class TcpConnection : public PooledState {
 public:
  /// The client sends the SYN. The server records the flow's rows of the table `tcp`.
  TcpConnection(FlowContext context, bool is_client);

  TimeNs get_timer_ns() const { return std::min(receiver_.get_timer_ns(), send_timer_ns_); }
  bool is_client() const { return is_client_; }
  /// Null unless it has unacknowledged data.
  const TcpTransfer* get_busy_transfer() const { return is_sending_ ? transfer_.get() : nullptr; }
  const ReassemblyBuffer* get_buffer() const { return receiver_.get_buffer(); }
  /// True while a message is partly sent or partly received.
  bool is_busy() const { return is_sending_ || first_byte_ns_ != kInfiniteTime; }
  /// The payload behind the gaps.
  std::uint64_t count_buffered_bytes(FlowContext context) const;
  /// Starts loading what most segments and ACKs read.
  static void prefetch_hot_state(const void* connection) { prefetch_lines<0, 2>(connection); }

  void send_message(FlowContext context, TimeNs now_ns, std::uint64_t size_bytes, std::uint64_t tag,
                    TcpOutput& output);
  /// Handles the timers that are due, if any.
  void expire_timers(FlowContext context, TimeNs now_ns, TcpOutput& output);
  /// The caller must then take all messages.
  void receive_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                      TcpOutput& output);
  void receive_notice(FlowContext context, const HandoverNotice& notice, TcpOutput& output);
  bool has_message() const {
    return received_ends_.get_first_segment() < receiver_.get_next_expected();
  }
  Message take_message(TimeNs now_ns);

  void serialize_state(FlowContext context, TcpStateArchive& archive);

 private:
  void create_transfer(FlowContext context);
  void receive_handshake_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                                TcpOutput& output);
  void receive_ack(FlowContext context, const TcpCall& call, const TcpPacket& ack,
                   TcpOutput& output);
  void receive_attached_ack(FlowContext context, const TcpCall& call, const TcpPacket& segment,
                            TcpOutput& output);
  void receive_segment(FlowContext context, TimeNs now_ns, const TcpPacket& segment,
                       TcpOutput& output);
  /// Calls `call_transfer()`, completes the segments that this appends, and follows its state.
  void drive_transfer(FlowContext context, TimeNs now_ns, TcpOutput& output, auto call_transfer);
  void complete_segments(FlowContext context, TimeNs now_ns, std::span<TcpPacket> segments);
  void record_sample(FlowContext context, TimeNs now_ns, TcpOutput& output);

  TcpReceiver receiver_;
  TimeNs send_timer_ns_ = kInfiniteTime;
  /// Null before the first SYN or message.
  std::unique_ptr<TcpTransfer> transfer_;
  /// The most segments that were outstanding in the round trip until `flight_end_`.
  std::int32_t max_flight_count_ = 0;
  bool is_client_;
  bool is_sending_ = false;
  /// It has sent data soon after receiving data, which Linux calls the ping-pong mode.
  bool is_interactive_ = false;
  /// False for a flow without rows in the table `tcp`.
  bool is_sampled_;
  SegmentNumber flight_end_ = 0;
  // The times of the last data segments.
  TimeNs last_sent_ns_ = 0;
  TimeNs last_received_ns_ = -kInfiniteTime;
  /// When the first byte of the arriving message came, or kInfiniteTime.
  TimeNs first_byte_ns_ = kInfiniteTime;
  /// The ends of the sent messages that are not acknowledged, and of the received ones not taken.
  MessageEnds sent_ends_;
  MessageEnds received_ends_;

  // Only the end of a message and a sample use these.
  SegmentNumber first_received_segment_ = 0;
  /// The missing bytes of all acknowledged messages.
  std::int64_t missing_bytes_ = 0;
  TimeNs last_sample_ns_ = -kInfiniteTime;
};

}  // namespace orbitwarp
