#include "parallel/placement/crossing_load.h"

#include <gmock/gmock.h>

namespace orbitwarp {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

/// Three routers in a line, each with a load of 1,000. Both links have `link_packets`.
std::vector<double> compute_line_capacities(float link_packets,
                                            const std::vector<std::uint32_t>& parts,
                                            const std::vector<double>& speeds, bool are_machines) {
  const Scenario scenario;
  const Ephemeris ephemeris(scenario);
  const EpochPlan plan{};
  RouterGraph graph(scenario, ephemeris, plan, 1, 1);
  graph.set_load({.link_packets = {link_packets, link_packets}});
  return compute_capacities(
      graph.make_derived_graph({0, 1, 2}, {1000, 1000, 1000}, {{0, 1, 0}, {1, 2, 1}}), parts,
      speeds, are_machines);
}

auto match_values(const std::vector<double>& values) { return Pointwise(DoubleNear(1e-9), values); }

TEST(CrossingLoad, EvensOutTheSumOfLoadAndCrossings) {
  // The crossings cost 30, 60 and 30, so each worker should have 1,040 in all.
  EXPECT_THAT(compute_line_capacities(60, {0, 1, 2}, {1, 1, 1}, false),
              match_values({1.01, 0.98, 1.01}));
  EXPECT_THAT(compute_line_capacities(60, {0, 1, 2}, {1, 1, 1}, true),
              match_values({1.03, 0.94, 1.03}));
}

TEST(CrossingLoad, ChargesAWorkerForItsLinksToOtherMachines) {
  // The crossings cost 30 and 120.
  EXPECT_THAT(compute_line_capacities(60, {0, 1, kNoPart}, {1, 1}, false),
              match_values({1.045, 0.955}));
}

TEST(CrossingLoad, KeepsSpeedsThatMatchTheCrossings) {
  EXPECT_THAT(compute_line_capacities(60, {0, 1, 2}, {1, 2, 1}, false), match_values({1, 2, 1}));
}

TEST(CrossingLoad, LimitsTheCorrection) {
  EXPECT_THAT(compute_line_capacities(1e6, {0, 1, 2}, {1, 1, 1}, false),
              match_values({1.2, 0.8, 1.2}));
}

}  // namespace
}  // namespace orbitwarp
