#pragma once

#include "base/errors.h"
#include "engine/core/event.h"
#include "engine/partition/network_model.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

/// Words 1 to 4 of the packets of one endpoint. It sets whole words, since the processor stalls on
/// reading a word whose bit fields were just written.
struct PacketTemplate {
  std::uint64_t position = 0;
  std::uint64_t origin = 0;
  std::uint64_t key = 0;
  std::uint64_t route = 0;

  PacketTemplate() = default;
  /// It has no source route.
  PacketTemplate(const EndpointInfo& endpoint, NodeId site)
      : position(site | std::uint64_t{endpoint.packet_bytes} << kSizeShift |
                 static_cast<std::uint64_t>(get_packet_kind(endpoint.protocol)) << kKindShift |
                 std::uint64_t{endpoint.peer} << kDestinationShift),
        origin(endpoint.peer >> (64 - kDestinationShift)),
        key(make_packet_key(endpoint.flow, endpoint.direction)) {}
  explicit PacketTemplate(const Event& prototype)
      : position(prototype.get_word(1)),
        origin(prototype.get_word(2)),
        key(prototype.key),
        route(prototype.words[0]) {}

  FlowId get_flow() const { return key >> kPacketIdBits; }
  PacketId get_packet() const { return key & kTimerPacketId; }

  void set_size(std::uint64_t size_bytes) {
    position = (position & ~kSizeMask) | size_bytes << kSizeShift;
  }

  /// Sets all of `packet` but its last three words.
  void set_fields(Event& packet, TimeNs time_ns = 0, bool is_hop_sampled = false) const {
    packet.time_ns = time_ns;
    packet.set_word(1, position | (is_hop_sampled ? kSampledBit : 0));
    packet.set_word(2, origin | static_cast<std::uint64_t>(time_ns) << kCreatedShift);
    packet.key = key;
    packet.words[0] = route;
  }
  void create_packet(TimeNs time_ns, const PacketSampler& hop_sampler, Event& packet) const {
    set_fields(packet, time_ns, hop_sampler.is_sampled(get_flow(), get_packet()));
  }
};

/// Throws Error unless an endpoint of `flow` has ids for `packet_count` packets.
inline void check_packet_count(FlowId flow, std::uint64_t packet_count) {
  if (packet_count > kTimerPacketId / 2) [[unlikely]] {
    throw Error("flow {} exceeds the limit of {} packets", FlowId{flow}, kTimerPacketId / 2);
  }
}

}  // namespace orbitwarp
