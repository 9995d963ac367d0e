// What begin_epoch sees of all sites.

#include <gmock/gmock.h>

#include <functional>
#include <numeric>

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

  static inline std::function<void(const SiteSelection&)> observe_selection;

  static SchemeDescription describe_scheme() { return {.name = "observed"}; }

  void begin_epoch(const HandoverContext& context) override { observe_context(context); }
  void choose_satellites(const HandoverContext& /*context*/,
                         SiteSelection& selection) const override {
    if (observe_selection) observe_selection(selection);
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

TEST(HandoverContextTest, EveryWayToFindCandidatesGivesTheSameSatellites) {
  for (const std::string setting :
       {"terminals.gso_avoidance_deg=0", "terminals.gso_avoidance_deg=10",
        "terminals.gso_avoidance_deg=60", "handover.max_terminals_per_satellite=1000",
        "failures=[{satellite_fraction=0.2, start_s=30, stop_s=150, detection_s=1}]"}) {
    const Scenario scenario = load_link_scenario(
        {"epoch_s=60", "handover.scheme=observed", "handover.steady_start=false", setting});
    LinkTestNetwork network(scenario, 1);
    std::vector<NodeId> sites(scenario.terminals.sites.size());
    std::iota(sites.rbegin(), sites.rend(), scenario.get_router_count());
    std::map<NodeId, std::vector<NodeId>> visited_candidates;
    const auto check_candidates = [&](const SiteCandidates& candidates) {
      std::vector<NodeId> confirmed;
      for (NodeId node = 0; node < scenario.get_node_count(); ++node) {
        if (candidates.is_candidate(node)) confirmed.push_back(node);
      }
      EXPECT_FALSE(candidates.is_candidate(kNoNode));
      EXPECT_THAT(confirmed, ElementsAreArray(candidates.get_candidates()));
      EXPECT_EQ(confirmed, visited_candidates.at(candidates.get_site()));
    };
    ObservedHandover::observe_context = [&](const HandoverContext& context) {
      visited_candidates.clear();
      context.visit_candidates(sites, [&](std::size_t index, std::span<const NodeId> candidates) {
        visited_candidates[sites[index]].assign(candidates.begin(), candidates.end());
      });
      for (const NodeId site : sites) check_candidates(context.get_site_candidates(site));
      EXPECT_THROW(context.visit_candidates(std::array{NodeId{0}}, {}), Error);
    };
    std::ptrdiff_t selection_count = 0;
    ObservedHandover::observe_selection = [&](const SiteSelection& selection) {
      check_candidates(selection);
      ++selection_count;
    };
    for (int epoch = 0; epoch < 4; ++epoch) {
      selection_count = 0;
      network.plan_next_epoch();
      EXPECT_GT(selection_count, 0);
      EXPECT_EQ(selection_count, std::ranges::count_if(visited_candidates, [](const auto& entry) {
                  return !entry.second.empty();
                }));
    }
    ObservedHandover::observe_selection = nullptr;
  }
}

TEST(HandoverContextTest, RatesFollowTheElevationAtTheMidpoint) {
  Scenario scenario = load_link_scenario({"epoch_s=60", "handover.scheme=observed"});
  scenario.terminals.rate_steps = {{20, 250'000}, {30, 500'000}};
  const reference_geometry::Snapshot midpoint(scenario, 30 * kSecond);
  std::set<int> divisors;
  ObservedHandover::observe_context = [&](const HandoverContext& context) {
    EXPECT_TRUE(context.has_elevation_rates());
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
