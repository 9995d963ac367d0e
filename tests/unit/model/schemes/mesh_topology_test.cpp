#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "model/estimate/connectivity.h"
#include "unit/model/plan/link_test_network.h"

namespace orbitwarp {
namespace {

using ::testing::ElementsAre;

Scenario create_mesh_scenario(bool across_shells) {
  Scenario scenario;
  scenario.epoch_ns = 120 * kSecond;
  scenario.duration_ns = 100 * scenario.epoch_ns;
  scenario.lasers.topology.value = "mesh";
  scenario.lasers.options["mesh"].value["across_shells"] = {across_shells};
  return scenario;
}

/// Draws the ascending nodes and the phases from [0, spread_deg).
void add_random_shell(Scenario& scenario, NodeId satellite_count, double radius_km,
                      double inclination_deg, double spread_deg = 360) {
  std::mt19937 generator(scenario.get_satellite_count());
  const auto draw_angle_deg = [&] { return spread_deg * generator() / 0x1p32; };
  scenario.shells.push_back({"", scenario.get_satellite_count(), satellite_count, 1});
  for (NodeId index = 0; index < satellite_count; ++index) {
    scenario.satellites.push_back(
        {radius_km, 0, inclination_deg, draw_angle_deg(), 0, draw_angle_deg()});
  }
}

Connectivity measure_first_epoch(const Scenario& scenario) {
  return measure_connectivity(scenario, LinkTestNetwork(scenario).plan_next_epoch().links);
}

TEST(MeshTopologyTest, LinksOfAnIrregularShellLast) {
  Scenario scenario = create_mesh_scenario(false);
  add_random_shell(scenario, 600, 6930, 53);
  const Connectivity connectivity = measure_first_epoch(scenario);
  EXPECT_THAT(connectivity.laser_component_sizes, ElementsAre(600));
  EXPECT_GT(2.0 * connectivity.laser_link_count / 600, 3.5) << "links per satellite";

  LinkTestNetwork network(scenario);
  for (int epoch = 0; epoch < 25; ++epoch) EXPECT_EQ(network.plan_next_epoch().links_removed, 0);
}

TEST(MeshTopologyTest, FindsTheGridOfAPolarWalkerShell) {
  const auto plan_links = [](const std::string& topology) {
    LinkTestNetwork network(
        load_link_scenario({"lasers.topology=" + topology, "shells.0.inclination_deg=90",
                            "shells.0.phasing=0", "shells.0.pattern=star"}));
    network.plan_next_epoch();
    return network.get_laser_links();
  };
  EXPECT_EQ(plan_links("mesh"), plan_links("grid"));
}

TEST(MeshTopologyTest, JoinsShellsOnlyWithAcrossShells) {
  for (const bool across_shells : {false, true}) {
    // No link between a prograde and a retrograde shell is long-lived.
    Scenario scenario = create_mesh_scenario(across_shells);
    add_random_shell(scenario, 400, 7000, 30);
    add_random_shell(scenario, 300, 7400, 150);
    const auto expected = across_shells ? std::vector<NodeId>{700} : std::vector<NodeId>{400, 300};
    EXPECT_EQ(measure_first_epoch(scenario).laser_component_sizes, expected);
  }
}

TEST(MeshTopologyTest, ReleasesLasersToJoinTwoCompleteGrids) {
  const std::string shell = "altitude_km=1300, planes=12, satellites_per_plane=12";
  const auto measure_mesh = [&](const std::string& across_shells) {
    return measure_first_epoch(load_link_scenario(
        {"lasers.topology=mesh", "lasers.mesh.across_shells=" + across_shells,
         "shells=[{inclination_deg=65, " + shell + "}, {inclination_deg=115, " + shell + "}]"}));
  };
  ASSERT_EQ(measure_mesh("false").laser_link_count, 2 * 288);
  EXPECT_THAT(measure_mesh("true").laser_component_sizes, ElementsAre(288));
}

TEST(MeshTopologyTest, ReleasesAnyLinkOnACycleWhateverTheSatelliteOrder) {
  for (int center = 0; center < 9; ++center) {
    // A grid of 3 by 3, and a satellite above it that can reach only its center.
    Scenario scenario = create_mesh_scenario(false);
    scenario.epoch_ns = kSecond;
    scenario.lasers.max_range_km = 150;
    scenario.shells.push_back({"", 0, 10, 1});
    for (int index = 0; index < 9; ++index) {
      const int cell = (index - center + 13) % 9;
      const int column = cell / 3 - 1;
      scenario.satellites.push_back({7000, 0, 90, 0.8 * column, 0, 0.82 * (cell % 3 - 1)});
    }
    scenario.satellites.push_back({7125, 0, 90, 0, 0, 0});
    scenario.outages = {{.nodes = {9}, .stop_ns = scenario.epoch_ns}};
    scenario.duration_ns = 2 * scenario.epoch_ns;
    LinkTestNetwork network(scenario);
    ASSERT_EQ(network.plan_next_epoch().get_ports(center).size(), 4U);
    EXPECT_THAT(
        measure_connectivity(scenario, network.plan_next_epoch().links).laser_component_sizes,
        ElementsAre(10))
        << center;
  }
}

TEST(MeshTopologyTest, SatelliteIsLinkedAgainAfterAnOutageAndARestart) {
  Scenario scenario = create_mesh_scenario(false);
  add_random_shell(scenario, 400, 6930, 53);
  scenario.outages = {{.nodes = {0}, .stop_ns = scenario.epoch_ns}};
  LinkTestNetwork continuous(scenario);
  LinkTestNetwork restarted(scenario);
  for (const bool is_available : {false, true, true}) {
    restarted.restart_planner();
    EXPECT_EQ(restarted.plan_next_epoch().link_hash, continuous.plan_next_epoch().link_hash);
    EXPECT_EQ(continuous.get_laser_links().begin()->first == 0, is_available);
  }
}

}  // namespace
}  // namespace orbitwarp
