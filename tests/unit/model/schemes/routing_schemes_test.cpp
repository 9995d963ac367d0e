#include <gmock/gmock.h>

#include <random>
#include <set>

#include "unit/model/schemes/routing_test_network.h"

namespace orbitwarp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Gt;
using testing::Key;
using testing::Lt;
using testing::Pair;

/// Five paths from node 0 to node 7:
///
///   first hop  delays          total  distance from the first hop
///   1          40 + 30 + 30    100    60 (through node 6)
///   2          50 + 61         111    61
///   3          50 + 60         110    60
///   4          1 + 50 + 50     101    100 (through node 8), so not downstream
///   5          200 + 10        210    10
const LinkDelays kFivePaths = {{{0, 1}, 40}, {{1, 6}, 30}, {{6, 7}, 30},  {{0, 2}, 50},
                               {{2, 7}, 61}, {{0, 3}, 50}, {{3, 7}, 60},  {{0, 4}, 1},
                               {{4, 8}, 50}, {{7, 8}, 50}, {{0, 5}, 200}, {{5, 7}, 10}};
constexpr NodeId kFivePathsNodeCount = 9;

constexpr NodeId kTorusSide = 7;
constexpr NodeId kTorusNodeCount = kTorusSide * kTorusSide;

LinkDelays create_random_torus() {
  std::mt19937 random(1);
  LinkDelays delays;
  for (NodeId node = 0; node < kTorusNodeCount; ++node) {
    for (const NodeId neighbor : {node / kTorusSide * kTorusSide + (node + 1) % kTorusSide,
                                  (node + kTorusSide) % kTorusNodeCount}) {
      delays[std::minmax(node, neighbor)] = (1 + random() % 9) * kMillisecond;
    }
  }
  return delays;
}

/// How many of 2,000 packets from node 0 to node 7 take each first hop.
std::map<NodeId, int> count_first_hops(RoutingTestNetwork& network, FlowId flow_count) {
  network.plan_next_epoch(kFivePaths);
  std::map<NodeId, int> counts;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    ++counts[network.forward_packet(
        {.router = 0, .target = 7, .flow = index % flow_count, .packet = 2 * index})];
  }
  return counts;
}

TEST(ShortestDelayTest, TakesPathOfLeastDelay) {
  RoutingTestNetwork network("shortest_delay", kFivePathsNodeCount + 1);
  network.plan_next_epoch(kFivePaths);
  EXPECT_EQ(network.get_next_hop(0, 7), 1);
  EXPECT_EQ(network.get_next_hop(5, 0), 7);
  EXPECT_EQ(network.get_next_hop(7, 7), kNoNode);
  EXPECT_EQ(network.get_next_hop(0, 9), kNoNode);
}

TEST(ShortestDelayTest, BreaksTiesToLowestNextHop) {
  RoutingTestNetwork network("shortest_delay", 4);
  network.plan_next_epoch({{{0, 1}, 9}, {{1, 3}, 1}, {{0, 2}, 1}, {{2, 3}, 9}});
  EXPECT_EQ(network.get_next_hop(0, 3), 1);
  EXPECT_EQ(network.get_next_hop(3, 0), 1);
}

TEST(ShortestDelayTest, CrossesGatewayOnlyIfItRelays) {
  for (const bool relay : {true, false}) {
    RoutingTestNetwork network("shortest_delay", 2, 1);
    network.scenario.gateways.relay = relay;
    network.plan_next_epoch({{{0, 2}, 1}, {{1, 2}, 1}});
    EXPECT_EQ(network.get_next_hop(0, 1), relay ? 2 : kNoNode);
    EXPECT_EQ(network.get_next_hop(0, 2), 2);
    EXPECT_EQ(network.get_next_hop(2, 1), 1);
  }
}

TEST(MinHopTest, TakesFewestHopsThenLeastDelay) {
  RoutingTestNetwork network("min_hop", kFivePathsNodeCount);
  network.plan_next_epoch(kFivePaths);
  EXPECT_EQ(network.get_next_hop(0, 7), 3);
  EXPECT_EQ(network.get_next_hop(5, 0), 0);
}

TEST(MinHopTest, HopCountOnTorusIsManhattanDistance) {
  RoutingTestNetwork network("min_hop", kTorusNodeCount);
  network.plan_next_epoch(create_random_torus());
  const auto get_ring_distance = [](NodeId offset) {
    return std::min(offset, kTorusSide - offset);
  };
  for (NodeId source = 0; source < kTorusNodeCount; ++source) {
    NodeId router = source;
    const NodeId hop_count =
        get_ring_distance(source / kTorusSide) + get_ring_distance(source % kTorusSide);
    for (NodeId hop = 0; hop < hop_count; ++hop) router = network.get_next_hop(router, 0);
    EXPECT_EQ(router, 0) << "source " << source;
  }
}

TEST(MinHopTest, RoutesALongPathBesideManySlowLinks) {
  // 800 hops, times the sum of the delays of the clique's directed links, exceed kMaxWeight.
  constexpr NodeId kCliqueSize = 400;
  constexpr NodeId kNodeCount = kCliqueSize + 800;
  LinkDelays delays;
  for (NodeId node = 1; node < kNodeCount; ++node) {
    for (NodeId other = node < kCliqueSize ? 0 : node - 1; other < node; ++other)
      delays[{other, node}] = 10 * kSecond;
  }
  RoutingTestNetwork network("min_hop", kNodeCount);
  network.plan_next_epoch(delays);
  EXPECT_EQ(network.get_next_hop(0, kNodeCount - 1), kCliqueSize - 1);
}

TEST(MinHopTest, KeepsItsRuleIfHopCountTimesPathDelayExceedsMaxWeight) {
  constexpr NodeId kNodeCount = 12'000;
  LinkDelays delays = kFivePaths;
  for (NodeId node = kFivePathsNodeCount; node < kNodeCount; ++node)
    delays[{node - 1, node}] = 10 * kSecond;
  RoutingTestNetwork network("min_hop", kNodeCount);
  network.scenario.flows = {{.destination = kNodeCount + 7}};
  network.plan_next_epoch(delays);
  EXPECT_EQ(network.get_next_hop(0, 7), 3);
  EXPECT_EQ(network.get_next_hop(kNodeCount - 1, 7), kNodeCount - 2);
}

TEST(LoadAwareOverflowTest, RoutesIfALinkOrAPathExceedsMaxWeight) {
  // A link weighs 10^16 times its utilization, which exceeds 1 if a packet outlasts an epoch.
  for (const std::uint64_t utilization : {100, 200, 10'000}) {
    RoutingTestNetwork network("load_aware", 5);
    network.set_option("gain", 1e6);
    network.set_option("smoothing", 1.0);
    const TimeNs delay_ns = 10 * kSecond;
    const LinkDelays delays = {{{0, 1}, delay_ns},
                               {{0, 2}, delay_ns},
                               {{1, 2}, delay_ns},
                               {{2, 3}, delay_ns},
                               {{3, 4}, delay_ns}};
    network.plan_next_epoch(delays);
    const std::uint64_t bytes = utilization * network.get_plan().get_rate_bps(0, 0) / 8;
    network.set_sent_bytes(0, 2, bytes);
    network.set_sent_bytes(2, 3, bytes);
    network.set_sent_bytes(3, 4, bytes);
    network.plan_next_epoch(delays);
    EXPECT_EQ(network.get_next_hop(0, 4), 2);
    network.plan_next_epoch(delays);
    EXPECT_EQ(network.get_next_hop(0, 4), 1);
  }
}

TEST(MultipathTest, SpreadsFlowsEvenlyOverDownstreamNeighborsWithinStretch) {
  RoutingTestNetwork network("multipath", kFivePathsNodeCount);
  EXPECT_THAT(count_first_hops(network, 2000),
              ElementsAre(Pair(1, AllOf(Gt(920), Lt(1080))), Key(3)));
}

TEST(MultipathTest, StretchSelectsNeighbors) {
  RoutingTestNetwork narrow("multipath", kFivePathsNodeCount);
  narrow.set_option("stretch", 1);
  EXPECT_THAT(count_first_hops(narrow, 2000), ElementsAre(Key(1)));
  RoutingTestNetwork wide("multipath", kFivePathsNodeCount);
  wide.set_option("stretch", 1e300);
  EXPECT_THAT(count_first_hops(wide, 2000), ElementsAre(Key(1), Key(2), Key(3), Key(5)));
}

TEST(MultipathTest, SplitsOneFlowOnlyIfPerPacket) {
  for (const bool per_packet : {false, true}) {
    RoutingTestNetwork network("multipath", kFivePathsNodeCount);
    network.set_option("per_packet", per_packet);
    EXPECT_EQ(count_first_hops(network, 1).size(), per_packet ? 2 : 1);
  }
}

TEST(QueueAwareTest, MinimizesQueueingPlusPathDelayOverDownstreamNeighbors) {
  RoutingTestNetwork network("queue_aware", kFivePathsNodeCount);
  network.plan_next_epoch(kFivePaths);
  const ForwardingRequest request{.router = 0, .target = 7};
  EXPECT_EQ(network.forward_packet(request), 1);
  EXPECT_EQ(network.forward_packet(request, {10}), 1);
  EXPECT_EQ(network.forward_packet(request, {11}), 3);
  EXPECT_EQ(network.forward_packet(request, {12, 0, 2}), 2);
  EXPECT_EQ(network.forward_packet(request, {500, 500, 500}), 5);
}

TEST(QueueAwareTest, AvoidsGatewayThatDoesNotRelay) {
  RoutingTestNetwork network("queue_aware", 2, 1);
  network.scenario.gateways.relay = false;
  network.plan_next_epoch({{{0, 1}, 10 * kSecond}, {{0, 2}, 1}, {{1, 2}, 1}});
  EXPECT_EQ(network.forward_packet({.router = 0, .target = 1}), 1);
  EXPECT_EQ(network.forward_packet({.router = 0, .target = 2}), 2);
}

TEST(QueueAwareTest, RepeatedDecisionsFollowCurrentEpoch) {
  RoutingTestNetwork network("queue_aware", 300);
  // Node 0 reaches node 1 through the last `path_count` of its neighbors. Some of these
  // combinations fit the forwarder's cache, and the others exceed one of its limits.
  for (const NodeId node_count : {10, 300}) {
    for (const NodeId path_count : {2, 4, 5}) {
      for (const TimeNs delay_ns : {kMillisecond, (TimeNs{1} << 32) - 2}) {
        LinkDelays delays;
        for (NodeId node = 2; node < node_count; ++node) {
          delays[{0, node}] = node == node_count - 1 ? 1 : 2;
          if (node >= node_count - path_count) delays[{1, node}] = delay_ns;
        }
        network.plan_next_epoch(delays);
        for (PacketId packet = 0; packet < 2; ++packet) {
          EXPECT_EQ(network.forward_packet({.router = 0, .target = 1}), node_count - 1);
        }
      }
    }
  }
}

class LoopFreedomTest : public testing::TestWithParam<const char*> {};

TEST_P(LoopFreedomTest, PacketVisitsNoRouterTwice) {
  RoutingTestNetwork network(GetParam(), kTorusNodeCount);
  network.scenario.routing.options["multipath"].value["stretch"] = {100.0};
  network.plan_next_epoch(create_random_torus());
  std::mt19937 random(1);
  int detour_count = 0;
  for (FlowId flow = 0; flow < kTorusNodeCount * kTorusNodeCount; ++flow) {
    const NodeId target = flow % kTorusNodeCount;
    std::set<NodeId> visited_routers;
    for (NodeId router = flow / kTorusNodeCount; router != target;) {
      ASSERT_TRUE(visited_routers.insert(router).second) << "flow " << flow;
      std::vector<TimeNs> queue_delays_ns(4);
      for (TimeNs& delay_ns : queue_delays_ns) delay_ns = random() % kSecond;
      const NodeId next_hop = network.forward_packet({router, target, flow}, queue_delays_ns);
      detour_count += next_hop != network.get_next_hop(router, target);
      router = next_hop;
    }
  }
  EXPECT_GT(detour_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(ForwardingSchemes, LoopFreedomTest,
                         testing::Values("multipath", "queue_aware"));

/// Node 0 reaches node 3 through node 1 in 100 + 100 ns, or through node 2 in 130 + 130 ns.
class LoadAwareTest : public testing::Test {
 protected:
  /// Plans epoch 0, and fills the link from node 0 to node 1 throughout it.
  void saturate_first_epoch() {
    network_.plan_next_epoch(delays_);
    network_.set_sent_bytes(0, 1, network_.scenario.lasers.rate_bps / 8);
  }

  /// The next hop from node 0 to node 3 in each of the next epochs, with a restart before each.
  std::vector<NodeId> plan_next_hops(int epoch_count) {
    std::vector<NodeId> next_hops;
    for (; epoch_count > 0; --epoch_count) {
      network_.restart_planner();
      network_.plan_next_epoch(delays_);
      next_hops.push_back(network_.get_next_hop(0, 3));
    }
    return next_hops;
  }

  RoutingTestNetwork network_{"load_aware", 4};
  LinkDelays delays_ = {{{0, 1}, 100}, {{1, 3}, 100}, {{0, 2}, 130}, {{2, 3}, 130}};
};

TEST_F(LoadAwareTest, ReactsTwoEpochsLaterAndDecays) {
  saturate_first_epoch();
  // In epochs 1 to 4 the utilization is 0, 1/2, 1/4 and 1/8: the path weighs 200, 400, 300 and 250.
  EXPECT_THAT(plan_next_hops(4), ElementsAre(1, 2, 2, 1));
}

TEST_F(LoadAwareTest, UsesGainAndSmoothing) {
  network_.set_option("gain", 8);
  network_.set_option("smoothing", 0.1);
  saturate_first_epoch();
  // In epochs 2 to 5 the path weighs 280, 272, 265 and 258.
  EXPECT_THAT(plan_next_hops(5), ElementsAre(1, 2, 2, 2, 1));
}

TEST_F(LoadAwareTest, IgnoresLoadOfOppositeDirection) {
  saturate_first_epoch();
  EXPECT_THAT(plan_next_hops(2), ElementsAre(1, 2));
  EXPECT_EQ(network_.get_next_hop(3, 0), 1);
}

TEST_F(LoadAwareTest, InterruptedLinkHasNoUtilization) {
  saturate_first_epoch();
  auto link = delays_.extract({0, 1});
  network_.plan_next_epoch(delays_);
  delays_.insert(std::move(link));
  EXPECT_THAT(plan_next_hops(2), ElementsAre(1, 1));
}

}  // namespace
}  // namespace orbitwarp
