// What begin_epoch sees of all sites.

#include <gmock/gmock.h>

#include <functional>

#include "orbitwarp/handover.h"
#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

using testing::ElementsAreArray;

/// The scheme `highest_elevation`, which also passes each context to the test.
class ObservedHandover : public HandoverScheme {
 public:
  static inline std::function<void(const HandoverContext&)> observe_context;

  static SchemeDescription describe_scheme() { return {.name = "observed"}; }

  void begin_epoch(const HandoverContext& context) override { observe_context(context); }
  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    selection.select_highest_satellites();
  }
};

ORBITWARP_REGISTER_SCHEME(ObservedHandover);

TEST(HandoverContextTest, BeginEpochSeesTheCandidatesOfAllSitesAndTheGatewayLinks) {
  for (const std::string limit : {"none", "1"}) {
    const Scenario scenario =
        load_link_scenario({"epoch_s=60", "handover.scheme=observed", "handover.steady_start=false",
                            "handover.max_terminals_per_satellite=" + limit});
    LinkTestNetwork network(scenario, 3);
    std::map<NodeId, std::vector<NodeId>> previous_satellites;
    LinkSet gateway_links;
    ObservedHandover::observe_context = [&](const HandoverContext& context) {
      EXPECT_EQ(context.get_max_sites_per_satellite(), limit == "1" ? 1 : 30);
      const SampledEpoch sampled(scenario, context.get_epoch());
      for (NodeId site = scenario.get_router_count(); site < scenario.get_node_count(); ++site) {
        const SiteCandidates candidates = context.get_site_candidates(site);
        const auto to_vector = [](auto nodes) { return std::vector(nodes.begin(), nodes.end()); };
        EXPECT_EQ(to_vector(candidates.get_candidates()), sampled.find_candidates(site));
        EXPECT_EQ(to_vector(candidates.get_previous_satellites()), previous_satellites[site]);
        for (const NodeId satellite : candidates.get_candidates()) {
          EXPECT_NEAR(candidates.get_elevation_deg(satellite),
                      sampled.get_start().get_elevation_deg(site, satellite), 1e-6);
        }
      }
      EXPECT_TRUE(std::ranges::is_sorted(context.get_gateway_links()));
      for (const auto [satellite, gateway] : context.get_gateway_links())
        gateway_links.emplace(satellite, gateway);
    };
    for (int epoch = 0; epoch < 5; ++epoch) {
      gateway_links.clear();
      network.plan_next_epoch();
      LinkSet expected = network.get_links();
      std::erase_if(expected, [&](const auto& link) {
        return scenario.get_node_kind(link.second) != NodeKind::kGateway;
      });
      ASSERT_FALSE(expected.empty());
      EXPECT_THAT(gateway_links, ElementsAreArray(expected));
      for (NodeId site = scenario.get_router_count(); site < scenario.get_node_count(); ++site)
        previous_satellites[site] = network.get_satellites(site);
    }
  }
}

TEST(HandoverContextTest, RatesFollowTheElevationAtTheMidpoint) {
  Scenario scenario = load_link_scenario({"epoch_s=60", "handover.scheme=observed"});
  scenario.terminals.rate_steps = {{20, 250'000}, {30, 500'000}};
  const reference_geometry::Snapshot midpoint(scenario, 30 * kSecond);
  std::set<int> divisors;
  ObservedHandover::observe_context = [&](const HandoverContext& context) {
    for (NodeId site = scenario.get_router_count(); site < scenario.get_node_count(); ++site) {
      for (const NodeId satellite : context.get_site_candidates(site).get_candidates()) {
        const int divisor = midpoint.get_elevation_deg(site, satellite) < 30 ? 4 : 2;
        EXPECT_EQ(context.get_uplink_bps(site, satellite), 10'000'000 / divisor);
        EXPECT_EQ(context.get_downlink_bps(site, satellite), 50'000'000 / divisor);
        divisors.insert(divisor);
      }
    }
  };
  LinkTestNetwork(scenario).plan_next_epoch();
  EXPECT_EQ(divisors.size(), 2);
}

}  // namespace
}  // namespace orbitwarp
