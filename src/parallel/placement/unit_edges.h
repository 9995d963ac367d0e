#pragma once

#include "parallel/placement/node_map.h"
#include "parallel/placement/router_graph.h"

namespace orbitwarp {

struct UnitEdge {
  UnitId sender = 0;
  UnitId receiver = 0;
  LinkIndex link = kNoLink;
  TimeNs min_delay_ns = 0;
};

inline std::vector<UnitEdge> list_unit_edges(const RouterGraph& graph) {
  std::vector<UnitEdge> edges;
  for (const RouterEdge& edge : graph.get_edges()) {
    edges.push_back({edge.router_a, edge.router_b, edge.link, edge.min_delay_ns});
    edges.push_back({edge.router_b, edge.router_a, edge.link, edge.min_delay_ns});
  }
  return edges;
}

}  // namespace orbitwarp
