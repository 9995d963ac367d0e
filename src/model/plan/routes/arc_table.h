#pragma once

#include <array>
#include <vector>

#include "model/plan/routes/port_graph.h"

namespace orbitwarp {

/// A PortGraph with weights of type `Distance`, in a layout whose loops have a fixed trip count
/// for nearly all routers.
template <typename Distance>
struct ArcTable {
  /// The most laser links of a satellite.
  static constexpr std::size_t kRowWidth = 4;

  struct Arc {
    NodeId neighbor;
    Distance weight;
  };
  using Row = std::array<Arc, kRowWidth>;

  explicit ArcTable(const PortGraph& graph)
      : rows(graph.get_router_count()), first_extra_arc(rows.size() + 1) {
    for (NodeId router = 0; router < rows.size(); ++router) {
      rows[router].fill({router, 1});
      const auto ports = graph.get_ports(router);
      for (PortIndex port = 0; port < ports.size(); ++port) {
        Arc& arc = port < kRowWidth ? rows[router][port] : extra_arcs.emplace_back();
        arc = {ports[port].is_up ? ports[port].neighbor : router,
               static_cast<Distance>(ports[port].weight)};
      }
      first_extra_arc[router + 1] = extra_arcs.size();
    }
  }

  std::span<const Arc> get_extra_arcs(NodeId router) const {
    return {extra_arcs.data() + first_extra_arc[router],
            extra_arcs.data() + first_extra_arc[router + 1]};
  }

  /// By router: its first ports, padded with loops, which are on no shortest path. A port that is
  /// down is a loop too.
  std::vector<Row> rows;
  /// The remaining ports of router r are [first_extra_arc[r], first_extra_arc[r + 1]).
  std::vector<std::uint32_t> first_extra_arc;
  std::vector<Arc> extra_arcs;
};

}  // namespace orbitwarp
