#include "network/arrival_validation.h"

#include "base/errors.h"
#include "plan/routes/route_target.h"

namespace orbitwarp {
namespace {

void check_index(std::string_view name, std::size_t index, std::size_t count) {
  if (index >= count)
    throw Error("a packet from another machine has {} {}; expected one below {}", name, index,
                count);
}

void validate_source_route(const EpochPlan& plan, const Event& packet) {
  NodeId node = packet.node;
  for (std::uint32_t hop = packet.hop_count;; ++hop) {
    check_index("source route length", hop, SourceRoute::kMaxLength);
    const std::uint32_t code = packet.route.get_code(hop);
    if (code == SourceRoute::kEndCode) return;
    check_index("relaying node", node, plan.routes.router_count);
    if (code == SourceRoute::kDownlinkCode && node != packet.destination &&
        node == get_access_router(plan, packet.destination)) {
      node = packet.destination;
    } else {
      check_index("port", code,
                  std::min<std::size_t>(plan.get_ports(node).size(), SourceRoute::kDownlinkCode));
      node = plan.get_ports(node)[code].neighbor;
    }
  }
}

void validate_control_arrival(const Scenario& scenario, const Event& packet) {
  check_index("receiving router", packet.node, scenario.get_router_count());
  check_index("sending router", packet.get_control_sender(), scenario.get_router_count());
  if (packet.is_source_routed || !packet.has_attachment)
    throw Error("a control packet from another machine has a source route, or no content");
}

}  // namespace

void validate_arrival(const Scenario& scenario, const EpochPlan& plan, const Event& packet) {
  if (packet.kind == EventKind::kFragment && packet.has_attachment) return;
  if (packet.kind == EventKind::kControlArrival) return validate_control_arrival(scenario, packet);
  if (packet.kind != EventKind::kArrival)
    throw Error("an event from another machine is no arrival");
  check_index("node", packet.node, scenario.get_node_count());
  check_index("destination", packet.destination, scenario.get_node_count());
  check_index("flow", packet.get_flow(), scenario.flows.size());
  check_index("traffic table", packet.traffic_table, scenario.traffic.size());
  check_index("size", packet.size_bytes, kMaxPacketBytes + 1);
  const NodeId target = get_access_router(plan, packet.destination);
  if (packet.column != kUnroutableColumn &&
      (target == kNoNode || packet.column != plan.routes.columns[target]))
    throw Error("a packet from another machine has the route column of another destination");
  if (packet.is_source_routed) validate_source_route(plan, packet);
}

}  // namespace orbitwarp
