#pragma once

#include "base/errors.h"
#include "engine/event.h"
#include "network/network_model.h"

namespace orbitwarp {

/// The fields that the packets of `endpoint`, which is at `site`, share. It has no source route.
inline Event make_prototype(const EndpointInfo& endpoint, NodeId site) {
  Event prototype{.node = site,
                  .size_bytes = endpoint.packet_bytes,
                  .kind = get_packet_kind(endpoint.protocol),
                  .key = make_packet_key(endpoint.flow, endpoint.direction)};
  prototype.set_destination(endpoint.peer);
  return prototype;
}

/// Throws Error unless an endpoint of `flow` has ids for `packet_count` packets.
inline void check_packet_count(FlowId flow, std::uint64_t packet_count) {
  if (packet_count > kTimerPacketId / 2) [[unlikely]] {
    throw Error("flow {} exceeds the limit of {} packets", FlowId{flow}, kTimerPacketId / 2);
  }
}

}  // namespace orbitwarp
