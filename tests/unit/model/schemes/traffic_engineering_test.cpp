// Demand, weighted paths, planned data, built-in schemes inside others, and min_max_utilization.

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "unit/model/schemes/routing_test_network.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;
using Routers = std::vector<NodeId>;

/// Runs the functions of the current test, and forwards to the port in its planned data.
class ScriptedPaths : public ForwardingScheme {
 public:
  static SchemeDescription describe_scheme() {
    return {.name = "scripted_paths", .needs_demand = true};
  }

  ScriptedPaths() {
    if (constructor_script) constructor_script();
  }

  void plan_routes(RoutingContext& context) override { script(context); }

  PortIndex choose_port(const ForwardingContext& context, std::span<std::byte>) const override {
    const std::span ports = context.get_planned_data<PortIndex>();
    return ports.empty() ? context.planned_port : ports[context.router];
  }

  static inline std::function<void()> constructor_script;
  static inline std::function<void(RoutingContext&)> script;
};

ORBITWARP_REGISTER_SCHEME(ScriptedPaths);

/// Paths from satellite 0 to satellite 3, over satellite 1, satellite 2 or gateway 4.
const LinkDelays kThreePaths = {{{0, 1}, kMillisecond},     {{1, 3}, kMillisecond},
                                {{0, 2}, 2 * kMillisecond}, {{2, 3}, 2 * kMillisecond},
                                {{0, 4}, 3 * kMillisecond}, {{3, 4}, 3 * kMillisecond}};
constexpr NodeId kFirstTerminal = 5;
constexpr FlowId kFlowCount = 4000;

/// All flows lead from the terminal of satellite 0 to that of satellite 3.
class TrafficEngineeringTest : public testing::Test {
 protected:
  TrafficEngineeringTest() {
    scenario_.flows.assign(kFlowCount,
                           {.source = kFirstTerminal, .destination = kFirstTerminal + 3});
    scenario_.gateways.relay = false;
  }
  ~TrafficEngineeringTest() override { ScriptedPaths::constructor_script = nullptr; }

  void plan_next_epoch(const std::function<void(RoutingContext&)>& script = [](auto&) {}) {
    ScriptedPaths::script = [script](RoutingContext& context) {
      context.plan_shortest_paths(&DirectedLink::delay_ns);
      script(context);
    };
    network_.plan_next_epoch(kThreePaths);
  }

  std::vector<Demand> plan_demands() {
    std::vector<Demand> demands;
    plan_next_epoch([&](RoutingContext& context) {
      demands.assign(context.get_demands().begin(), context.get_demands().end());
    });
    return demands;
  }

  /// Plans min_max_utilization for flows that together use `utilization` of a laser.
  void balance_demand(double utilization) {
    scenario_.routing.scheme.value = "min_max_utilization";
    plan_next_epoch();
    for (FlowId flow = 0; flow < kFlowCount; ++flow)
      network_.set_created_bytes(flow, 0, utilization * scenario_.lasers.rate_bps / 8 / kFlowCount);
    plan_next_epoch();
    plan_next_epoch();
  }

  double get_flow_share(const Routers& hops) const {
    double count = 0;
    for (FlowId flow = 0; flow < kFlowCount; ++flow)
      count += network_.list_hops(flow) == hops ? 1 : 0;
    return count / kFlowCount;
  }

  RoutingTestNetwork network_{"scripted_paths", 4, 1};
  Scenario& scenario_ = network_.scenario;
};

TEST_F(TrafficEngineeringTest, DemandIsSummedByIngressAndTargetAfterItsAge) {
  scenario_.routing.demand_age = 4;
  scenario_.flows[2].source = 4;
  EXPECT_THAT(plan_demands(), IsEmpty());
  network_.set_created_bytes(0, 0, 100);
  network_.set_created_bytes(0, 1, 7);
  network_.set_created_bytes(1, 0, 20);
  network_.set_created_bytes(2, 1, 5);
  for (int epoch = 1; epoch < 4; ++epoch) {
    EXPECT_THAT(plan_demands(), IsEmpty());
    network_.restart_planner();
  }
  EXPECT_THAT(plan_demands(),
              ElementsAre(FieldsAre(0, 3, 120, 2), FieldsAre(3, 0, 7, 1), FieldsAre(3, 4, 5, 1)));
  EXPECT_THAT(plan_demands(), IsEmpty());
}

TEST_F(TrafficEngineeringTest, FlowsChoosePathsByWeightAndKeepThem) {
  const auto add_paths = [](RoutingContext& context) {
    EXPECT_THAT(context.get_terminal_satellites(), ElementsAre(0, 1, 2, 3));
    context.add_path(Routers{0, 2, 3}, 3);
    context.add_path(Routers{0, 1, 3}, 0);
    context.add_path(Routers{0, 1, 0, 2, 3}, 1);
  };
  plan_next_epoch(add_paths);
  EXPECT_NEAR(get_flow_share({2, 3}), 0.75, 0.03);
  EXPECT_DOUBLE_EQ(get_flow_share({2, 3}) + get_flow_share({1, 0, 2, 3}), 1);
  const std::uint64_t hash = network_.get_plan().paths.hash;
  plan_next_epoch(add_paths);
  EXPECT_EQ(network_.get_plan().paths.hash, hash);
}

TEST_F(TrafficEngineeringTest, PacketOffItsPathFollowsTheNextHops) {
  plan_next_epoch([](RoutingContext& context) { context.add_path(Routers{0, 2, 3}, 1); });
  EXPECT_EQ(network_.forward_packet({.router = 0, .target = 3, .hop_count = 1}), 2U);
  EXPECT_EQ(network_.forward_packet({.router = 0, .target = 3, .hop_count = 2}), 1U);
  EXPECT_EQ(network_.forward_packet({.router = 0, .target = 3, .packet = 1, .hop_count = 1}), 1U);
}

TEST_F(TrafficEngineeringTest, InvalidPathIsRefused) {
  const auto expect_error = [&](const Routers& routers, double weight, const std::string& message) {
    EXPECT_THAT(
        [&] {
          plan_next_epoch([&](RoutingContext& context) { context.add_path(routers, weight); });
        },
        ThrowsMessage<Error>(HasSubstr(message)));
  };
  expect_error({0}, 1, "has 1 routers, expected 2 to 256");
  expect_error(Routers(257), 1, "has 257 routers");
  expect_error({0, 3}, 1, "needs a link from node 0 to node 3");
  expect_error({0, 5}, 1, "node 5, which is not a satellite");
  expect_error({0, 4, 3}, 1, "node 4, which does not relay");
  expect_error({0, 1, 3, 1}, 1, "node 1, which is the target but not the last");
  expect_error({0, 1}, -1, "has weight -1");
  expect_error({0, 1}, NAN, "has weight nan");
  ScriptedPaths::script = [](RoutingContext& context) { context.add_path(Routers{0, 1}, 1); };
  EXPECT_THAT([&] { network_.plan_next_epoch(kThreePaths); },
              ThrowsMessage<Error>(HasSubstr("add_path also needs next hops")));
}

TEST_F(TrafficEngineeringTest, PlannedDataReachesChoosePortForOneEpoch) {
  plan_next_epoch([](RoutingContext& context) {
    context.set_planned_data(std::vector<PortIndex>{1, 0, 0, 0, 0});
    EXPECT_THROW(context.set_planned_data(std::vector{1}), Error);
  });
  EXPECT_EQ(network_.forward_packet({.router = 0, .target = 3}), 2U);
  plan_next_epoch();
  EXPECT_EQ(network_.forward_packet({.router = 0, .target = 3}), 1U);
}

TEST_F(TrafficEngineeringTest, MisuseOfABuiltInSchemeIsRefused) {
  const auto expect_error = [&](std::function<void()> script, const std::string& message) {
    ScriptedPaths::constructor_script = std::move(script);
    EXPECT_THAT([&] { plan_next_epoch(); }, ThrowsMessage<InputError>(HasSubstr(message)));
  };
  expect_error([] { create_built_in_scheme<RoutingScheme>("minhop"); },
               "unknown routing scheme 'minhop'");
  expect_error([] { create_built_in_scheme<RoutingScheme>("load_aware"); },
               "must set needs_link_counters");
  expect_error(
      [] {
        create_built_in_scheme<RoutingScheme>("multipath", {{"stretch", 0.5}});
      },
      "option stretch: expected float of at least 1");
  expect_error([] { create_built_in_scheme<ForwardingScheme>("min_hop"); }, "does not derive");
  EXPECT_THAT([] { create_built_in_scheme<RoutingScheme>("min_hop"); },
              ThrowsMessage<Error>(HasSubstr("in the constructor of a scheme")));
}

TEST_F(TrafficEngineeringTest, MinMaxUtilizationKeepsShortestPathsBelowItsThreshold) {
  balance_demand(0.49);
  EXPECT_TRUE(network_.get_plan().paths.is_empty());
}

TEST_F(TrafficEngineeringTest, MinMaxUtilizationSplitsEvenlyAndAvoidsGatewaysThatDoNotRelay) {
  balance_demand(1.6);
  EXPECT_NEAR(get_flow_share({1, 3}), 0.5, 0.03);
  EXPECT_DOUBLE_EQ(get_flow_share({1, 3}) + get_flow_share({2, 3}), 1);
}

TEST_F(TrafficEngineeringTest, MinMaxUtilizationSplitsByCapacity) {
  scenario_.gateways.relay = true;
  scenario_.gateways.uplink_bps = scenario_.gateways.downlink_bps = 2 * scenario_.lasers.rate_bps;
  balance_demand(3.2);
  EXPECT_NEAR(get_flow_share({1, 3}), 0.25, 0.03);
  EXPECT_NEAR(get_flow_share({4, 3}), 0.5, 0.03);
}

TEST(MinMaxUtilizationTest, PathsDoNotDependOnTheThreadCount) {
  constexpr NodeId kSide = 12;
  constexpr NodeId kCount = kSide * kSide;
  const auto plan_path_hash = [](unsigned thread_count) {
    std::mt19937 random(1);
    RoutingTestNetwork network("min_max_utilization", kCount);
    network.thread_count = thread_count;
    for (Flow& flow : network.scenario.flows) flow.source = kCount + random() % kCount;
    network.scenario.traffic.front().protocol = Protocol::kPing;
    LinkDelays torus;
    for (NodeId node = 0; node < kCount; ++node) {
      torus[std::minmax<NodeId>(node, (node + 1) % kCount)] = kMillisecond + random() % 1000;
      torus[std::minmax<NodeId>(node, (node + kSide) % kCount)] = kMillisecond;
    }
    network.plan_next_epoch(torus);
    for (FlowId flow = 0; flow < kCount; ++flow)
      network.set_created_bytes(flow, flow % 2,
                                1 + random() % (network.scenario.lasers.rate_bps / 16));
    network.plan_next_epoch(torus);
    network.plan_next_epoch(torus);
    EXPECT_FALSE(network.get_plan().paths.is_empty());
    return network.get_plan().paths.hash;
  };
  EXPECT_EQ(plan_path_hash(1), plan_path_hash(5));
}

}  // namespace
}  // namespace orbitwarp
