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
  /// Payload that entered the reassembly buffer, and the part of `goodput_bytes` that left it.
  std::uint64_t buffered_bytes = 0;
  std::uint64_t released_bytes = 0;
  /// The round-trip time that the sender measured with the received ACK, or 0.
  TimeNs rtt_ns = 0;
  /// The elements of `packets` that were sent before.
  std::uint32_t retransmission_count = 0;
  bool has_started_transfer = false;

  /// Builds the packet in place: copying bit fields that were just written stalls the processor.
  TcpHeader& append_packet(TcpPacketKind kind, std::uint16_t transfer, SegmentNumber segment = 0,
                           std::uint16_t payload_bytes = 0) {
    TcpPacket& packet = packets.emplace_back();
    packet.header.segment = segment;
    packet.header.transfer = transfer;
    packet.header.kind = kind;
    packet.size_bytes = kTcpHeaderBytes + payload_bytes;
    return packet.header;
  }
};

}  // namespace orbitwarp
