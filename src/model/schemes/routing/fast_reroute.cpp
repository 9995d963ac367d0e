// Shortest-delay routes, repaired locally with loop-free alternates until revised routes arrive.
//
// An alternate is a neighbor whose planned path does not return to this router. The header lists
// the routers that have repaired the packet, each plus 1. An alternate must avoid these too, so
// that simultaneous failures cause no loop.
#include <tuple>
#include <vector>

#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

/// Prefers an alternate that also avoids the planned neighbor, which may have failed as a whole,
/// and then the least delay.
PortIndex find_alternate(const RouterContext& context, const RoutedPacket& packet,
                         std::span<const NodeId> repairing_routers) {
  const std::span ports = context.get_ports();
  const std::array planned_neighbor = {ports[packet.planned_port].neighbor};
  const TargetDistances distances = context.get_planned_distances(packet.target);
  std::tuple best(true, kMaxWeight, kNoPort);
  for (PortIndex port = 0; port < ports.size(); ++port) {
    const NodeId neighbor = ports[port].neighbor;
    if (!context.is_usable(port, packet.target) ||
        !context.has_planned_path(neighbor, packet.target, repairing_routers)) {
      continue;
    }
    const bool protects_node = context.has_planned_path(neighbor, packet.target, planned_neighbor);
    best = std::min(best, {!protects_node, ports[port].delay_ns + distances[neighbor], port});
  }
  return std::get<PortIndex>(best);
}

class FastRerouteAgent : public RouterAgent {
 public:
  void begin_epoch(RouterContext& context) override { update_bypass_limits(context); }

  void handle_link_change(RouterContext& context, NodeId, LinkChange) override {
    update_bypass_limits(context);
  }

  PortIndex choose_port(RouterContext& context, RoutedPacket& packet) override {
    if (packet.planned_port == kNoPort || context.get_ports()[packet.planned_port].is_up) {
      return packet.planned_port;
    }
    std::vector<NodeId> repairing_routers;
    for (std::uint32_t& word : packet.header) {
      const bool is_free = word == 0;
      if (is_free) word = context.get_router() + 1;
      repairing_routers.push_back(word - 1);
      if (is_free) return find_alternate(context, packet, repairing_routers);
    }
    return kNoPort;
  }

 private:
  static void update_bypass_limits(RouterContext& context) {
    for (PortIndex port = 0; port < context.get_ports().size(); ++port) {
      context.set_bypass_limit(port, context.get_ports()[port].is_up ? kInfiniteTime : kNoBypass);
    }
  }
};

class FastReroute : public DistributedScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "fast_reroute",
            .help = "As shortest_delay, with a loop-free alternate once a failure is detected."};
  }

  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<FastRerouteAgent>();
  }
  bool declares_all_agent_state() const override { return true; }
  PlanUse get_plan_use() const override { return PlanUse::kRevisedDistances; }
};

ORBITWARP_REGISTER_SCHEME(FastReroute);

}  // namespace
}  // namespace orbitwarp
