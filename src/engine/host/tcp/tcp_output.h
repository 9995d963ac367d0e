// What TCP endpoints exchange with the network.
#pragma once

#include <vector>

#include "base/tcp_records.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

struct TcpPacket {
  TcpHeader header;
  std::uint16_t size_bytes = 0;
  /// Of a received packet: the time since its creation.
  TimeNs delay_ns = 0;

  /// The timestamp that a packet from the receiver echoes, if it arrives at `now_ns`.
  std::int32_t get_echoed_timestamp_ms(TimeNs now_ns) const {
    return header.get_echoed_timestamp_ms(now_ns - delay_ns);
  }
};

/// The time of a call to an endpoint, and what its caller may compute for many calls at once.
struct TcpCall {
  TimeNs now_ns = 0;
  /// The next multiple of `epoch_ns`.
  TimeNs epoch_end_ns = 0;
  /// The result of SendJitter::draw_bits.
  std::uint64_t jitter_bits = 0;
  /// See LossRecovery::handle_ack. The results do not depend on it.
  bool allows_prediction = true;
};

/// What one call to an endpoint produced. The endpoint appends, and the caller clears.
struct TcpOutput {
  /// To be created at `send_ns`, in this order.
  std::vector<TcpPacket> packets;
  /// Set by each call that appends a packet. It is not before the call, and is in the same nominal
  /// epoch. If it is not before the duration, the packets are never created.
  TimeNs send_ns = 0;
  std::vector<TcpSampleRecord> samples;
  std::vector<TransferRecord> transfers;
  /// Payload newly handed to the receiving application, in order.
  std::uint64_t goodput_bytes = 0;
  /// Payload that arrived for the first time, even if it has to wait behind a gap.
  std::uint64_t arrived_bytes = 0;
  /// The round-trip time that the sender measured with the received ACK, or 0.
  TimeNs rtt_ns = 0;
  /// The elements of `packets` that were sent before.
  std::uint32_t retransmission_count = 0;
  bool has_started_transfer = false;
  std::vector<MetricRecord> metrics;

  /// The caller completes the returned header.
  TcpHeader& append_packet(TcpPacketKind kind, std::uint16_t transfer, SegmentNumber segment = 0,
                           std::uint16_t payload_bytes = 0) {
    TcpPacket& packet = packets.emplace_back();
    packet.header.assign(kind, transfer, segment);
    packet.size_bytes = kTcpHeaderBytes + payload_bytes;
    return packet.header;
  }
};

}  // namespace orbitwarp
