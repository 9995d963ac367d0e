// Compares planned links and delays with brute force on the reference geometry. The planner's tests
// are exact, so the sets of links must be equal.

#include <gtest/gtest.h>

#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

struct GeometryCase {
  std::string name;
  std::vector<std::string> overrides;
  double max_eccentricity = 0;
  double terminal_speed_kmh = 0;
  Epoch epoch_count = 10;

  friend std::ostream& operator<<(std::ostream& stream, const GeometryCase& value) {
    return stream << value.name;
  }
};

Scenario create_scenario(const GeometryCase& parameters) {
  Scenario scenario = load_link_scenario(parameters.overrides);
  set_eccentricities(scenario, parameters.max_eccentricity);
  for (Site& site : scenario.terminals.sites) {
    site.speed_kmh = parameters.terminal_speed_kmh;
    site.heading_deg = std::abs(site.longitude_deg) * 2;
    site.altitude_m = std::abs(site.latitude_deg) * 200;
  }
  return scenario;
}

LinkSet list_grid_links(const Shell& shell) {
  const NodeId slot_count = shell.satellites_per_plane;
  const NodeId satellite_count = shell.planes * slot_count;
  LinkSet links;
  for (NodeId satellite = 0; satellite < satellite_count; ++satellite) {
    const auto add_link = [&](NodeId other) {
      if (other != satellite) links.insert(std::minmax(satellite, other));
    };
    const NodeId slot = satellite % slot_count;
    add_link(satellite - slot + (slot + 1) % slot_count);
    if (satellite + slot_count < satellite_count) {
      add_link(satellite + slot_count);
    } else if (shell.pattern == WalkerPattern::kDelta) {
      add_link((slot + shell.phasing) % slot_count);
    }
  }
  return links;
}

class LinkGeometryTest : public testing::TestWithParam<GeometryCase> {
 protected:
  Scenario scenario_ = create_scenario(GetParam());
};

TEST_P(LinkGeometryTest, SitesWithSpareAntennasLinkToExactlyTheVisibleSatellites) {
  scenario_.gateways.antennas = scenario_.terminals.antennas = scenario_.get_satellite_count();
  LinkTestNetwork network(scenario_);
  std::size_t link_count = 0;
  for (Epoch epoch = 0; epoch < GetParam().epoch_count; ++epoch) {
    network.plan_next_epoch();
    const SampledEpoch sampled(scenario_, epoch);
    for (NodeId site = scenario_.get_satellite_count(); site < scenario_.get_node_count(); ++site) {
      const std::vector<NodeId> expected = sampled.find_candidates(site);
      ASSERT_EQ(network.get_satellites(site), expected) << "epoch " << epoch << ", site " << site;
      link_count += expected.size();
    }
  }
  EXPECT_GT(link_count, 0);
}

TEST_P(LinkGeometryTest, ExactlyTheFeasibleGridLinksExist) {
  LinkTestNetwork network(scenario_);
  std::size_t link_count = 0;
  for (Epoch epoch = 0; epoch < GetParam().epoch_count; ++epoch) {
    network.plan_next_epoch();
    const SampledEpoch sampled(scenario_, epoch);
    LinkSet expected = list_grid_links(scenario_.shells.front());
    std::erase_if(expected,
                  [&](auto link) { return !sampled.is_laser_feasible(link.first, link.second); });
    ASSERT_EQ(network.get_laser_links(), expected) << "epoch " << epoch;
    link_count += expected.size();
  }
  EXPECT_GT(link_count, 0);
}

TEST_P(LinkGeometryTest, DelaysAreWithinFiveNanoseconds) {
  constexpr int kStepCount = 50;
  LinkTestNetwork network(scenario_);
  for (Epoch epoch = 0; epoch < GetParam().epoch_count; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    for (int step = 0; step <= kStepCount; ++step) {
      const TimeNs time_ns = plan.start_ns + scenario_.epoch_ns * step / kStepCount;
      const reference_geometry::Snapshot snapshot(scenario_, time_ns);
      for (const Link& link : plan.links) {
        const double expected_ns = snapshot.get_delay_ns(link.node_a, link.node_b);
        ASSERT_NEAR(plan.get_delay_ns(network.get_ephemeris(), link, time_ns), expected_ns, 5)
            << "nodes " << link.node_a << " and " << link.node_b << " at " << time_ns;
        if (step != kStepCount / 2) continue;
        ASSERT_NEAR(link.midpoint_delay_ns, expected_ns, 0.51);
      }
    }
  }
}

TEST_P(LinkGeometryTest, MinimumDelayIsATightLowerBound) {
  constexpr int kStepCount = 60;
  // The change of a delay at a relative speed of 21 km/s.
  constexpr double kMaxDelayRate = 7e-5;
  LinkTestNetwork network(scenario_);
  const Ephemeris& ephemeris = network.get_ephemeris();
  for (Epoch epoch = 0; epoch < GetParam().epoch_count; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    const TimeNs from_ns = plan.start_ns + scenario_.epoch_ns * (epoch % 3) / 5;
    const TimeNs length_ns = (plan.end_ns - from_ns) / (1 + epoch % 2);
    for (const Link& link : plan.links) {
      TimeNs sampled_ns = kInfiniteTime;
      for (int step = 0; step <= kStepCount; ++step) {
        sampled_ns =
            std::min(sampled_ns,
                     plan.get_delay_ns(ephemeris, link, from_ns + length_ns * step / kStepCount));
      }
      const TimeNs bound_ns = plan.get_min_delay_ns(ephemeris, link, from_ns, from_ns + length_ns);
      ASSERT_LE(bound_ns, sampled_ns);
      ASSERT_GE(bound_ns, kMicrosecond);
      ASSERT_GE(bound_ns, 0.989 * sampled_ns - kMaxDelayRate * length_ns / kStepCount / 2);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Constellations, LinkGeometryTest,
    testing::ValuesIn(std::vector<GeometryCase>{
        {"Delta", {}},
        {"PolarStar",
         {"shells.main.pattern=star", "shells.main.inclination_deg=88",
          "lasers.max_latitude_deg=62"}},
        {"Retrograde",
         {"shells.main.inclination_deg=115", "lasers.max_latitude_deg=64.9", "epoch_s=200"}},
        {"RangeLimits",
         {"lasers.max_range_km=4200", "terminals.max_range_km=2500", "gateways.max_range_km=3000",
          "epoch_s=60"}},
        {"EarthClearance",
         {"shells.main.altitude_km=600", "lasers.max_range_km=20000",
          "terminals.min_elevation_deg=0", "epoch_s=300"}},
        {"TinyEpochs", {"epoch_s=0.01", "duration_s=1000"}},
        {"OddEpochLength", {"epoch_s=0.010000003", "duration_s=1000"}},
        {"LongEpochs", {"epoch_s=700"}, 0, 0, 4},
        {"EpochsLongerThanAnOrbit", {"epoch_s=9000", "lasers.max_range_km=90000"}, 0.8, 0, 2},
        {"SlightlyEccentric", {"epoch_s=120", "lasers.max_latitude_deg=55"}, 0.05},
        {"HighlyEccentric", {"epoch_s=400", "lasers.max_range_km=30000"}, 0.85, 0, 5},
        {"Aircraft", {"terminals.count=300"}, 0, 900},
        {"FastTerminals", {"terminals.count=300", "epoch_s=20"}, 0, 10'000},
        {"DenseTerminals", {"terminals.count=5000", "terminals.placement=population"}, 0, 0, 2},
        {"CollisionsAtThePoles",
         {"shells.main.inclination_deg=90", "shells.main.phasing=0"},
         0,
         0,
         40},
        {"TwoPlanes",
         {"shells.main.planes=2", "shells.main.altitude_km=20000", "lasers.max_range_km=90000"}},
        {"OnePlane", {"shells.main.planes=1", "shells.main.phasing=0"}},
        {"OneSlot",
         {"shells.main.satellites_per_plane=1", "shells.main.phasing=0",
          "lasers.max_range_km=9000"}}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace orbitwarp
