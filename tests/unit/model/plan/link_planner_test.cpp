#include <gmock/gmock.h>

#include "unit/model/orbit/reference_geometry.h"
#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

constexpr NodeId kFirstGateway = 96;
constexpr NodeId kFirstTerminal = 100;

/// One digit for each of the first eight epochs: the number of links from `node` to satellites.
std::string trace_link_counts(const Scenario& scenario, NodeId node) {
  LinkTestNetwork network(scenario);
  std::string counts;
  while (counts.size() < 8) {
    counts += std::to_string(
        std::ranges::count_if(network.plan_next_epoch().links, [&](const Link& link) {
          return link.node_b == node || (link.node_a == node && link.node_b < kFirstGateway);
        }));
  }
  return counts;
}

/// Every grid link is feasible and every antenna is in use, in each 10 s epoch.
Scenario load_connected_scenario() {
  return load_link_scenario(
      {"epoch_s=10", "shells.main.altitude_km=3000", "lasers.max_range_km=20000"});
}

TEST(LinkPlannerTest, WalkerShellsHaveTheirDefinedElements) {
  for (const auto& [pattern, raan_deg] : {std::pair("delta", 225.0), {"star", 112.5}}) {
    // Plane 5 of 8 and slot 7 of 12 with phasing 3: 360 * (7 / 12 + 3 * 5 / 96) degrees.
    const OrbitalElements expected{7678.137, 0, 65, raan_deg, 0, 266.25};
    const Ephemeris ephemeris(load_link_scenario({std::string("shells.main.pattern=") + pattern}));
    EXPECT_LT(get_distance(ephemeris.get_position(67, kSecond),
                           reference_geometry::compute_orbit_position(expected, kSecond)),
              1e-9);
  }
}

TEST(LinkPlannerTest, OutageRemovesLinksInEveryOverlappingEpoch) {
  Scenario scenario = load_connected_scenario();
  scenario.outages = {{{5, kFirstGateway, kFirstTerminal}, 20 * kSecond, 40 * kSecond}};
  EXPECT_EQ(trace_link_counts(scenario, 5), "44004444");
  EXPECT_EQ(trace_link_counts(scenario, 6), "44334444");
  EXPECT_EQ(trace_link_counts(scenario, kFirstGateway), "22002222");
  EXPECT_EQ(trace_link_counts(scenario, kFirstTerminal), "11001111");
  scenario.outages = {{{5}, 20 * kSecond - 1, 40 * kSecond + 1}};
  EXPECT_EQ(trace_link_counts(scenario, 5), "40000444");
  scenario.outages = {{{5}, 25 * kSecond, 25 * kSecond}};
  EXPECT_EQ(trace_link_counts(scenario, 5), "44444444");
}

TEST(LinkPlannerTest, TerminalChoosesAmongTheSatellitesOutsideAnOutage) {
  Scenario scenario = load_connected_scenario();
  LinkTestNetwork normal(scenario);
  normal.plan_next_epoch();
  const NodeId best_satellite = normal.get_satellites(kFirstTerminal).at(0);
  scenario.outages = {{{best_satellite}}};
  LinkTestNetwork degraded(scenario);
  degraded.plan_next_epoch();
  EXPECT_THAT(degraded.get_satellites(kFirstTerminal),
              testing::ElementsAre(testing::Ne(best_satellite)));
}

TEST(LinkPlannerTest, FailureRemovesLinksFromTheFirstBoundaryAfterDetection) {
  Scenario scenario = load_connected_scenario();
  for (const auto& [detection_s, expected] :
       {std::pair(0, "44000444"), {7, "44000444"}, {8, "44400444"}, {40, "44444444"}}) {
    scenario.failures = {{{5}, 12 * kSecond, 45 * kSecond, detection_s * kSecond}};
    EXPECT_EQ(trace_link_counts(scenario, 5), expected) << "detection_s " << detection_s;
  }
}

TEST(LinkPlannerTest, AcquisitionDelaysLaserLinksThatAreChosenAfterTimeZero) {
  Scenario scenario = load_connected_scenario();
  scenario.outages = {{{5}, 10 * kSecond, 20 * kSecond}};
  for (const auto& [acquisition_s, expected] :
       {std::pair(0, "40444444"), {1, "40044444"}, {20, "40004444"}, {21, "40000444"}}) {
    scenario.lasers.acquisition_ns = acquisition_s * kSecond;
    EXPECT_EQ(trace_link_counts(scenario, 5), expected) << "acquisition_s " << acquisition_s;
  }
}

TEST(LinkPlannerTest, InterruptionRestartsAcquisition) {
  Scenario scenario = load_connected_scenario();
  scenario.lasers.acquisition_ns = 20 * kSecond;
  scenario.outages = {{{5}, 10 * kSecond, 20 * kSecond}, {{5}, 30 * kSecond, 40 * kSecond}};
  EXPECT_EQ(trace_link_counts(scenario, 5), "40000044");
}

TEST(LinkPlannerTest, ShortLastEpochHasTheLinksOfAFullOne) {
  LinkTestNetwork shortened(load_link_scenario({"epoch_s=200", "duration_s=1"}));
  LinkTestNetwork full(load_link_scenario({"epoch_s=200"}));
  const LinkPlan& plan = shortened.plan_next_epoch();
  EXPECT_EQ(plan.end_ns, kSecond);
  EXPECT_EQ(plan.link_hash, full.plan_next_epoch().link_hash);
}

TEST(LinkPlannerTest, CountsMatchTheDifferenceBetweenEpochs) {
  LinkTestNetwork network(load_link_scenario({"epoch_s=200", "terminals.min_elevation_deg=25"}));
  LinkSet previous_links;
  for (Epoch epoch = 0; epoch < 20; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    const LinkSet links = network.get_links();
    std::vector<LinkSet::value_type> changed_links;
    std::ranges::set_symmetric_difference(links, previous_links, std::back_inserter(changed_links));
    std::size_t added_count = 0;
    std::size_t handover_count = 0;
    std::set<NodeId> changed_nodes;
    for (const auto& link : changed_links) {
      added_count += links.count(link);
      handover_count += link.second >= kFirstTerminal && changed_nodes.contains(link.second);
      changed_nodes.insert({link.first, link.second});
    }
    EXPECT_EQ(plan.links_added, added_count);
    EXPECT_EQ(plan.links_removed, changed_links.size() - added_count);
    EXPECT_EQ(plan.nodes_changed, changed_nodes.size());
    EXPECT_EQ(plan.handovers, handover_count);
    for (const Link& link : plan.links) {
      const auto previous = previous_links.find({link.node_a, link.node_b});
      ASSERT_EQ(link.previous_index, previous == previous_links.end()
                                         ? kNoLink
                                         : std::distance(previous_links.begin(), previous));
    }
    previous_links = links;
  }
}

TEST(LinkPlannerTest, RestartBeforeEpochZeroUsesTheSavedSteadyStart) {
  for (const std::string handover : {"longest_visibility", "hysteresis"}) {
    const Scenario scenario =
        load_link_scenario({"handover.scheme=" + handover, "gateways.handover=" + handover,
                            "terminals.count=500", "shells.main.planes=48"});
    // The seed changes only the steady start here, so a repeated one gives other links.
    Scenario reseeded = scenario;
    ++reseeded.seed;
    const Ephemeris ephemeris(scenario);
    const SchemeRegistry registry;
    Arena arena(std::size_t{1} << 26);
    LinkPlanner original(scenario, ephemeris, registry, 1);
    const Bytes initial_state = original.save_state();
    const std::uint64_t expected_hash = original.plan_next_epoch(arena, {}).link_hash;

    LinkPlanner restarted(reseeded, ephemeris, registry, 3);
    restarted.restore_state(original.add_steady_start(initial_state));
    EXPECT_EQ(restarted.plan_next_epoch(arena, {}).link_hash, expected_hash) << handover;
    EXPECT_EQ(restarted.save_state(), original.save_state()) << handover;

    restarted.restore_state(initial_state);
    EXPECT_NE(restarted.plan_next_epoch(arena, {}).link_hash, expected_hash) << handover;
  }
}

TEST(LinkPlannerTest, LinksDependNeitherOnThreadsNorOnRestarts) {
  const std::vector<std::pair<std::string, std::string>> schemes = {
      {"highest_elevation", "grid"}, {"nearest", "none"},      {"longest_visibility", "nearest"},
      {"hysteresis", "random"},      {"least_loaded", "grid"}, {"random", "nearest"}};
  for (const auto& [handover, topology] : schemes) {
    for (const std::string limit : {"none", "15"}) {
      Scenario scenario =
          load_link_scenario({"handover.scheme=" + handover, "gateways.handover=" + handover,
                              "handover.max_terminals_per_satellite=" + limit, "epoch_s=90",
                              "lasers.acquisition_s=100", "terminals.count=1500",
                              "terminals.min_elevation_deg=40", "shells.main.planes=48"});
      scenario.lasers.topology.value = topology;
      scenario.terminals.sites[3].speed_kmh = 900;
      scenario.outages = {{{1, 2, 40}, 100 * kSecond, 200 * kSecond}};
      LinkTestNetwork continuous(scenario);
      LinkTestNetwork restarted(scenario, 3);
      for (Epoch epoch = 0; epoch < 8; ++epoch) {
        restarted.restart_planner();
        ASSERT_EQ(restarted.plan_next_epoch().link_hash, continuous.plan_next_epoch().link_hash)
            << handover << ", " << topology << ", limit " << limit << ", epoch " << epoch;
      }
    }
  }
}

}  // namespace
}  // namespace orbitwarp
