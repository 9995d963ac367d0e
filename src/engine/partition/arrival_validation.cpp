#include "engine/partition/arrival_validation.h"

#include "base/errors.h"
#include "model/plan/routes/path_lookup.h"
#include "model/plan/routes/route_target.h"

namespace orbitwarp {
namespace {

void check_index(std::string_view name, std::size_t index, std::size_t count) {
  if (index >= count)
    throw Error("a packet from another machine has {} {}; expected one below {}", name, index,
                count);
}

void validate_source_route(const EpochPlan& plan, const Event& packet) {
  NodeId node = packet.node;
  std::uint32_t end_hop = packet.get_route_word_count() * kRouteCodesPerWord;
  while (end_hop > packet.hop_count && packet.get_route_code(end_hop - 1) == kEndCode) --end_hop;
  const NodeId target = get_access_router(plan, packet.get_destination());
  for (std::uint32_t hop = packet.hop_count; hop < end_hop; ++hop) {
    const std::uint32_t code = packet.get_route_code(hop);
    check_index("relaying node", node, plan.routes.router_count);
    if (code == kEndCode) {
      check_index("target", target, plan.routes.router_count);
      const PortIndex port = apply_weighted_path(
          plan, {node, target, get_sending_endpoint(packet.get_flow(), packet.get_packet()), hop},
          plan.routes.get_next_port(node, plan.routes.columns[target]));
      check_index("planned port", port, plan.get_ports(node).size());
      node = plan.get_ports(node)[port].neighbor;
    } else if (code == kDownlinkCode && node != packet.get_destination() && node == target) {
      node = packet.get_destination();
    } else {
      check_index("port", code, std::min<std::size_t>(plan.get_ports(node).size(), kDownlinkCode));
      node = plan.get_ports(node)[code].neighbor;
    }
  }
}

void validate_control_arrival(const Scenario& scenario, const Event& packet) {
  check_index("receiving router", packet.node, scenario.get_router_count());
  check_index("sending router", packet.get_control_sender(), scenario.get_router_count());
  if (packet.has_source_route || !packet.is_at_destination())
    throw Error("a control packet from another machine has a source route, or is no arrival");
}

}  // namespace

void validate_arrival(const Scenario& scenario, const EpochPlan& plan, const Event& packet) {
  if (packet.kind == EventKind::kFragment) return;
  if (packet.kind == EventKind::kControlPacket) return validate_control_arrival(scenario, packet);
  check_index("node", packet.node, scenario.get_node_count());
  check_index("flow", packet.get_flow(), scenario.flows.size());
  check_index("size", packet.size_bytes, kMaxPacketBytes + 1);
  const Flow& flow = scenario.flows[packet.get_flow()];
  if (packet.kind != get_packet_kind(scenario.traffic[flow.table].protocol) ||
      packet.get_destination() != get_packet_destination(flow, packet.get_packet())) {
    throw Error("an event from another machine lacks the protocol or the destination of flow {}",
                packet.get_flow());
  }
  validate_source_route(plan, packet);
}

}  // namespace orbitwarp
