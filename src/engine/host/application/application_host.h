#pragma once

#include "engine/host/application/tcp_connection.h"

namespace orbitwarp {

/// The role of either end of an application's flow. It connects an ApplicationEndpoint to a
/// TcpConnection, or else to datagrams. A datagram travels as a segment that holds one message.
class ApplicationHost {
 public:
  /// `direction` is 1 for the client.
  ApplicationHost(FlowContext context, unsigned direction);

  TimeNs get_timer_ns() const { return timer_ns_; }
  bool has_connection() const { return connection_ != nullptr; }
  bool has_transfer(FlowContext /*context*/) const {
    return !connection_ || connection_->is_busy();
  }
  /// The payload from the server that the client holds behind gaps.
  std::uint64_t count_buffered_bytes(FlowContext context) const {
    return connection_ && connection_->is_client() ? connection_->count_buffered_bytes(context) : 0;
  }

  /// Starts loading what most calls read, apart from get_transfer and get_buffer.
  void prefetch_hot_state() const {
    TcpConnection::prefetch_hot_state(connection_ ? static_cast<const void*>(connection_.get())
                                                  : application_.get());
  }
  /// Only for the server. Null unless the connection has unacknowledged data.
  const TcpTransfer* get_transfer() const {
    return static_cast<const TcpTransfer*>(prefetch_address_);
  }
  /// Only for the client. Null unless the received data has a gap.
  const ReassemblyBuffer* get_buffer() const {
    return static_cast<const ReassemblyBuffer*>(prefetch_address_);
  }

  // `direction` is that of the constructor.
  void expire_timer(FlowContext context, unsigned direction, TimeNs now_ns, TcpOutput& output);
  void receive_packet(FlowContext context, unsigned direction, const TcpCall& call,
                      const TcpPacket& packet, TcpOutput& output);
  void receive_notice(FlowContext context, const HandoverNotice& notice, TcpOutput& output);
  void serialize_state(FlowContext context, TcpStateArchive& archive);

 private:
  /// Passes `message` to the application, or its timer if that is null.
  void call_application(FlowContext context, unsigned direction, TimeNs now_ns,
                        const Message* message, TcpOutput& output);
  void update_cached_state();

  std::unique_ptr<ApplicationEndpoint> application_;
  /// Null over UDP.
  std::unique_ptr<TcpConnection> connection_;
  TimeNs application_timer_ns_ = kInfiniteTime;
  // These two follow from the other members.
  TimeNs timer_ns_ = kInfiniteTime;
  /// The result of get_transfer or get_buffer. A TcpEndpoint has no room for two pointers.
  const void* prefetch_address_ = nullptr;
};

}  // namespace orbitwarp
