#include <gtest/gtest.h>

#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

constexpr NodeId kCellCount = 10;
constexpr double kCellSpacingDeg = 0.3;

/// The first `moving_count` terminals fly north through a row of cells, each of which has
/// `cell_size` fixed terminals.
Scenario create_scenario(NodeId moving_count, NodeId cell_size, int terminals_per_beam) {
  Scenario scenario = load_link_scenario(
      {"epoch_s=30", "beams.per_satellite=48", "handover.scheme=cell_capacity",
       "handover.cell_capacity.terminals_per_beam=" + std::to_string(terminals_per_beam)});
  std::vector<Site>& sites = scenario.terminals.sites;
  sites.assign(moving_count, {.latitude_deg = 49.5, .speed_kmh = 900});
  for (NodeId cell = 0; cell < kCellCount; ++cell)
    sites.insert(sites.end(), cell_size, {.latitude_deg = 50 + cell * kCellSpacingDeg});
  return scenario;
}

/// Checks that a fixed terminal keeps a satellite that is a candidate of it and of the first
/// terminal.
void expect_no_needless_handover(const Scenario& scenario) {
  LinkTestNetwork network(scenario);
  const NodeId first_terminal = scenario.get_router_count();
  std::map<NodeId, std::vector<NodeId>> previous_satellites;
  std::size_t handover_count = 0;
  for (Epoch epoch = 0; epoch < 40; ++epoch) {
    network.plan_next_epoch();
    const SampledEpoch sampled(scenario, epoch);
    for (NodeId site = first_terminal; site < scenario.get_node_count(); ++site) {
      const std::vector previous =
          std::exchange(previous_satellites[site], network.get_satellites(site));
      if (scenario.get_site(site).speed_kmh > 0 || previous.empty() ||
          previous == previous_satellites[site]) {
        continue;
      }
      ++handover_count;
      const auto is_visible = [&](NodeId terminal) {
        return std::ranges::binary_search(sampled.find_candidates(terminal), previous.front());
      };
      EXPECT_FALSE(is_visible(site) && is_visible(first_terminal))
          << "epoch " << epoch << ", site " << site;
    }
  }
  EXPECT_GT(handover_count, 0);
}

TEST(CellCapacityTest, CellKeepsItsSatelliteIfItsFirstTerminalIsInAnOutage) {
  Scenario scenario = create_scenario(0, 4, 8);
  scenario.outages.resize(1);
  for (NodeId cell = 0; cell < kCellCount; ++cell)
    scenario.outages[0].nodes.push_back(scenario.get_router_count() + 4 * cell);
  expect_no_needless_handover(scenario);
}

TEST(CellCapacityTest, CellKeepsItsSatelliteIfMoreTerminalsEnterThanItHas) {
  expect_no_needless_handover(create_scenario(2, 1, 8));
}

TEST(CellCapacityTest, GroupDoesNotDisplaceAnotherGroupOfItsCell) {
  expect_no_needless_handover(create_scenario(0, 4, 2));
}

}  // namespace
}  // namespace orbitwarp
