#include <gmock/gmock.h>

#include <functional>

#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

using Satellites = std::vector<NodeId>;

Scenario load_handover_scenario(const std::string& scheme) {
  return load_link_scenario({"epoch_s=60", "handover.steady_start=false",
                             "handover.scheme=" + scheme, "gateways.handover=" + scheme});
}

/// A terminal at latitude and longitude 0 below eastbound equatorial satellites. The values follow
/// from plane trigonometry:
///
///   satellite  altitude  longitude  range    elevation at 0, 15, 30, 45 s  above 25 deg until
///   0           500 km    3 deg      608 km  53.7, 46.1, 39.7, 34.5         81 s
///   1          1000 km    2 deg     1028 km  75.5, 70.1, 64.9, 60.1        216 s
///   2          1500 km   -4 deg     1579 km  69.6, 73.1, 76.7, 80.3        458 s
Scenario create_equatorial_scenario(const std::string& scheme) {
  Scenario scenario;
  scenario.duration_ns = 1000 * kSecond;
  scenario.shells = {{.planes = 1, .satellites_per_plane = 3}};
  scenario.satellites = {{.semi_major_axis_km = 6878.137, .mean_anomaly_deg = 3},
                         {.semi_major_axis_km = 7378.137, .mean_anomaly_deg = 2},
                         {.semi_major_axis_km = 7878.137, .mean_anomaly_deg = -4}};
  scenario.terminals.sites.resize(1);
  scenario.handover.steady_start = false;
  scenario.terminals.handover_scheme.value = scheme;
  return scenario;
}

/// The satellite of each terminal in each epoch as one digit, or '-' if it has none.
std::string trace_satellites(const Scenario& scenario, Epoch epoch_count) {
  LinkTestNetwork network(scenario);
  std::string trace;
  for (Epoch epoch = 0; epoch < epoch_count; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    for (const LinkIndex link : plan.terminal_links)
      trace += link == kNoLink ? "-" : std::to_string(plan.links[link].node_a);
  }
  return trace;
}

struct Choice {
  Epoch epoch;
  NodeId site;
  const reference_geometry::Snapshot& start;
  const Satellites& previous_satellites;
  /// By satellite: the load from the earlier sites of the same kind.
  const std::vector<double>& loads;

  bool is_previous(NodeId satellite) const {
    return std::ranges::count(previous_satellites, satellite) > 0;
  }
};

/// Expects every site to give its antennas to the brute-force candidates of greatest score.
void expect_best_scores(const Scenario& scenario,
                        const std::function<double(const Choice&, NodeId)>& get_score) {
  LinkTestNetwork network(scenario);
  std::map<std::pair<int, NodeId>, Satellites> history;
  for (int epoch = 0; epoch < 20; ++epoch) {
    network.plan_next_epoch();
    const SampledEpoch sampled(scenario, epoch);
    std::vector<double> loads(scenario.get_satellite_count());
    for (NodeId site = scenario.get_satellite_count(); site < scenario.get_node_count(); ++site) {
      if (site == scenario.get_router_count()) std::ranges::fill(loads, 0);
      const Choice choice{static_cast<Epoch>(epoch), site, sampled.get_start(),
                          history[{epoch - 1, site}], loads};
      Satellites expected = sampled.find_candidates(site);
      std::ranges::stable_sort(expected, std::greater(),
                               [&](NodeId satellite) { return get_score(choice, satellite); });
      expected.resize(
          std::min<std::size_t>(expected.size(), scenario.get_site_table(site).antennas));
      std::ranges::sort(expected);
      ASSERT_EQ(network.get_satellites(site), expected) << "epoch " << epoch << ", site " << site;
      history[{epoch, site}] = expected;
      const std::size_t direction_count = 2 * history[{epoch - 2, site}].size();
      for (const NodeId satellite : expected)
        loads[satellite] += 1 + direction_count * LinkTestNetwork::get_link_bytes(epoch - 2, site);
    }
  }
}

TEST(HandoverSchemesTest, EquatorialPassMatchesTheWorkedExample) {
  EXPECT_EQ(trace_satellites(create_equatorial_scenario("nearest"), 4), "0000");
  EXPECT_EQ(trace_satellites(create_equatorial_scenario("highest_elevation"), 4), "1222");
  EXPECT_EQ(trace_satellites(create_equatorial_scenario("hysteresis"), 4), "1122");
  EXPECT_EQ(trace_satellites(create_equatorial_scenario("longest_visibility"), 4), "2222");
}

TEST(HandoverSchemesTest, TiesGoToTheLowerId) {
  for (const char* scheme :
       {"highest_elevation", "nearest", "hysteresis", "longest_visibility", "least_loaded"}) {
    Scenario scenario = create_equatorial_scenario(scheme);
    scenario.satellites[0].mean_anomaly_deg = 180;
    scenario.satellites[2] = scenario.satellites[1];
    EXPECT_EQ(trace_satellites(scenario, 2), "11") << scheme;
  }
}

TEST(HandoverSchemesTest, HighestElevationResolvesDifferencesBelowSinglePrecision) {
  for (int step = 1; step <= 40; ++step) {
    Scenario scenario = create_equatorial_scenario("highest_elevation");
    const double longitude_deg = 3.7 * step;
    const double offset_deg = 0.05 * step;
    scenario.terminals.sites[0].longitude_deg = longitude_deg;
    scenario.satellites[0].mean_anomaly_deg = longitude_deg + 180;
    scenario.satellites[1].mean_anomaly_deg = longitude_deg - offset_deg;
    scenario.satellites[2] = scenario.satellites[1];
    scenario.satellites[2].mean_anomaly_deg = longitude_deg + offset_deg - 1e-9;
    EXPECT_EQ(trace_satellites(scenario, 1), "2") << "step " << step;
  }
}

TEST(HandoverSchemesTest, TerminalLimitKeepsConnectedTerminalsAndFavorsNoId) {
  constexpr int kSeedCount = 200;
  Scenario scenario = create_equatorial_scenario("highest_elevation");
  scenario.terminals.sites.resize(8);
  scenario.handover.max_terminals_per_satellite = 2;
  std::array<int, 8> unserved_counts{};
  for (scenario.seed = 0; scenario.seed < kSeedCount; ++scenario.seed) {
    const std::string trace = trace_satellites(scenario, 2);
    ASSERT_TRUE(std::ranges::is_permutation(trace.substr(0, 8), std::string("001122--"))) << trace;
    ASSERT_TRUE(std::ranges::is_permutation(trace.substr(0, 8), trace.substr(8))) << trace;
    for (std::size_t terminal = 0; terminal < 8; ++terminal) {
      ASSERT_EQ(trace[terminal] == '-', trace[8 + terminal] == '-') << trace;
      unserved_counts[terminal] += trace[terminal] == '-';
    }
  }
  // The tolerance is four standard deviations.
  for (const int count : unserved_counts) EXPECT_NEAR(count, kSeedCount / 4.0, 25);
}

TEST(HandoverSchemesTest, HighestElevationRanksByElevation) {
  expect_best_scores(load_handover_scenario("highest_elevation"),
                     [](const Choice& choice, NodeId satellite) {
                       return choice.start.get_elevation_deg(choice.site, satellite);
                     });
}

TEST(HandoverSchemesTest, NearestRanksByRange) {
  Scenario scenario = load_handover_scenario("nearest");
  set_eccentricities(scenario, 0.2);
  expect_best_scores(scenario, [](const Choice& choice, NodeId satellite) {
    return -choice.start.get_range_km(choice.site, satellite);
  });
}

TEST(HandoverSchemesTest, HysteresisAddsTheMarginToCurrentSatellites) {
  for (const double margin_deg : {0.0, 10.0, 45.0, 180.0}) {
    Scenario scenario = load_handover_scenario("hysteresis");
    scenario.handover.options["hysteresis"].value["margin_deg"] = {margin_deg};
    expect_best_scores(scenario, [&](const Choice& choice, NodeId satellite) {
      return choice.start.get_elevation_deg(choice.site, satellite) +
             (choice.is_previous(satellite) ? margin_deg : 0);
    });
  }
}

TEST(HandoverSchemesTest, LongestVisibilityKeepsSatellitesThenRanksByVisibilityEnd) {
  const Scenario scenario = load_handover_scenario("longest_visibility");
  const Ephemeris ephemeris(scenario);
  expect_best_scores(scenario, [&](const Choice& choice, NodeId satellite) {
    if (choice.is_previous(satellite)) return kInfiniteTime;
    const double min_elevation_deg = scenario.get_site_table(choice.site).min_elevation_deg;
    TimeNs end_ns = choice.epoch * scenario.epoch_ns;
    for (TimeNs step_ns = 100 * kSecond; step_ns >= kMillisecond; step_ns /= 10) {
      while (ephemeris.get_elevation_deg(choice.site, satellite, end_ns + step_ns) >=
             min_elevation_deg)
        end_ns += step_ns;
    }
    return end_ns;
  });
}

TEST(HandoverSchemesTest, LeastLoadedUsesTheBytesOfTwoEpochsEarlier) {
  Scenario scenario = create_equatorial_scenario("least_loaded");
  scenario.terminals.sites.resize(5);
  // In epoch 0 the terminals have 20, 12, 4, 18 and 10 kB. Before epoch 2 each load is 1.
  EXPECT_EQ(trace_satellites(scenario, 3), "012010120101221");
  expect_best_scores(
      load_handover_scenario("least_loaded"),
      [](const Choice& choice, NodeId satellite) { return -choice.loads[satellite]; });
}

TEST(HandoverSchemesTest, RandomIsUniformAndDependsOnSeedEpochAndSite) {
  Scenario scenario = create_equatorial_scenario("random");
  scenario.terminals.sites.resize(1500);
  const std::string trace = trace_satellites(scenario, 2);
  // The standard deviation of each count is 26.
  for (const char satellite : {'0', '1', '2'})
    EXPECT_NEAR(std::ranges::count(trace, satellite), 1000, 100);
  EXPECT_NE(trace.substr(0, 1500), trace.substr(1500));
  EXPECT_EQ(trace_satellites(scenario, 2), trace);
  ++scenario.seed;
  EXPECT_NE(trace_satellites(scenario, 2), trace);
}

TEST(HandoverSchemesTest, HandoverRateOfTheFirstMinutesIsThatOfTheLaterOnes) {
  for (const std::string scheme : {"longest_visibility", "hysteresis"}) {
    LinkTestNetwork network(load_link_scenario(
        {"handover.scheme=" + scheme, "handover.hysteresis.margin_deg=40", "epoch_s=15",
         "shells.main.planes=60", "shells.main.altitude_km=550", "lasers.topology=none",
         "terminals.count=1000", "terminals.min_elevation_deg=25"}));
    const auto measure_handover_rate = [&](int epoch_count) {
      double count = 0;
      for (int epoch = 0; epoch < epoch_count; ++epoch)
        count += network.plan_next_epoch().handovers;
      return count / epoch_count;
    };
    EXPECT_EQ(measure_handover_rate(1), 0);
    const double first_rate = measure_handover_rate(8);
    EXPECT_NEAR(first_rate / measure_handover_rate(60), 1, 0.1) << scheme;
  }
}

TEST(HandoverSchemesTest, CandidatesAvoidTheGeostationaryArc) {
  Scenario scenario = load_handover_scenario("highest_elevation");
  scenario.terminals.gso_avoidance_deg = 18;
  scenario.gateways.gso_avoidance_deg = 2;
  scenario.gateways.antennas = 100;
  for (Site& site : std::span(scenario.terminals.sites).first(5)) site.speed_kmh = 900;
  expect_best_scores(scenario, [](const Choice& choice, NodeId satellite) {
    return choice.start.get_elevation_deg(choice.site, satellite);
  });
}

struct SchemeTotals {
  int handover_count = 0;
  int peak_terminal_count = 0;
};

SchemeTotals measure_scheme(const std::string& scheme) {
  LinkTestNetwork network(
      load_link_scenario({"handover.scheme=" + scheme, "shells.main.planes=24",
                          "terminals.count=300", "terminals.placement=population"}));
  SchemeTotals totals;
  for (Epoch epoch = 0; epoch < 100; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    totals.handover_count += plan.handovers;
    std::map<NodeId, int> terminal_counts;
    for (const LinkIndex link : plan.terminal_links) {
      if (link == kNoLink) continue;
      totals.peak_terminal_count =
          std::max(totals.peak_terminal_count, ++terminal_counts[plan.links[link].node_a]);
    }
  }
  return totals;
}

TEST(HandoverSchemesTest, LongestVisibilityHasTheFewestHandovers) {
  const int handover_count = measure_scheme("longest_visibility").handover_count;
  for (const char* scheme :
       {"highest_elevation", "nearest", "hysteresis", "least_loaded", "random"})
    EXPECT_LT(handover_count, measure_scheme(scheme).handover_count) << scheme;
}

TEST(HandoverSchemesTest, LeastLoadedHasTheLowestPeakLoad) {
  const int peak_terminal_count = measure_scheme("least_loaded").peak_terminal_count;
  for (const char* scheme :
       {"highest_elevation", "nearest", "hysteresis", "longest_visibility", "random"})
    EXPECT_LT(peak_terminal_count, measure_scheme(scheme).peak_terminal_count) << scheme;
}

}  // namespace
}  // namespace orbitwarp
