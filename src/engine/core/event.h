#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <tuple>

#include "base/arena.h"
#include "base/word_access.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// The first three have the values of Protocol.
enum class EventKind : std::uint8_t {
  kUdpPacket,
  kPingPacket,
  kTcpPacket,
  /// A message between the agents of two neighbors. Its sender is in the key.
  kControlPacket,
  /// The earliest timer of a TCP endpoint.
  kTcpTimer,
  /// See NodeTimer.
  kNodeTimer,
  /// `size_bytes` bytes of an attachment, on their way to another partition.
  kFragment,
};

/// What an event of kind kNodeTimer is for. With equal times and keys, they run in this order.
enum class NodeTimer : std::uint16_t {
  /// See RouterAgents.
  kAgentWakeup,
  /// The node fails, which empties its transmitters, or else a set-up of its links ends.
  kTransmitterChange,
  /// A queue of the node may take packets out of a PacketStore. See AccessQueues.
  kDequeue,
  /// An endpoint in another partition has responded at once to the event that had this key.
  kResponses,
};

constexpr EventKind get_packet_kind(Protocol protocol) { return static_cast<EventKind>(protocol); }

/// No packet has this id, so the timers of a flow run after its packets.
inline constexpr PacketId kTimerPacketId = (PacketId{1} << kPacketIdBits) - 1;
inline constexpr int kSizeBits = 14;
inline constexpr std::uint32_t kMaxHopCount = 255;

/// The key of a control packet has this plus its sender as the flow, so it follows all flows.
inline constexpr FlowId kFirstControlFlow = 1U << 25;

constexpr std::uint64_t make_control_key(NodeId sender, std::uint64_t ordinal) {
  return make_packet_key(kFirstControlFlow + sender, ordinal & kTimerPacketId);
}

// A *source route* has a code of four bits for each hop, which spares the hop a route lookup.
inline constexpr std::uint32_t kRouteCodesPerWord = 16;
inline constexpr std::uint32_t kMaxRouteWordCount = 3;
/// The downlink to the destination terminal. A smaller code is a port.
inline constexpr std::uint32_t kDownlinkCode = 14;
/// The packet is at its destination, or the route table gives this hop.
inline constexpr std::uint32_t kEndCode = 15;

/// A packet or a timer. It refers to nothing in its worker except an attachment, so it moves by
/// value from bucket to bucket, and to other workers. The hop kernel reads the first half as four
/// words.
struct alignas(kCacheLineBytes) Event : WordAccess<Event> {
  TimeNs time_ns;

  NodeId node : 24;
  std::uint32_t hop_count : 8;
  /// Or a NodeTimer.
  std::uint32_t size_bytes : kSizeBits;
  /// See get_route_word_count.
  bool has_source_route : 1;
  /// Only on the way to another partition: the packet belongs to a NodeTimer::kResponses, whose
  /// packet id is in `created_ns`.
  bool is_response : 1;
  EventKind kind : 3;
  bool is_hop_sampled : 1;
  bool is_forwarded : 1;
  /// The PacketHeader is not zero. The packet then has no source route. See AttachmentTable.
  bool has_routing_header : 1;
  std::uint32_t destination_low : 10;

  std::uint64_t destination_high : 14;
  std::uint64_t created_ns : 50;

  /// Flow and packet id. It orders the events of one node and nanosecond.
  std::uint64_t key;

  /// The source route, the routing header or the index of the attachment, and then the payload.
  std::array<std::uint64_t, 4> words;

  FlowId get_flow() const { return key >> kPacketIdBits; }
  PacketId get_packet() const { return key & kTimerPacketId; }
  NodeId get_control_sender() const { return get_flow() - kFirstControlFlow; }
  NodeTimer get_node_timer() const { return static_cast<NodeTimer>(size_bytes); }
  bool is_flow_packet() const { return kind <= EventKind::kTcpPacket; }
  bool has_attachment() const {
    return kind == EventKind::kControlPacket ||
           (has_routing_header && kind == EventKind::kTcpPacket);
  }

  NodeId get_destination() const { return destination_low | destination_high << 10; }
  void set_destination(NodeId destination) {
    destination_low = destination;
    destination_high = destination >> 10;
  }
  bool is_at_destination() const { return node == get_destination(); }
  /// True for a TCP delivery or timer.
  bool is_tcp_call() const {
    return kind == EventKind::kTcpTimer || (kind == EventKind::kTcpPacket && is_at_destination());
  }

  /// The leading `words` that hold the source route. A TCP header leaves only one.
  std::uint32_t get_route_word_count() const {
    static_assert(static_cast<int>(EventKind::kTcpPacket) == kMaxRouteWordCount - 1);
    return (kMaxRouteWordCount ^ (static_cast<std::uint32_t>(kind) & 2)) * has_source_route;
  }
  /// Free of branches.
  std::uint32_t get_route_code(std::uint32_t hop) const {
    const std::uint32_t word = hop / kRouteCodesPerWord;
    const std::uint32_t end_mask = (word < get_route_word_count() ? 1U : 0U) - 1;
    return (words[word % words.size()] >> (4 * hop % 64) | end_mask) & kEndCode;
  }
  /// Starts a source route whose codes are all kEndCode.
  void reset_route() {
    has_source_route = true;
    std::fill_n(words.begin(), get_route_word_count(), UINT64_MAX);
  }
  /// The code of `hop` must be kEndCode.
  void set_route_code(std::uint32_t hop, std::uint64_t code) {
    words[hop / kRouteCodesPerWord] ^= (code ^ kEndCode) << (4 * hop % 64);
  }

  /// The payload is a TcpHeader, the `created_ns` of an echo's request, or a timer's direction.
  template <typename Payload>
  Payload get_payload() const {
    Payload payload;
    std::memcpy(static_cast<void*>(&payload), &words[words.size() - sizeof payload / 8],
                sizeof payload);
    return payload;
  }
  void set_payload(const auto& payload) {
    std::memcpy(&words[words.size() - sizeof payload / 8], &payload, sizeof payload);
  }
};
static_assert(sizeof(Event) == kCacheLineBytes);

inline Event make_node_timer(TimeNs time_ns, NodeId node, NodeTimer timer, std::uint64_t key = 0) {
  return Event{.time_ns = time_ns,
               .node = node,
               .size_bytes = static_cast<std::uint32_t>(timer),
               .kind = EventKind::kNodeTimer,
               .key = key};
}

/// The bit fields in words 1 and 2 of an Event.
inline namespace event_bits {
inline constexpr std::uint64_t kNodeMask = (1 << 24) - 1;
inline constexpr std::uint64_t kOneHop = 1 << 24;
inline constexpr std::uint64_t kHopMask = kMaxHopCount * kOneHop;
inline constexpr int kSizeShift = 32;
inline constexpr std::uint64_t kSizeMask = ((1ULL << kSizeBits) - 1) << kSizeShift;
inline constexpr int kHasRouteShift = kSizeShift + kSizeBits;
inline constexpr int kKindShift = 48;
inline constexpr std::uint64_t kKindMask = 7ULL << kKindShift;
inline constexpr std::uint64_t kSampledBit = 1ULL << 51;
inline constexpr int kDestinationShift = 54;
inline constexpr int kCreatedShift = 14;
}  // namespace event_bits

/// `2 * flow + direction` of the endpoint that handles a TCP delivery or timer. Free of branches.
inline std::uint32_t get_tcp_endpoint_id(const Event& event) {
  // Of the two kinds, only kTcpTimer has this bit.
  const std::uint64_t is_timer = event.get_word(1) >> (kKindShift + 2);
  return 2 * event.get_flow() + (((event.words[3] & is_timer) | ~(event.key | is_timer)) & 1);
}

/// `2 * flow + direction` of the endpoint that receives the packet with `key`.
constexpr std::uint32_t get_receiving_endpoint_id(std::uint64_t key) {
  return 2 * (key >> kPacketIdBits) + 1 - key % 2;
}

inline constexpr std::uint32_t kNodeHashFactor = 0x9E3779B1;
/// A bijection with uniform high bits.
constexpr std::uint32_t hash_node(NodeId node) { return node * kNodeHashFactor; }

}  // namespace orbitwarp
