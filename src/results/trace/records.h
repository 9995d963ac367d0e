// The rows that a simulation produces.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/tcp_records.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// How a packet ended. The numeric values are stored.
enum class Outcome : std::uint8_t {
  kDelivered,
  kQueueFull,
  kLinkDown,
  kLinkSetup,
  kNoRoute,
  kTtlExpired,
  kStaleRoute,
  kLinkLoss,
  kNodeFailed,
  kSetupOverflow,
  kAqmDrop,
};

inline constexpr std::array<std::string_view, 11> kOutcomeNames = {
    "delivered",   "queue_full", "link_down",   "link_setup",     "no_route", "ttl_expired",
    "stale_route", "link_loss",  "node_failed", "setup_overflow", "aqm_drop"};

/// True if a queue dropped the packet because it was full or slow.
constexpr bool is_queue_drop(Outcome outcome) {
  return outcome == Outcome::kQueueFull || outcome == Outcome::kSetupOverflow ||
         outcome == Outcome::kAqmDrop;
}

inline NodeId get_packet_source(const Flow& flow, PacketId packet) {
  return packet % 2 == 0 ? flow.source : flow.destination;
}
inline NodeId get_packet_destination(const Flow& flow, PacketId packet) {
  return get_packet_source(flow, packet + 1);
}

/// The source and the destination follow from the flow and the direction bit of `packet`.
struct PacketRecord {
  PacketId packet = 0;
  TimeNs created_ns = 0;
  TimeNs ended_ns = 0;
  FlowId flow = 0;
  NodeId last_node = 0;
  std::uint16_t size_bytes = 0;
  std::uint8_t hop_count = 0;
  Outcome outcome = Outcome::kDelivered;
};

inline constexpr int kPacketIdBits = 38;

/// Orders packets by flow and id.
constexpr std::uint64_t make_packet_key(FlowId flow, PacketId packet) {
  return std::uint64_t{flow} << kPacketIdBits | packet;
}

/// A PacketRecord in half a cache line.
struct alignas(32) PacketEnd {
  std::uint64_t key;
  TimeNs created_ns;
  TimeNs ended_ns;
  NodeId last_node;
  std::uint16_t size_bytes;
  std::uint8_t hop_count;
  Outcome outcome;

  FlowId get_flow() const { return key >> kPacketIdBits; }
  PacketId get_packet() const { return key % (PacketId{1} << kPacketIdBits); }
  TimeNs get_delay_ns() const { return ended_ns - created_ns; }
  PacketRecord make_record() const {
    return {get_packet(), created_ns, ended_ns,  get_flow(),
            last_node,    size_bytes, hop_count, outcome};
  }
};

struct HopRecord {
  PacketId packet = 0;
  TimeNs enqueue_ns = 0;
  TimeNs send_ns = 0;
  TimeNs arrive_ns = 0;
  FlowId flow = 0;
  NodeId from_node = 0;
  NodeId to_node = 0;
  std::uint16_t size_bytes = 0;
  std::uint8_t hop = 0;
};

struct RttRecord {
  /// The id of the echo.
  PacketId packet = 0;
  TimeNs sent_ns = 0;
  TimeNs rtt_ns = 0;
  FlowId flow = 0;
};

/// A share of the packets of one flow that ended in one interval of its time series.
struct SeriesRecord {
  /// The interval's start, in units of `output.series_interval_ms`.
  std::uint64_t interval = 0;
  /// The terms of `delay_sum_ns`: all deliveries but those of TCP ACKs.
  std::uint64_t packets_delivered = 0;
  std::uint64_t packets_dropped = 0;
  std::uint64_t bytes_delivered = 0;
  std::uint64_t delay_sum_ns = 0;
  FlowId flow = 0;
};

/// The wire fields of a saved TCP packet.
struct TcpHeaderRecord {
  PacketId packet = 0;
  FlowId flow = 0;
  std::uint32_t sequence_number = 0;
  std::uint32_t acknowledgment_number = 0;
  std::uint8_t flags = 0;
};

}  // namespace orbitwarp
