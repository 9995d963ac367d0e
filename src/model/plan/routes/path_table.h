#pragma once

#include <cstdint>
#include <span>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {

/// `2 * flow + direction`: the end of a flow that sends the packets of that direction.
using EndpointId = std::uint32_t;

constexpr EndpointId get_sending_endpoint(FlowId flow, PacketId packet) {
  return 2 * flow + packet % 2;
}

/// The weighted paths of one epoch. All spans point into the epoch's arena, and are empty if the
/// scheme added no path.
struct PathTable {
  struct Step {
    NodeId router = 0;
    /// kNoPort at the target.
    PortIndex port = kNoPort;
  };

  struct Path {
    NodeId ingress = 0;
    NodeId target = 0;
    /// Its steps are `first_step` to `first_step + link_count`, of which the last is the target.
    std::uint32_t first_step = 0;
    std::uint32_t link_count = 0;
    double weight = 0;
  };

  /// The path that the hash of an endpoint selects.
  struct Choice {
    std::uint32_t first_step = 0;
    /// 0 if the endpoint has no path.
    std::uint16_t link_count = 0;
    /// The hop count of its packets at the ingress.
    std::uint16_t first_hop = 0;
  };

  /// Sorted by (ingress, target), and then in the order of add_path. No weight is 0.
  std::span<const Path> paths;
  std::span<const Step> steps;
  /// By EndpointId.
  std::span<const Choice> choices;
  /// Covers the steps and the choices.
  std::uint64_t hash = 0;

  bool is_empty() const { return choices.empty(); }
};

}  // namespace orbitwarp
