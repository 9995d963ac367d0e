#include <cmath>
#include <set>

#include "orbitwarp/math.h"
#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using GenerationTest = ScenarioFixture;

/// The haversine formula, which the product does not use.
double compute_distance_km(const Site& a, const Site& b) {
  const auto haversine = [](double degrees) {
    return std::pow(std::sin(math::to_radians(degrees) / 2), 2);
  };
  const double cosines =
      std::cos(math::to_radians(a.latitude_deg)) * std::cos(math::to_radians(b.latitude_deg));
  const double sum = haversine(a.latitude_deg - b.latitude_deg) +
                     cosines * haversine(a.longitude_deg - b.longitude_deg);
  return 2 * 6371.0088 * std::asin(std::sqrt(sum));
}

TEST_F(GenerationTest, CitiesStartWithTheLargestAndKeepTheirSpacing) {
  const auto sites =
      load_inputs({"gateways.placement=cities", "gateways.count=100"}).scenario.gateways.sites;
  EXPECT_THAT(sites[0], testing::FieldsAre("gateway-0", 35.687, 139.7495, 0, 0, 0));
  for (std::size_t i = 0; i < sites.size(); ++i) {
    for (std::size_t j = 0; j < i; ++j) ASSERT_GE(compute_distance_km(sites[i], sites[j]), 500);
  }
  EXPECT_THAT(get_load_error({"gateways.placement=cities", "gateways.count=5000"}),
              testing::HasSubstr("min_spacing_km = 500"));
}

TEST_F(GenerationTest, PopulationPlacementHasTheGivenScatter) {
  std::vector<std::string> overrides = {"terminals.placement=population", "terminals.count=10000"};
  const auto sites = load_inputs(overrides).scenario.terminals.sites;
  overrides.emplace_back("terminals.scatter_km=0");
  const auto cities = load_inputs(overrides).scenario.terminals.sites;
  double squared_sum = 0;
  for (std::size_t i = 0; i < sites.size(); ++i)
    squared_sum += std::pow(compute_distance_km(sites[i], cities[i]), 2);
  EXPECT_NEAR(std::sqrt(squared_sum / (2 * sites.size())), 50, 1);
  // Tokyo has 1.5% of the listed population.
  EXPECT_NEAR(std::ranges::count(cities, 139.7495, &Site::longitude_deg), 150, 50);
}

TEST_F(GenerationTest, UniformPlacementIsUniformByArea) {
  const auto sites = load_inputs({"terminals.count=10000"}).scenario.terminals.sites;
  const auto count_within = [&](double limit_deg) {
    return std::ranges::count_if(
        sites, [&](const Site& site) { return std::abs(site.latitude_deg) <= limit_deg; });
  };
  EXPECT_EQ(count_within(60), 10'000);
  EXPECT_NEAR(count_within(30), 10'000 / std::sqrt(3), 200);
}

TEST_F(GenerationTest, AccessFlowsJoinATerminalOfTheRegionToTheNearestGateway) {
  extend_scenario("region = { latitude_deg = 10, longitude_deg = 179, radius_km = 5000 }");
  const Scenario scenario = load_inputs({"gateways.count=200", "terminals.count=2000",
                                         "traffic.0.pattern=from_gateway", "traffic.0.flows=300"})
                                .scenario;
  for (const Flow& flow : scenario.flows) {
    const Site& terminal = scenario.get_site(flow.destination);
    ASSERT_LE(compute_distance_km(terminal, {"", 10, 179}), 5000);
    const auto nearest = std::ranges::min_element(
        scenario.gateways.sites, {},
        [&](const Site& gateway) { return compute_distance_km(terminal, gateway); });
    ASSERT_EQ(scenario.get_site(flow.source).name, nearest->name);
  }
}

TEST_F(GenerationTest, DrawnPairsCoverAllDistinctSitesAndSkewKeepsTheTotalRate) {
  const Scenario scenario = load_inputs({"traffic.0.pattern=gateway_pairs", "traffic.0.flows=500",
                                         "traffic.0.rate_skew=0.5"})
                                .scenario;
  std::set<std::pair<NodeId, NodeId>> pairs;
  double total_rate_pps = 0;
  for (const Flow& flow : scenario.flows) {
    ASSERT_NE(flow.source, flow.destination);
    pairs.emplace(flow.source, flow.destination);
    total_rate_pps += flow.rate_pps;
  }
  EXPECT_EQ(pairs.size(), 5U * 4);
  EXPECT_NEAR(total_rate_pps, 500 * 2, 1e-9);
  EXPECT_NEAR(scenario.flows[0].rate_pps / scenario.flows[99].rate_pps, 10, 1e-12);
}

TEST_F(GenerationTest, SatelliteFractionDrawsTheRoundedCount) {
  extend_scenario("[[outages]]\nsatellite_fraction = 0.4");
  const auto nodes = load_inputs().scenario.outages.at(0).nodes;
  ASSERT_EQ(nodes.size(), 5U);
  EXPECT_LT(nodes.back(), 12U);
  EXPECT_NE(load_inputs({"seed=2"}).scenario.outages.at(0).nodes, nodes);
}

}  // namespace
}  // namespace orbitwarp
