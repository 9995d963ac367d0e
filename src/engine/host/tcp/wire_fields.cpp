#include "engine/host/tcp/wire_fields.h"

#include <algorithm>
#include <array>
#include <functional>
#include <span>

#include "engine/host/tcp/flow_settings.h"

namespace orbitwarp {
namespace {

/// Between the initial sequence numbers of consecutive transfers whose sizes differ.
constexpr std::uint32_t kDrawnTransferStride = (1 << 26) + 1;

/// RFC 3168, section 6.1.
std::uint8_t get_ecn_flags(const TcpHeader& header) {
  if (header.is_data()) return header.has_cwr_flag() ? TcpWireFields::kCwr : 0;
  if (header.kind >= TcpPacketKind::kAck) return header.has_ece_flag() ? TcpWireFields::kEce : 0;
  if (!header.is_ecn_setup()) return 0;
  return TcpWireFields::kEce | (header.kind == TcpPacketKind::kSyn ? TcpWireFields::kCwr : 0);
}

}  // namespace

TcpWireEncoder::TcpWireEncoder(const Scenario& scenario) : scenario_(scenario) {
  for (const TrafficTable& table : scenario.traffic) {
    const auto flows = std::span(scenario.flows).subspan(table.first_flow, table.flow_count);
    const bool is_shared =
        table.protocol == Protocol::kTcp && !flows.empty() &&
        std::ranges::adjacent_find(flows, std::not_equal_to(), &Flow::packet_bytes) == flows.end();
    shared_segment_bytes_.push_back(is_shared ? get_segment_bytes(flows[0]) : 0);
  }
}

TcpWireFields TcpWireEncoder::encode_header(std::uint16_t table, FlowId flow,
                                            const TcpHeader& header) const {
  const TrafficTable& traffic = scenario_.traffic[table];
  const bool is_drawn = traffic.demand.transfer_sizes.kind != Distribution::Kind::kConstant;
  const auto transfer_bytes = is_drawn
                                  ? draw_transfer_bytes(scenario_, traffic, flow, header.transfer)
                                  : traffic.get_transfer_bytes(flow);
  std::int64_t segment_bytes = shared_segment_bytes_[table];
  if (segment_bytes == 0) segment_bytes = get_segment_bytes(scenario_.flows[flow]);
  std::int64_t offset_bytes = header.get_segment() * segment_bytes;
  // The last ACK also covers the FIN.
  if (transfer_bytes && offset_bytes >= *transfer_bytes) offset_bytes = *transfer_bytes + 1;

  const std::uint32_t receiver_initial = header.transfer;
  const std::uint32_t sender_initial =
      receiver_initial * (is_drawn ? kDrawnTransferStride
                                   : static_cast<std::uint32_t>(transfer_bytes.value_or(0)) + 2);
  const auto data_number = static_cast<std::uint32_t>(sender_initial + 1 + offset_bytes);
  const std::uint32_t receiver_number =
      receiver_initial + (header.kind == TcpPacketKind::kSynAck ? 0 : 1);
  const std::uint8_t ecn_flags = traffic.tcp.ecn ? get_ecn_flags(header) : 0;
  if (header.kind == TcpPacketKind::kSyn)
    return {sender_initial, 0, static_cast<std::uint8_t>(TcpWireFields::kSyn | ecn_flags)};
  const int flags = TcpWireFields::kAck | ecn_flags |
                    (header.kind == TcpPacketKind::kSynAck ? TcpWireFields::kSyn : 0) |
                    (header.kind == TcpPacketKind::kLastData ? TcpWireFields::kFin : 0);
  // Data and ACKs alternate unpredictably, so an index replaces the branch.
  const std::array numbers = {data_number, receiver_number};
  const std::size_t is_data = header.is_data();
  return {numbers[1 - is_data], numbers[is_data], static_cast<std::uint8_t>(flags)};
}

}  // namespace orbitwarp
