#include "model/plan/routes/mutable_route_table.h"

#include "base/errors.h"
#include "base/hash.h"

namespace orbitwarp {

MutableRouteTable::MutableRouteTable(const PortGraph& graph, std::span<const NodeId> column_targets,
                                     Arena& arena) {
  table.router_count = graph.get_router_count();
  const auto columns = arena.construct<std::uint32_t>(table.router_count, kNoColumn);
  for (std::uint32_t column = 0; column < column_targets.size(); ++column) {
    if (column_targets[column] != kNoNode) columns[column_targets[column]] = column;
  }
  table.columns = columns;
  table.forwarding_ports = graph.ports;
  std::vector<std::uint8_t> is_target(columns.size());
  std::ranges::transform(columns, is_target.begin(),
                         [](std::uint32_t column) { return column != kNoColumn; });
  table.hash = hash_bytes(view_range_bytes(is_target));

  std::size_t max_port_count = 0;
  for (NodeId router = 0; router < table.router_count; ++router) {
    max_port_count = std::max(max_port_count, graph.get_ports(router).size());
    if (max_port_count > UINT16_MAX) {
      throw Error("node {} has {} links to routers; the limit is {}", router, max_port_count,
                  UINT16_MAX);
    }
  }
  const std::size_t batch_count =
      (column_targets.size() + RouteTable::kBatchColumns - 1) / RouteTable::kBatchColumns;
  const std::size_t entry_count = batch_count * RouteTable::kBatchColumns * table.router_count;
  table.low_bytes = low_bytes = arena.allocate<std::uint8_t>(entry_count);
  table.high_bytes = high_bytes =
      arena.allocate<std::uint8_t>(max_port_count > UINT8_MAX ? entry_count : 0);
}

void MutableRouteTable::set_next_port(NodeId router, std::uint32_t column, PortIndex port) {
  const std::size_t entry = table.get_entry(router, column);
  low_bytes[entry] = port + 1;
  if (!high_bytes.empty()) high_bytes[entry] = (port + 1) >> 8;
}

}  // namespace orbitwarp
