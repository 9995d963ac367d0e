// A plugin whose schemes add random weighted paths, with long detours, repeated routers and high
// ports. The paths depend on every member of the demand, so any error in that changes the result.
#include <orbitwarp/forwarding.h>

#include <set>

namespace orbitwarp {
namespace {

/// The subject of the draws that concern a whole epoch. No node has this id.
constexpr std::uint32_t kEpochSubject = 1 << 24;

/// A random walk, and then the next hops. Empty if those do not reach `target`.
std::vector<NodeId> draw_path(const RoutingContext& context, NodeId ingress, NodeId target,
                              RandomStream& random) {
  std::vector<NodeId> routers = {ingress};
  const std::size_t walk_length = random.draw_index(random.draw_index(3) == 0 ? 70 : 4);
  while (routers.back() != target) {
    NodeId next_hop = context.get_next_hop(routers.back(), target);
    const std::vector<DirectedLink> links = context.get_links(routers.back());
    if (routers.size() <= walk_length && !links.empty()) {
      const NodeId neighbor = links[random.draw_index(links.size())].to;
      if (context.can_relay(neighbor)) next_hop = neighbor;
    }
    if (next_hop == kNoNode || routers.size() == kMaxPathRouters) return {};
    routers.push_back(next_hop);
  }
  return routers;
}

/// Returns a key for the per-packet decisions.
std::uint64_t add_arbitrary_paths(RoutingContext& context) {
  std::uint64_t key = context.create_random_stream(kEpochSubject).draw_bits();
  for (const auto& [ingress, target, bytes, flow_count] : context.get_demands())
    key = RandomStream(key + bytes, flow_count, ingress, target).draw_bits();
  RandomStream random(key, 0, 0, 0);
  const std::span<const NodeId> satellites = context.get_terminal_satellites();
  std::set<NodeId> ingresses(satellites.begin(), satellites.end());
  for (NodeId site = context.get_satellite_count(); site < context.get_router_count(); ++site)
    ingresses.insert(site);
  ingresses.erase(kNoNode);
  for (const NodeId ingress : ingresses) {
    for (const NodeId target : context.get_targets()) {
      std::vector<NodeId> routers;
      for (std::size_t count = random.draw_index(4); count > 0 && ingress != target; --count) {
        routers = draw_path(context, ingress, target, random);
        if (!routers.empty()) context.add_path(routers, 0.7 * random.draw_index(5));
      }
      // A dead end of the route table also ends a path.
      if (routers.size() > 2 && random.draw_index(10) == 0)
        context.set_next_hop(routers[routers.size() / 2], target, kNoNode);
    }
  }
  return key;
}

/// Adds its paths to the next hops of a built-in scheme.
class ArbitraryPaths : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "arbitrary_paths", .needs_link_counters = true, .needs_demand = true};
  }
  void declare_state(StateArchive& archive) override { base_->declare_state(archive); }
  void plan_routes(RoutingContext& context) override {
    base_->plan_routes(context);
    add_arbitrary_paths(context);
  }

 private:
  std::unique_ptr<RoutingScheme> base_ =
      create_built_in_scheme<RoutingScheme>("load_aware", {{"gain", 100.0}});
};

/// Needs no measurements, so it can run in time ranges.
class PathsPerPacket : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary_paths_per_packet"}; }
  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
    context.set_planned_data(std::vector{add_arbitrary_paths(context)});
  }
  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    if (keeps_idle_planned_port() && context.queue_delays_ns[context.planned_port] == 0)
      return context.planned_port;
    RandomStream random(context.get_planned_data<std::uint64_t>().front() +
                            (is_constant_per_flow() ? context.flow : context.packet),
                        0, context.target, context.router);
    const PortIndex port = random.draw_index(context.ports.size());
    return random.draw_index(10) == 0 && context.is_usable(port) ? port : context.planned_port;
  }
};

class PathsPerFlow : public PathsPerPacket {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "arbitrary_paths_per_flow", .needs_demand = true};
  }
  bool is_constant_per_flow() const override { return true; }
};

class PathsAtBusyPorts : public PathsPerPacket {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "arbitrary_paths_at_busy_ports", .needs_demand = true};
  }
  bool keeps_idle_planned_port() const override { return true; }
};

ORBITWARP_REGISTER_SCHEME(ArbitraryPaths);
ORBITWARP_REGISTER_SCHEME(PathsPerPacket);
ORBITWARP_REGISTER_SCHEME(PathsPerFlow);
ORBITWARP_REGISTER_SCHEME(PathsAtBusyPorts);

}  // namespace
}  // namespace orbitwarp
