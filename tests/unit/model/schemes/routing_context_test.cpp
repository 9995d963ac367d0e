// What the route planner offers to a scheme, and what it accepts from one.

#include <gmock/gmock.h>

#include "unit/model/schemes/routing_test_network.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StrEq;
using testing::ThrowsMessage;

/// Plans with the function of the current test, and forwards to ports 0, 1, 2 and so on.
class ScriptedRouting : public StatefulForwardingScheme<PortIndex> {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "scripted", .needs_link_counters = true};
  }

  void plan_routes(RoutingContext& context) override { script(context); }

  PortIndex choose_port_with_state(const ForwardingContext&, PortIndex& port) const override {
    return port++;
  }

  static inline std::function<void(RoutingContext&)> script;
};

ORBITWARP_REGISTER_SCHEME(ScriptedRouting);

void plan_shortest_delay(RoutingContext& context) {
  context.plan_shortest_paths(&DirectedLink::delay_ns);
}

/// Satellites 0, 1 and 2 in a chain, whose ends have a link to gateway 3.
class RoutingContextTest : public testing::Test {
 protected:
  void plan_next_epoch(std::function<void(RoutingContext&)> script = plan_shortest_delay) {
    ScriptedRouting::script = std::move(script);
    network_.plan_next_epoch(delays_);
  }

  void expect_planning_error(const std::function<void(RoutingContext&)>& script,
                             const std::string& message) {
    EXPECT_THAT([&] { plan_next_epoch(script); }, ThrowsMessage<Error>(HasSubstr(message)));
  }

  std::vector<NodeId> plan_targets() {
    std::vector<NodeId> targets;
    plan_next_epoch([&](RoutingContext& context) {
      targets.assign(context.get_targets().begin(), context.get_targets().end());
    });
    return targets;
  }

  RoutingTestNetwork network_{"scripted", 3, 1};
  LinkDelays delays_ = {{{0, 1}, 10}, {{1, 2}, 10}, {{0, 3}, 20}, {{2, 3}, 20}};
};

TEST_F(RoutingContextTest, UdpFlowHasOneTarget) {
  network_.scenario.flows = {{.source = 3, .destination = 6}};
  EXPECT_THAT(plan_targets(), ElementsAre(2));
}

TEST_F(RoutingContextTest, PingFlowHasTargetsAtBothEnds) {
  network_.scenario.flows = {{.source = 3, .destination = 6}};
  network_.scenario.traffic[0].protocol = Protocol::kPing;
  EXPECT_THAT(plan_targets(), ElementsAre(2, 3));
}

TEST_F(RoutingContextTest, PreviousSatelliteIsTargetIfLocationUpdatesTakeTime) {
  network_.scenario.flows = {{.source = 3, .destination = 6}};
  network_.scenario.handover.location_update_ns = kMillisecond;
  EXPECT_THAT(plan_targets(), ElementsAre(0, 2));
}

TEST_F(RoutingContextTest, SetNextHopOverridesShortestPathAndChangesHash) {
  plan_next_epoch();
  const std::uint64_t shortest_path_hash = network_.get_plan().routes.hash;
  plan_next_epoch([](RoutingContext& context) {
    plan_shortest_delay(context);
    EXPECT_EQ(context.get_next_hop(0, 2), 1);
    context.set_next_hop(0, 2, 3);
  });
  EXPECT_EQ(network_.get_next_hop(0, 2), 3);
  EXPECT_NE(network_.get_plan().routes.hash, shortest_path_hash);
}

TEST_F(RoutingContextTest, HashCoversShortestPaths) {
  plan_next_epoch();
  const std::uint64_t first_hash = network_.get_plan().routes.hash;
  delays_[{0, 1}] = 100;
  plan_next_epoch();
  EXPECT_NE(network_.get_plan().routes.hash, first_hash);
}

TEST_F(RoutingContextTest, RoutersHaveNoNextHopUnlessSet) {
  plan_next_epoch([](RoutingContext& context) { context.set_next_hop(0, 2, 1); });
  EXPECT_EQ(network_.get_next_hop(0, 2), 1);
  EXPECT_EQ(network_.get_next_hop(1, 2), kNoNode);
}

TEST_F(RoutingContextTest, RejectsInvalidPlans) {
  network_.scenario.gateways.relay = false;
  network_.scenario.flows = {{.source = 3, .destination = 6}};
  plan_next_epoch();
  expect_planning_error(
      [](auto& context) { context.set_next_hop(0, 2, 2); },
      "routing scheme 'scripted' in epoch 1: the next hop of node 0 toward node 2 "
      "is node 2, which is not a neighbor");
  expect_planning_error([](auto& context) { context.set_next_hop(0, 2, 3); }, "does not relay");
  expect_planning_error([](auto& context) { context.set_next_hop(0, 1, 1); },
                        "node 1 is not in get_targets()");
  expect_planning_error([](auto& context) { context.set_next_hop(4, 2, 0); },
                        "node 4 is not a satellite or gateway");
  expect_planning_error([](auto& context) { context.plan_shortest_paths([](auto&) { return 0; }); },
                        "from node 0 to node 1 has weight 0");
}

TEST_F(RoutingContextTest, KeepsNodeStateAndRejectsPortWithoutNeighbor) {
  plan_next_epoch();
  const auto forward_packet = [&] { return network_.forward_packet({.router = 0, .target = 2}); };
  EXPECT_EQ(forward_packet(), 1);
  EXPECT_EQ(forward_packet(), 3);
  EXPECT_THAT(forward_packet, ThrowsMessage<Error>(StrEq(
                                  "routing scheme 'scripted' in epoch 0: the next hop of node "
                                  "0 toward node 2 is not a neighbor: port 2 of 2 ports")));
}

TEST_F(RoutingContextTest, CountersFollowLinkWhoseIndexChanges) {
  network_.scenario.gateways.uplink_bps = 7;
  plan_next_epoch();
  network_.set_sent_bytes(3, 2, 500);
  delays_.erase({0, 1});
  plan_next_epoch();
  delays_.erase({0, 3});
  DirectedLink uplink;
  plan_next_epoch([&](RoutingContext& context) { uplink = context.get_links(3).at(0); });
  EXPECT_EQ(uplink.counters.bytes, 500);
  EXPECT_EQ(uplink.rate_bps, 7);
  EXPECT_FALSE(uplink.is_new);
}

}  // namespace
}  // namespace orbitwarp
