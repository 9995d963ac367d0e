#pragma once

#include <variant>

#include "base/byte_stream.h"
#include "engine/host/application/application_host.h"
#include "engine/host/tcp/send_jitter.h"
#include "engine/host/tcp/tcp_output.h"
#include "engine/host/tcp/tcp_receiver.h"
#include "engine/host/tcp/tcp_sender.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// One end of a TCP flow or of an application's flow: a state machine without I/O. Movable. The
/// scenario must outlive it.
class TcpEndpoint {
 public:
  /// Belongs to no flow, and can only be assigned to.
  TcpEndpoint() = default;
  /// `direction` is 0 at the flow's source, which sends the data, and 1 at its destination.
  TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction);
  /// Restores the state that save_state wrote. Throws Error if it is truncated, corrupt or that of
  /// another endpoint.
  TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction, ByteReader& state);

  /// Appends to `state`. The bytes depend only on the calls that the endpoint has received.
  void save_state(Bytes& state) const;
  /// Advances `state` past the result of one save_state.
  static void skip_state(ByteReader& state);

  /// When expire_timer is due next, or kInfiniteTime. After any call at `now_ns` it is later than
  /// `now_ns`, unless it was equal to `now_ns` before a call to receive_packet.
  TimeNs get_timer_ns() const {
    return std::visit([](const auto& role) { return role.get_timer_ns(); }, role_);
  }

  bool has_application() const { return std::holds_alternative<ApplicationHost>(role_); }
  bool has_transfer() const {
    return std::visit([&](const auto& role) { return role.has_transfer(get_context()); }, role_);
  }

  /// The payload that a receiver holds behind gaps, or 0 for a sender.
  std::uint64_t count_buffered_bytes() const {
    if (has_application()) return get_role<ApplicationHost>().count_buffered_bytes(get_context());
    const auto* const receiver = std::get_if<TcpReceiver>(&role_);
    return receiver != nullptr ? receiver->count_buffered_bytes(get_context()) : 0;
  }

  /// Requires `now_ns == get_timer_ns()`.
  void expire_timer(TimeNs now_ns, TcpOutput& output);
  /// `packet` must come from the other end of the flow.
  void receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output,
                      bool allows_prediction = false);
  /// Requires an endpoint that sends data over TCP. Leaves the timer as receive_packet does.
  void receive_notice(const HandoverNotice& notice, TcpOutput& output);

  // The following are for a caller that knows the endpoint's `Role`: TcpSender, TcpReceiver or
  // ApplicationHost.
  template <typename Role>
  const Role& get_role() const {
    if (!std::holds_alternative<Role>(role_)) __builtin_unreachable();
    return *std::get_if<Role>(&role_);
  }
  template <typename Role>
  bool has_transfer() const {
    return get_role<Role>().has_transfer(get_context());
  }
  template <typename Role>
  void expire_timer(const TcpCall& call, TcpOutput& output) {
    call_role<Role>(call, output, [&](Role& role, FlowContext context) {
      if constexpr (std::is_same_v<Role, ApplicationHost>) {
        role.expire_timer(context, id_ % 2, call.now_ns, output);
      } else {
        role.expire_timer(context, call.now_ns, output);
      }
    });
  }
  template <typename Role>
  void receive_packet(const TcpCall& call, const TcpPacket& packet, TcpOutput& output) {
    call_role<Role>(call, output, [&](Role& role, FlowContext context) {
      if constexpr (std::is_same_v<Role, ApplicationHost>) {
        role.receive_packet(context, id_ % 2, call, packet, output);
      } else {
        role.receive_packet(context, call, packet, output);
      }
    });
  }

 private:
  using AnyRole = std::variant<TcpSender, TcpReceiver, ApplicationHost>;

  static AnyRole create_role(FlowContext context, unsigned direction);
  FlowContext get_context() const { return {*scenario_, id_ / 2, scenario_->traffic[table_]}; }
  TcpCall make_call(TimeNs now_ns, bool allows_prediction) const;
  /// Calls `handle_event(role, context)`, and sets the send time of the packets that this appends.
  template <typename Role>
  void call_role(const TcpCall& call, TcpOutput& output, const auto& handle_event) {
    const std::size_t prior_packet_count = output.packets.size();
    const FlowContext context = get_context();
    handle_event(const_cast<Role&>(get_role<Role>()), context);
    if (output.packets.size() == prior_packet_count) return;
    output.send_ns = jitter_.draw_send_ns(call, context.get_settings().send_jitter_ns);
  }
  void serialize_state(TcpStateArchive& archive);
  std::uint32_t compute_checksum(ByteView payload) const;

  const Scenario* scenario_ = nullptr;
  SendJitter jitter_;
  /// The next two members use its padding.
  [[no_unique_address]] AnyRole role_;
  std::uint16_t table_ = 0;
  /// `2 * flow + direction`.
  std::uint32_t id_ = 0;
};
static_assert(sizeof(TcpEndpoint) <= 64);

}  // namespace orbitwarp
