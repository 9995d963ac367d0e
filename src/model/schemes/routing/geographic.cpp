// Greedy forwarding by position, with recovery from dead ends.
//
// A dead end is a router with no neighbor that is closer to the target. The packet notes it in its
// header, and follows the planned route until it is closer than the dead end. Each dead end is thus
// closer than the one before, so the packet reaches the target.
#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

// The words of the header.
/// The dead end plus 1, or 0 during greedy forwarding.
constexpr std::size_t kDeadEnd = 0;
/// 1 once the packet has left the planned route at a failed link. A second detour could loop.
constexpr std::size_t kHasDetour = 1;

double get_squared_distance(const RouterContext& context, NodeId router, NodeId target) {
  // The target is closer than a router at the same position.
  if (router == target) return -1;
  return get_squared_length(context.get_midpoint_position(router) -
                            context.get_midpoint_position(target));
}

/// The usable port with `is_eligible(neighbor)` whose neighbor has the least squared distance to
/// `target` below `limit`, or kNoPort.
PortIndex find_closest_port(const RouterContext& context, NodeId target, double limit,
                            auto is_eligible) {
  PortIndex best_port = kNoPort;
  for (PortIndex port = 0; port < context.get_ports().size(); ++port) {
    const NodeId neighbor = context.get_ports()[port].neighbor;
    if (!context.is_usable(port, target) || !is_eligible(neighbor)) continue;
    const double distance = get_squared_distance(context, neighbor, target);
    // A branch here would be unpredictable.
    best_port += (port - best_port) * (distance < limit);
    limit = std::min(limit, distance);
  }
  return best_port;
}

PortIndex choose_recovery_port(const RouterContext& context, RoutedPacket& packet) {
  if (context.is_usable(packet.planned_port, packet.target)) return packet.planned_port;
  if (packet.planned_port == kNoPort || packet.header[kHasDetour] != 0) return kNoPort;
  packet.header[kHasDetour] = 1;
  const std::array link_ends = {context.get_router(),
                                context.get_ports()[packet.planned_port].neighbor};
  return find_closest_port(context, packet.target, std::numeric_limits<double>::infinity(),
                           [&](NodeId neighbor) {
                             return context.has_planned_path(neighbor, packet.target, link_ends);
                           });
}

class GeographicAgent : public RouterAgent {
 public:
  explicit GeographicAgent(bool recovers) : recovers_(recovers) {}

  [[gnu::flatten]] PortIndex choose_port(RouterContext& context, RoutedPacket& packet) override {
    const NodeId target = packet.target;
    const double distance = get_squared_distance(context, context.get_router(), target);
    std::uint32_t& dead_end = packet.header[kDeadEnd];
    if (dead_end == 0 || distance < get_squared_distance(context, dead_end - 1, target)) {
      dead_end = 0;
      const PortIndex port =
          find_closest_port(context, target, distance, [](NodeId) { return true; });
      if (port != kNoPort || !recovers_) return port;
      dead_end = context.get_router() + 1;
    }
    return choose_recovery_port(context, packet);
  }

 private:
  bool recovers_;
};

class Geographic : public DistributedScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "geographic",
            .help = "Each router forwards to the neighbor that is closest to the target.",
            .options = {{"recovery", true,
                         "Leave a dead end along the planned route, instead of dropping."}}};
  }

  explicit Geographic(const SchemeOptions& options) : recovers_(options.get_boolean("recovery")) {}

  std::unique_ptr<RouterAgent> create_agent() const override {
    return std::make_unique<GeographicAgent>(recovers_);
  }
  bool declares_all_agent_state() const override { return true; }
  PlanUse get_plan_use() const override { return PlanUse::kNextHops; }

 private:
  bool recovers_;
};

ORBITWARP_REGISTER_SCHEME(Geographic);

}  // namespace
}  // namespace orbitwarp
