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
      role_(create_role({scenario, flow, get_traffic_table(scenario, flow)}, direction)),
      table_(scenario.flows[flow].table),
      id_(2 * flow + direction) {}

TcpEndpoint::TcpEndpoint(const Scenario& scenario, FlowId flow, unsigned direction,
                         ByteReader& state)
    : scenario_(&scenario),
      role_(direction == 0 ? AnyRole(TcpSender()) : AnyRole(TcpReceiver())),
      id_(2 * flow + direction) {
  const auto prefix = state.read_value<StatePrefix>();
  const ByteView payload = state.read_bytes(prefix.payload_bytes);
  if (compute_checksum(payload) != prefix.checksum) {
    throw Error("corrupt TCP state of flow {}, direction {}: checksum mismatch", flow, direction);
  }
  TcpStateArchive archive(payload);
  serialize_state(archive);
}

TcpEndpoint::AnyRole TcpEndpoint::create_role(FlowContext context, unsigned direction) {
  if (context.table.application) return ApplicationHost(context, direction);
  if (direction == 0) return TcpSender(context);
  return TcpReceiver(context.scenario.flows[context.flow]);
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

void TcpEndpoint::skip_state(ByteReader& state) {
  state.read_bytes(state.read_value<StatePrefix>().payload_bytes);
}

TcpCall TcpEndpoint::make_call(TimeNs now_ns, bool allows_prediction) const {
  return {now_ns, get_nominal_epoch_end_ns(*scenario_, now_ns),
          SendJitter::draw_bits(scenario_->seed, id_, now_ns), allows_prediction};
}

void TcpEndpoint::expire_timer(TimeNs now_ns, TcpOutput& output) {
  const TcpCall call = make_call(now_ns, false);
  std::visit([&]<typename Role>(Role&) { expire_timer<Role>(call, output); }, role_);
}

void TcpEndpoint::receive_packet(TimeNs now_ns, const TcpPacket& packet, TcpOutput& output,
                                 bool allows_prediction) {
  const TcpCall call = make_call(now_ns, allows_prediction);
  std::visit([&]<typename Role>(Role&) { receive_packet<Role>(call, packet, output); }, role_);
}

void TcpEndpoint::receive_notice(const HandoverNotice& notice, TcpOutput& output) {
  const TcpCall call = make_call(notice.now_ns, false);
  const auto pass_notice = [&](auto& role, FlowContext context) {
    role.receive_notice(context, notice, output);
  };
  if (has_application()) return call_role<ApplicationHost>(call, output, pass_notice);
  call_role<TcpSender>(call, output, pass_notice);
}

void TcpEndpoint::serialize_state(TcpStateArchive& archive) {
  archive(jitter_, table_);
  if (archive.is_restoring() && scenario_->traffic[table_].application)
    role_ = ApplicationHost(get_context(), id_ % 2);
  std::visit([&](auto& role) { role.serialize_state(get_context(), archive); }, role_);
}

std::uint32_t TcpEndpoint::compute_checksum(ByteView payload) const {
  return static_cast<std::uint32_t>(hash_bytes(payload)) ^ id_;
}

}  // namespace orbitwarp
