#include <gtest/gtest.h>

#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

/// Satellites on one equatorial circle, divided into planes only by their ids.
Scenario create_arc(const std::string& topology, std::vector<Shell> shells,
                    const std::vector<double>& angles_deg) {
  Scenario scenario;
  scenario.duration_ns = scenario.epoch_ns;
  scenario.lasers.topology.value = topology;
  scenario.shells = std::move(shells);
  for (const double angle_deg : angles_deg)
    scenario.satellites.push_back({.semi_major_axis_km = 8000, .mean_anomaly_deg = angle_deg});
  return scenario;
}

LinkSet plan_first_epoch(const Scenario& scenario) {
  LinkTestNetwork network(scenario);
  network.plan_next_epoch();
  return network.get_laser_links();
}

/// The eccentricities remove all ties in distance.
Scenario load_topology_scenario(const std::string& topology) {
  Scenario scenario =
      load_link_scenario({"epoch_s=60", "lasers.max_latitude_deg=60", "lasers.max_range_km=7000",
                          "lasers.topology=" + topology});
  set_eccentricities(scenario, 0.02);
  return scenario;
}

int count_lasers(const LinkSet& links, NodeId satellite) {
  return std::ranges::count_if(
      links, [&](auto link) { return link.first == satellite || link.second == satellite; });
}

TEST(TopologySchemesTest, GridSeamFollowsPatternAndPhasing) {
  Scenario scenario = create_arc("grid", {{.planes = 3, .satellites_per_plane = 2, .phasing = 1}},
                                 {0, 1, 2, 3, 4, 5});
  EXPECT_EQ(plan_first_epoch(scenario),
            (LinkSet{{0, 1}, {2, 3}, {4, 5}, {0, 2}, {1, 3}, {2, 4}, {3, 5}, {1, 4}, {0, 5}}));
  scenario.shells[0].pattern = WalkerPattern::kStar;
  EXPECT_EQ(plan_first_epoch(scenario),
            (LinkSet{{0, 1}, {2, 3}, {4, 5}, {0, 2}, {1, 3}, {2, 4}, {3, 5}}));
}

TEST(TopologySchemesTest, NoneHasNoLinks) {
  EXPECT_EQ(
      plan_first_epoch(create_arc("none", {{.planes = 1, .satellites_per_plane = 2}}, {0, 1})),
      LinkSet());
}

TEST(TopologySchemesTest, LinksStayWithinAShell) {
  const std::vector<Shell> shells = {
      {.planes = 2, .satellites_per_plane = 1},
      {.first_satellite = 2, .planes = 2, .satellites_per_plane = 1}};
  for (const char* topology : {"grid", "nearest", "random"})
    EXPECT_EQ(plan_first_epoch(create_arc(topology, shells, {0, 9, 1, 8})),
              (LinkSet{{0, 1}, {2, 3}}))
        << topology;
}

TEST(TopologySchemesTest, NearestGivesEachSatelliteTwoCrossPlaneLinks) {
  // The three shortest pairs use all cross-plane lasers of satellites 0, 1 and 2.
  EXPECT_EQ(plan_first_epoch(create_arc("nearest", {{.planes = 5, .satellites_per_plane = 1}},
                                        {0, 1, 3, 7, 30})),
            (LinkSet{{0, 1}, {1, 2}, {0, 2}, {3, 4}}));
}

TEST(TopologySchemesTest, NearestMatchesAGreedyChoiceAmongAllPairs) {
  const Scenario scenario = load_topology_scenario("nearest");
  const NodeId slot_count = scenario.shells[0].satellites_per_plane;
  LinkTestNetwork network(scenario);
  for (Epoch epoch = 0; epoch < 10; ++epoch) {
    const SampledEpoch sampled(scenario, epoch);
    LinkSet in_plane_links;
    std::set<std::tuple<double, NodeId, NodeId>> cross_plane_pairs;
    for (NodeId b = 0; b < scenario.get_satellite_count(); ++b) {
      for (NodeId a = 0; a < b; ++a) {
        if (!sampled.is_laser_feasible(a, b)) continue;
        if (sampled.is_cross_plane(a, b)) {
          cross_plane_pairs.emplace(sampled.get_start().get_range_km(a, b), a, b);
        } else if (b - a == 1 || b - a == slot_count - 1) {
          in_plane_links.emplace(a, b);
        }
      }
    }
    LinkSet expected;
    for (const auto& [range_km, a, b] : cross_plane_pairs) {
      if (count_lasers(expected, a) < 2 && count_lasers(expected, b) < 2) expected.emplace(a, b);
    }
    expected.merge(in_plane_links);
    network.plan_next_epoch();
    ASSERT_EQ(network.get_laser_links(), expected) << "epoch " << epoch;
  }
}

/// The feasible pairs in which one satellite is among the 16 nearest of the other.
LinkSet list_random_candidates(const Scenario& scenario, Epoch epoch) {
  const SampledEpoch sampled(scenario, epoch);
  std::vector<NodeId> others(scenario.get_satellite_count());
  std::iota(others.begin(), others.end(), 0);
  LinkSet candidates;
  for (NodeId satellite = 0; satellite < others.size(); ++satellite) {
    std::ranges::sort(others, {}, [&](NodeId other) {
      return sampled.get_start().get_range_km(satellite, other);
    });
    for (const NodeId other : std::span(others).subspan(1, 16)) {
      if (sampled.is_laser_feasible(satellite, other))
        candidates.insert(std::minmax(satellite, other));
    }
  }
  return candidates;
}

TEST(TopologySchemesTest, RandomIsAMaximalChoiceAmongTheSixteenNearest) {
  const Scenario scenario = load_topology_scenario("random");
  LinkTestNetwork network(scenario);
  for (Epoch epoch = 0; epoch < 10; ++epoch) {
    const LinkSet previous_links = network.get_laser_links();
    network.plan_next_epoch();
    const LinkSet links = network.get_laser_links();
    const LinkSet candidates = list_random_candidates(scenario, epoch);
    EXPECT_TRUE(std::ranges::includes(candidates, links));
    for (const auto& [a, b] : candidates) {
      const int laser_count = std::max(count_lasers(links, a), count_lasers(links, b));
      ASSERT_LE(laser_count, 4);
      ASSERT_TRUE(laser_count == 4 || links.contains({a, b}));
    }
    EXPECT_LT(
        std::ranges::count_if(links, [&](auto link) { return previous_links.contains(link); }),
        links.size() / 2);
  }
}

TEST(TopologySchemesTest, RandomDependsOnTheSeed) {
  Scenario scenario = load_topology_scenario("random");
  const LinkSet links = plan_first_epoch(scenario);
  ++scenario.seed;
  EXPECT_NE(plan_first_epoch(scenario), links);
}

}  // namespace
}  // namespace orbitwarp
