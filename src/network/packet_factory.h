#pragma once

#include "base/errors.h"
#include "engine/event.h"
#include "network/network_model.h"
#include "results/epoch_recorder.h"

namespace orbitwarp {

/// An endpoint that creates packets, with its route in the current epoch.
struct PacketOrigin {
  EndpointInfo endpoint;
  NodeId node = 0;
  std::uint32_t column = kUnroutableColumn;
};

/// The fields that the packets of `origin` share.
inline Event make_prototype(const PacketOrigin& origin) {
  const EndpointInfo& endpoint = origin.endpoint;
  return {.key = make_event_key(endpoint.flow, endpoint.direction),
          .node = origin.node,
          .destination = endpoint.peer,
          .kind = EventKind::kRoute,
          .column = origin.column,
          .size_bytes = endpoint.packet_bytes,
          .traffic_table = endpoint.traffic_table};
}

/// Makes `packet` the one that follows `counter` earlier ones of `prototype`, ready to be routed.
inline void create_packet(Event& packet, const Event& prototype, std::uint64_t counter,
                          TimeNs created_ns, const EpochRecorder& recorder) {
  const FlowId flow = prototype.get_flow();
  const PacketId id = prototype.get_packet() + 2 * counter;
  if (id >= kTimerPacketId) [[unlikely]] {
    throw Error("flow {} exceeds the limit of {} packets", FlowId{flow}, kTimerPacketId / 2);
  }
  packet = prototype;
  packet.time_ns = created_ns;
  packet.key = make_event_key(flow, id);
  packet.created_ns = created_ns;
  if (recorder.is_hop_sampled(flow, id)) packet.is_hop_sampled = true;
}

}  // namespace orbitwarp
