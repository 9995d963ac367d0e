// The fields that a TCP packet would carry on a real wire, for packet captures.
#pragma once

#include <vector>

#include "engine/host/tcp/tcp_header.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// With 12 bytes, GCC would return it through the stack, which stalls the processor.
struct alignas(8) TcpWireFields {
  static constexpr std::uint8_t kFin = 0x01;
  static constexpr std::uint8_t kSyn = 0x02;
  static constexpr std::uint8_t kAck = 0x10;
  static constexpr std::uint8_t kEce = 0x40;
  static constexpr std::uint8_t kCwr = 0x80;

  /// In bytes, modulo 2^32. SYN and FIN count as one byte each.
  std::uint32_t sequence_number = 0;
  std::uint32_t acknowledgment_number = 0;
  /// Byte 13 of a TCP header.
  std::uint8_t flags = 0;
};

/// Each transfer of a flow is a connection whose sequence numbers continue those of the last one.
class TcpWireEncoder {
 public:
  /// The scenario must outlive the encoder.
  explicit TcpWireEncoder(const Scenario& scenario);

  /// `table` is the traffic table of `flow`.
  TcpWireFields encode_header(std::uint16_t table, FlowId flow, const TcpHeader& header) const;

 private:
  const Scenario& scenario_;
  /// By table: the segment size that all its flows share, or 0. Reading a flow misses the cache.
  std::vector<std::int64_t> shared_segment_bytes_;
};

}  // namespace orbitwarp
