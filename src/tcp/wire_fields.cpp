#include "tcp/wire_fields.h"

#include "tcp/flow_settings.h"

namespace orbitwarp {

TcpWireFields get_tcp_wire_fields(const Scenario& scenario, FlowId flow, const TcpHeader& header) {
  const auto transfer_bytes = get_traffic_table(scenario, flow).tcp.transfer_bytes;
  std::int64_t offset_bytes = header.get_segment() * get_segment_bytes(scenario.flows[flow]);
  // The last ACK also covers the FIN.
  if (transfer_bytes && offset_bytes >= *transfer_bytes) offset_bytes = *transfer_bytes + 1;

  const std::uint32_t receiver_initial = header.transfer;
  const std::uint32_t sender_initial =
      receiver_initial * (static_cast<std::uint32_t>(transfer_bytes.value_or(0)) + 2);
  const auto data_number = static_cast<std::uint32_t>(sender_initial + 1 + offset_bytes);
  switch (header.kind) {
    case TcpPacketKind::kSyn:
      return {sender_initial, 0, TcpWireFields::kSyn};
    case TcpPacketKind::kSynAck:
      return {receiver_initial, data_number, TcpWireFields::kSyn | TcpWireFields::kAck};
    case TcpPacketKind::kData:
      return {data_number, receiver_initial + 1, TcpWireFields::kAck};
    case TcpPacketKind::kLastData:
      return {data_number, receiver_initial + 1, TcpWireFields::kFin | TcpWireFields::kAck};
    case TcpPacketKind::kAck:
    case TcpPacketKind::kDsack:
      break;
  }
  return {receiver_initial + 1, data_number, TcpWireFields::kAck};
}

}  // namespace orbitwarp
