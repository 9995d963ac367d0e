#include "engine/host/tcp/tcp_endpoint.h"

#include "base/hash.h"

namespace orbitwarp {
namespace {

/// Precedes the saved fields. They are trusted once the checksum matches.
struct StatePrefix {
  std::uint32_t payload_bytes = 0;
  std::uint32_t checksum = 0;
};

}  // namespace

TcpEndpoint::TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction)
    : scenario_(&scenario),
      role_(direction == 0 ? Role(TcpSender({scenario, flow, scenario.flows[flow].table}))
                           : Role(TcpReceiver(scenario.flows[flow]))),
      table_(scenario.flows[flow].table),
      id_(2 * flow + direction) {}

TcpEndpoint::TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction,
                         ByteReader& state)
    : scenario_(&scenario),
      role_(direction == 0 ? Role(TcpSender()) : Role(TcpReceiver())),
      id_(2 * flow + direction) {
  const auto prefix = state.read_value<StatePrefix>();
  const ByteView payload = state.read_bytes(prefix.payload_bytes);
  if (compute_checksum(payload) != prefix.checksum) {
    throw Error("corrupt TCP state of flow {}, direction {}: checksum mismatch", flow, direction);
  }
  TcpStateArchive archive(payload);
  serialize_state(archive);
}

void TcpEndpoint::save_state(Bytes& state) const {
  const std::size_t prefix_offset = state.size();
  append_value(state, StatePrefix{});
  TcpStateArchive archive(state);
  // A saving archive only reads the fields.
  const_cast<TcpEndpoint&>(*this).serialize_state(archive);
  const ByteView payload = ByteView(state).substr(prefix_offset + sizeof(StatePrefix));
  const StatePrefix prefix{static_cast<std::uint32_t>(payload.size()), compute_checksum(payload)};
  std::memcpy(&state[prefix_offset], &prefix, sizeof prefix);
}

void TcpEndpoint::call_role(TimeNs now_ns, TcpOutput& output, const std::uint64_t* jitter_bits,
                            const auto& handle_event) {
  const std::size_t prior_packet_count = output.packets.size();
  std::visit(handle_event, role_);
  if (output.packets.size() == prior_packet_count) return;
  output.send_ns =
      jitter_.draw_send_ns(*scenario_, get_context().get_settings(), id_, now_ns, jitter_bits);
}

void TcpEndpoint::expire_timer(TimeNs now_ns, TcpOutput& output, const std::uint64_t* jitter_bits) {
  call_role(now_ns, output, jitter_bits,
            [&](auto& role) { role.expire_timer(get_context(), now_ns, output); });
}

[[gnu::flatten]] void TcpEndpoint::receive_packet(TimeNs now_ns, const TcpPacket& packet,
                                                  TcpOutput& output,
                                                  const std::uint64_t* jitter_bits) {
  call_role(now_ns, output, jitter_bits,
            [&](auto& role) { role.receive_packet(get_context(), now_ns, packet, output); });
}

void TcpEndpoint::serialize_state(TcpStateArchive& archive) {
  archive(jitter_, table_);
  std::visit([&](auto& role) { role.serialize_state(get_context(), archive); }, role_);
}

std::uint32_t TcpEndpoint::compute_checksum(ByteView payload) const {
  return static_cast<std::uint32_t>(hash_bytes(payload)) ^ id_;
}

}  // namespace orbitwarp
