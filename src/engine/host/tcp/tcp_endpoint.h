#pragma once

#include <variant>

#include "base/byte_stream.h"
#include "engine/host/tcp/send_jitter.h"
#include "engine/host/tcp/tcp_output.h"
#include "engine/host/tcp/tcp_receiver.h"
#include "engine/host/tcp/tcp_sender.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// One end of a TCP flow: a state machine without I/O. Movable. The scenario must outlive it.
class TcpEndpoint {
 public:
  /// `direction` is 0 at the flow's source, which sends the data, and 1 at its destination.
  TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction);
  /// Restores the state that save_state wrote. Throws Error if it is truncated, corrupt or that of
  /// another endpoint.
  TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction, ByteReader& state);

  /// Appends to `state`. The bytes depend only on the calls that the endpoint has received.
  void save_state(Bytes& state) const;

  /// When expire_timer is due next, or kInfiniteTime. After any call at `now_ns` it is later than
  /// `now_ns`, unless it was equal to `now_ns` before a call to receive_packet.
  TimeNs get_timer_ns() const {
    return std::visit([](const auto& role) { return role.get_timer_ns(); }, role_);
  }

  // These two start loading, in this order, what the next call will probably read.
  void prefetch_heap_state() const {
    std::visit([](const auto& role) { role.prefetch_heap_state(); }, role_);
  }
  void prefetch_window_entry() const {
    std::visit([](const auto& role) { role.prefetch_window_entry(); }, role_);
  }

  // `jitter_bits` is the `drawn_bits` of SendJitter.
  /// Requires `now_ns == get_timer_ns()`.
  void expire_timer(TimeNs now_ns, TcpOutput& output, const std::uint64_t* jitter_bits = nullptr);
  /// `packet` must come from the other end of the flow.
  void receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output,
                      const std::uint64_t* jitter_bits = nullptr);

  /// True from the first packet of a transfer to its last one.
  bool has_transfer() const {
    const auto* sender = std::get_if<TcpSender>(&role_);
    return sender != nullptr ? sender->get_transfer() != nullptr
                             : !std::get<TcpReceiver>(role_).is_complete(get_context().get_settings());
  }
  // For predicted calls. The endpoint must have that role.
  TcpSender& get_sender() { return get_role<TcpSender>(); }
  TcpReceiver& get_receiver() { return get_role<TcpReceiver>(); }
  SendJitter& get_jitter() { return jitter_; }

 private:
  template <typename Type>
  Type& get_role() {
    if (!std::holds_alternative<Type>(role_)) __builtin_unreachable();
    return *std::get_if<Type>(&role_);
  }

  using Role = std::variant<TcpSender, TcpReceiver>;

  FlowContext get_context() const { return {*scenario_, id_ / 2, table_}; }
  /// Calls `handle_event(role)`, and sets the send time of the packets that this appends.
  void call_role(TimeNs now_ns, TcpOutput& output, const std::uint64_t* jitter_bits,
                 const auto& handle_event);
  void serialize_state(TcpStateArchive& archive);
  std::uint32_t compute_checksum(ByteView payload) const;

  const Scenario* scenario_;
  SendJitter jitter_;
  /// The next two members use its padding.
  [[no_unique_address]] Role role_;
  std::uint16_t table_ = 0;
  /// `2 * flow + direction`.
  std::uint32_t id_;
};
static_assert(sizeof(TcpEndpoint) <= 64);

}  // namespace orbitwarp
