#include "engine/units/unit_map.h"

#include "base/errors.h"
#include "engine/core/event.h"
#include "engine/core/stored_event.h"
#include "engine/link/link_search.h"

namespace orbitwarp {

UnitId UnitMap::find_transmitter_unit(const LinkPlan& plan, NodeId sender, NodeId receiver) const {
  const auto [router, node] = std::minmax(sender, receiver);
  if (node < router_count) {
    const PortIndex port = find_port(plan, sender, receiver);
    return port == kNoPort ? kNoUnit : get_port_unit(sender, port);
  }
  const LinkIndex link = find_terminal_link(plan, router, node);
  if (link == kNoLink) return kNoUnit;
  return sender == node ? get_node_unit(node)
                        : get_downlink_unit(router, plan.get_downlink_index(link));
}

UnitId UnitMap::find_record_unit(const SnapshotRecord& record) const {
  if (!is_divided(record.node)) return get_node_unit(record.node);
  std::optional<std::uint32_t> endpoint_id = record.find_endpoint_id();
  if (record.kind == SnapshotKind::kPacket) {
    const auto packet = ByteReader(record.get_payload()).read_value<StoredEvent>();
    if (packet.destination == packet.node) endpoint_id = get_receiving_endpoint_id(packet.key);
  }
  if (!endpoint_id) return kNoUnit;
  if (*endpoint_id >= endpoint_slots.size()) {
    throw Error("a snapshot of node {} names endpoint {}; expected one below {}", record.node,
                *endpoint_id, endpoint_slots.size());
  }
  return get_endpoint_unit(record.node, *endpoint_id);
}

}  // namespace orbitwarp
