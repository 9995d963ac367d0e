#pragma once

#include "base/arena.h"
#include "model/plan/routes/port_graph.h"
#include "model/plan/routes/route_table.h"

namespace orbitwarp {

/// A RouteTable with write access to its next hops.
struct MutableRouteTable {
  /// Allocates the table, with `column_targets[i]` in column `i` and unspecified next hops. A
  /// column with kNoNode is unused.
  MutableRouteTable(const PortGraph& graph, std::span<const NodeId> column_targets, Arena& arena);

  void set_next_port(NodeId router, std::uint32_t column, PortIndex port);

  RouteTable table;
  std::span<std::uint8_t> low_bytes;
  std::span<std::uint8_t> high_bytes;
  std::span<std::uint32_t> distance_low_words;
  std::span<std::uint32_t> distance_high_words;
};

}  // namespace orbitwarp
