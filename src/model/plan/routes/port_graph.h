#pragma once

#include <cstdint>
#include <span>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {

/// A directed graph in which every port has a reverse port, possibly of another weight. The two
/// are both up or both down.
struct PortGraph {
  /// The ports of router r are [first_port[r], first_port[r + 1]), sorted by neighbor.
  std::span<const std::uint32_t> first_port;
  std::span<const ForwardingPort> ports;
  /// Routers from this id on start and end paths, but are never inside one. No two of them are
  /// neighbors.
  NodeId relay_count = 0;

  NodeId get_router_count() const { return first_port.size() - 1; }
  std::span<const ForwardingPort> get_ports(NodeId router) const {
    return ports.subspan(first_port[router], first_port[router + 1] - first_port[router]);
  }
};

}  // namespace orbitwarp
