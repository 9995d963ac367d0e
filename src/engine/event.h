#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "base/arena.h"
#include "engine/source_route.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

enum class EventKind : std::uint8_t {
  /// A packet arrives over a link.
  kArrival,
  /// A packet that is already at the node is routed: it is new, was held, or is forwarded.
  kRoute,
  /// A packet ends with `outcome`.
  kDrop,
  kTcpTimer,
  kNodeFailure,
  /// A control packet is offered to its transmitter, or is queued there at an epoch boundary.
  kControlOffer,
  kControlArrival,
  /// A timer of a router's agent may expire, or the status of the router or of a link may change.
  kAgentWakeup,
  /// `size_bytes` bytes of an attachment, on their way to another partition.
  kFragment,
};

inline constexpr int kPacketIdBits = 38;
/// No packet has this id, so the timers of a flow run after its packets.
inline constexpr PacketId kTimerPacketId = (PacketId{1} << kPacketIdBits) - 1;
/// The `column` of a packet that has no path from its node in this epoch.
inline constexpr std::uint32_t kUnroutableColumn = (1U << 24) - 1;

constexpr std::uint64_t make_event_key(FlowId flow, PacketId packet) {
  return std::uint64_t{flow} << kPacketIdBits | packet;
}

/// The key of a control packet has this plus its sender as the flow, so it follows all flows.
inline constexpr FlowId kFirstControlFlow = 1U << 25;

constexpr std::uint64_t make_control_key(NodeId sender, std::uint64_t ordinal) {
  return make_event_key(kFirstControlFlow + sender, ordinal & kTimerPacketId);
}

/// A packet or a timer. It carries all that a hop needs, so forwarding reads no flow table.
struct alignas(kCacheLineBytes) Event {
  TimeNs time_ns;
  /// Flow and packet id. It orders the events of one node and nanosecond.
  std::uint64_t key;
  TimeNs created_ns;
  NodeId node : 24;
  std::uint32_t hop_count : 8;
  NodeId destination : 24;
  EventKind kind : 8;
  /// The route table column of the destination's target in the current epoch.
  std::uint32_t column : 24;
  std::uint32_t outcome : 5;
  bool has_payload : 1;
  bool is_hop_sampled : 1;
  bool is_forwarded : 1;
  std::uint16_t size_bytes;
  std::uint16_t traffic_table : 10;
  /// `route` applies.
  bool is_source_routed : 1;
  /// The PacketHeader is not zero. It is attached if `has_payload`, and otherwise in `payload`.
  bool has_routing_header : 1;
  /// See AttachmentTable.
  bool has_attachment : 1;
  /// Explicit, so that the bytes of equal events are equal.
  std::uint16_t padding : 3;
  union {
    /// The header of the packet's protocol.
    std::array<std::int64_t, 3> payload;
    /// For a packet without a payload.
    SourceRoute route;
  };

  FlowId get_flow() const { return key >> kPacketIdBits; }
  PacketId get_packet() const { return key & kTimerPacketId; }
  NodeId get_control_sender() const { return get_flow() - kFirstControlFlow; }
};
static_assert(sizeof(Event) == kCacheLineBytes);

/// A bijection with uniform high bits.
constexpr std::uint32_t hash_node(NodeId node) { return node * 0x9E3779B1U; }

/// The execution order. It depends only on the content of the events. Simultaneous events of
/// different nodes are independent, so they take the order that is cheapest to sort.
inline bool is_before(const Event& left, const Event& right) {
  return std::tuple(left.time_ns, hash_node(left.node), left.key) <
         std::tuple(right.time_ns, hash_node(right.node), right.key);
}

}  // namespace orbitwarp
