// A plugin whose schemes draw among all the choices that the API permits, including those that no
// built-in scheme makes: dead ends, loops, extreme weights, and nodes or whole epochs without
// links.
#include <orbitwarp/forwarding.h>
#include <orbitwarp/handover.h>
#include <orbitwarp/topology.h>

#include <array>
#include <vector>

namespace orbitwarp {
namespace {

/// The subject of the draws that concern a whole epoch. No node has this id.
constexpr std::uint32_t kEpochSubject = 1 << 24;

/// The share of the choices that are arbitrary in one epoch.
double draw_arbitrary_share(RandomStream& random) {
  constexpr std::array kShares = {0.0, 0.02, 0.1, 0.1, 0.3, 0.3, 1.0};
  return kShares[random.draw_index(kShares.size())];
}

/// A usable neighbor, or kNoNode.
NodeId draw_next_hop(const RoutingContext& context, std::span<const DirectedLink> links,
                     NodeId target, RandomStream& random) {
  if (links.empty()) return kNoNode;
  const NodeId neighbor = links[random.draw_index(links.size())].to;
  return neighbor == target || context.can_relay(neighbor) ? neighbor : kNoNode;
}

void plan_arbitrary_routes(RoutingContext& context) {
  RandomStream random = context.create_random_stream(kEpochSubject);
  if (random.draw_index(5) > 0) {
    const Weight max_weight = Weight{1} << (15 * random.draw_index(4));
    context.plan_shortest_paths(
        [&](const DirectedLink&) { return 1 + random.draw_index(max_weight); });
  }
  const double share = draw_arbitrary_share(random);
  // Without dead ends, more packets stay in a loop until the hop limit.
  const double dead_end_share = 0.3 * random.draw_index(2);
  for (NodeId router = 0; router < context.get_router_count(); ++router) {
    const std::vector<DirectedLink> links = context.get_links(router);
    for (const NodeId target : context.get_targets()) {
      if (router == target || random.draw_uniform() >= share) continue;
      const bool is_dead_end = random.draw_uniform() < dead_end_share;
      context.set_next_hop(router, target,
                           is_dead_end ? kNoNode : draw_next_hop(context, links, target, random));
    }
  }
}

/// Usually the planned port, and otherwise any usable port or none.
PortIndex choose_arbitrary_port(const ForwardingContext& context, std::uint64_t key) {
  RandomStream random(key, 0, context.target, context.router);
  if (random.draw_index(4) > 0) return context.planned_port;
  const PortIndex port = random.draw_index(context.ports.size() + 1);
  return port < context.ports.size() && context.is_usable(port) ? port : kNoPort;
}

class ArbitraryRoutes : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary_routes"}; }
  void plan_routes(RoutingContext& context) override { plan_arbitrary_routes(context); }
};

class ArbitraryPerFlow : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary_per_flow"}; }
  void plan_routes(RoutingContext& context) override { plan_arbitrary_routes(context); }
  bool is_constant_per_flow() const override { return true; }
  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    return choose_arbitrary_port(context, context.flow);
  }
};

class ArbitraryPerPacket : public StatefulForwardingScheme<std::uint32_t> {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary_per_packet"}; }
  void plan_routes(RoutingContext& context) override { plan_arbitrary_routes(context); }
  PortIndex choose_port_with_state(const ForwardingContext& context,
                                   std::uint32_t& packet_count) const override {
    return choose_arbitrary_port(context, context.packet + ++packet_count);
  }
};

class ArbitraryAtBusyPorts : public ArbitraryPerPacket {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary_at_busy_ports"}; }
  bool keeps_idle_planned_port() const override { return true; }
  PortIndex choose_port_with_state(const ForwardingContext& context,
                                   std::uint32_t& packet_count) const override {
    if (context.queue_delays_ns[context.planned_port] == 0) return context.planned_port;
    return ArbitraryPerPacket::choose_port_with_state(context, packet_count);
  }
};

class ArbitraryHandover : public HandoverScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary"}; }

  void choose_satellites(const HandoverContext& context, SiteSelection& selection) const override {
    RandomStream epoch_random = context.create_random_stream(kEpochSubject);
    const double idle_antenna_share = draw_arbitrary_share(epoch_random);
    RandomStream random = context.create_random_stream(selection.get_site());
    const std::span<const NodeId> candidates = selection.get_candidates();
    for (std::size_t count = selection.get_remaining_count(); count > 0; --count) {
      const NodeId satellite = candidates[random.draw_index(candidates.size())];
      if (random.draw_uniform() < idle_antenna_share || selection.is_selected(satellite)) continue;
      selection.select_satellite(satellite);
    }
  }
};

/// Links any two satellites, also of different shells.
class ArbitraryTopology : public TopologyScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "arbitrary"}; }

  void choose_links(TopologyContext& context) override {
    constexpr NodeId kAttemptsPerSatellite = 8;
    RandomStream random = context.create_random_stream(kEpochSubject);
    const double omitted_share = draw_arbitrary_share(random);
    for (const NodePair& link : context.get_previous_links()) {
      if (random.draw_uniform() >= omitted_share) context.try_add_link(link.node_a, link.node_b);
    }
    const NodeId satellite_count = context.get_satellite_count();
    for (NodeId attempt = 0; attempt < kAttemptsPerSatellite * satellite_count; ++attempt) {
      if (random.draw_uniform() < omitted_share) continue;
      context.try_add_link(attempt % satellite_count, random.draw_index(satellite_count));
    }
  }
};

ORBITWARP_REGISTER_SCHEME(ArbitraryRoutes);
ORBITWARP_REGISTER_SCHEME(ArbitraryPerFlow);
ORBITWARP_REGISTER_SCHEME(ArbitraryPerPacket);
ORBITWARP_REGISTER_SCHEME(ArbitraryAtBusyPorts);
ORBITWARP_REGISTER_SCHEME(ArbitraryHandover);
ORBITWARP_REGISTER_SCHEME(ArbitraryTopology);

}  // namespace
}  // namespace orbitwarp
