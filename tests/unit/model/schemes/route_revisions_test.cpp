// The revisions of an epoch that has more of them than route tables.
#include <gtest/gtest.h>

#include <random>

#include "model/plan/routes/revised_routes.h"
#include "model/scenario/revision_limits.h"
#include "unit/model/schemes/routing_test_network.h"

namespace orbitwarp {
namespace {

constexpr NodeId kSatelliteCount = 16;
constexpr NodeId kRouterCount = kSatelliteCount + 2;

/// A torus of 4 by 4 satellites with many ties, and two gateways.
LinkDelays draw_links(std::mt19937& random) {
  LinkDelays delays;
  for (NodeId satellite = 0; satellite < kSatelliteCount; ++satellite) {
    for (const NodeId neighbor : {(satellite + 4) % 16, satellite / 4 * 4 + (satellite + 1) % 4})
      delays[std::minmax(satellite, neighbor)] = 1000 * (1 + random() % 3);
    if (satellite % 3 == 0) delays[{satellite, kSatelliteCount + satellite % 2}] = 1000;
  }
  return delays;
}

std::vector<Downtime> draw_failures(const LinkDelays& delays, std::mt19937& random) {
  std::vector<Downtime> failures(200);
  for (Downtime& failure : failures) {
    failure.start_ns = (1 + random() % 999) * kMillisecond;
    failure.stop_ns = failure.start_ns + (1 + random() % 100) * kMillisecond;
    const auto [node_a, node_b] = std::next(delays.begin(), random() % delays.size())->first;
    if (random() % 8 == 0) {
      failure.nodes = {node_b};
    } else {
      failure.links = {{node_a, node_b}};
    }
  }
  return failures;
}

LinkDelays remove_failed_links(LinkDelays delays, const Scenario& scenario, TimeNs time_ns) {
  for (const Downtime& failure : scenario.failures) {
    if (!failure.is_detected(time_ns)) continue;
    std::erase_if(delays, [&](const auto& entry) {
      const auto [node_a, node_b] = entry.first;
      return failure.nodes.empty() ? failure.links[0] == std::array{node_a, node_b}
                                   : failure.nodes[0] == node_a || failure.nodes[0] == node_b;
    });
  }
  return delays;
}

class RouteRevisionsTest : public testing::TestWithParam<bool> {};

TEST_P(RouteRevisionsTest, EqualTheRoutesOfANetworkWithoutTheFailedLinks) {
  std::mt19937 random(1);
  const LinkDelays delays = draw_links(random);
  RoutingTestNetwork network("multipath", kSatelliteCount, 2);
  RoutingTestNetwork expected("multipath", kSatelliteCount, 2);
  network.scenario.gateways.relay = expected.scenario.gateways.relay = GetParam();
  network.scenario.failures = draw_failures(delays, random);
  network.plan_next_epoch(delays);
  const EpochPlan& plan = network.get_plan();
  const std::span revisions = plan.revisions.revisions;
  ASSERT_GT(revisions.size(), 3 * get_revision_table_limit(network.scenario));
  EXPECT_EQ(
      revisions.size() - std::ranges::count(revisions, nullptr, &RevisionList::Revision::table),
      get_revision_table_limit(network.scenario));

  RevisedRoutes routes;
  routes.select_plan(plan);
  for (TimeNs time_ns = 0; time_ns < kSecond; time_ns += 3 * kMillisecond) {
    const LinkDelays working_links = remove_failed_links(delays, network.scenario, time_ns);
    expected.plan_next_epoch(working_links);
    const RouteTable& table = expected.get_plan().routes;
    const std::uint32_t revision = plan.revisions.find_revision(time_ns);
    for (NodeId router = 0; router < kRouterCount; ++router) {
      for (const ForwardingPort& port : routes.get_ports(revision, router))
        ASSERT_EQ(port.is_up, working_links.contains(std::minmax(router, port.neighbor)));
      for (NodeId target = 0; target < kRouterCount; ++target) {
        const PortIndex port = routes.get_next_port(revision, router, target);
        ASSERT_EQ(port == kNoPort ? kNoNode : plan.get_ports(router)[port].neighbor,
                  expected.get_next_hop(router, target));
        // Any greater distance stands for no path.
        constexpr Weight kMaxDistance = Weight{3000} * kRouterCount;
        ASSERT_EQ(std::min(routes.get_distances(revision, target)[router], kMaxDistance),
                  std::min(table.get_distances(table.columns[target])[router], kMaxDistance));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(GatewaysRelay, RouteRevisionsTest, testing::Bool());

/// Sends everything clockwise around a ring of 6 satellites.
class ClockwiseRouting : public RoutingScheme {
 public:
  static SchemeDescription describe_scheme() { return {.name = "clockwise"}; }

  void plan_routes(RoutingContext& context) override {
    for (NodeId router = 0; router < 6; ++router) {
      for (const NodeId target : context.get_targets())
        context.set_next_hop(router, target, (router + 1) % 6);
    }
  }
};

ORBITWARP_REGISTER_SCHEME(ClockwiseRouting);

TEST(RouteRevisions, KeepTheIntactPathsOfASchemeWithItsOwnNextHops) {
  RoutingTestNetwork network("clockwise", 6);
  LinkDelays ring;
  for (NodeId router = 0; router < 6; ++router) ring[std::minmax(router, (router + 1) % 6)] = 1000;
  for (TimeNs start_ns = 10; start_ns < 1000; start_ns += 10) {
    Downtime& failure = network.scenario.failures.emplace_back();
    failure.links = {{4, 5}};
    failure.start_ns = start_ns;
    failure.stop_ns = start_ns + 1;
  }
  network.plan_next_epoch(ring);
  RevisedRoutes routes;
  routes.select_plan(network.get_plan());
  const std::uint32_t revision = network.get_plan().revisions.find_revision(500);
  ASSERT_EQ(routes.find_table(revision), nullptr);
  EXPECT_EQ(routes.get_next_port(revision, 5, 4), 0U);
  EXPECT_EQ(routes.get_next_port(revision, 0, 5), 1U);
  EXPECT_EQ(routes.get_next_port(revision, 1, 5), 0U);
  EXPECT_EQ(routes.get_next_port(revision + 1, 1, 5), 1U);
}

}  // namespace
}  // namespace orbitwarp
