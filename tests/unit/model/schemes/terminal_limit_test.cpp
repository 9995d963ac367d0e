// handover.max_terminals_per_satellite with two antennas.
#include <gtest/gtest.h>

#include "unit/model/plan/link_test_network.h"
#include "unit/model/plan/sampled_epoch.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kLimit = 4;
constexpr Epoch kEpochCount = 12;

struct Terminal {
  NodeId id = 0;
  std::vector<NodeId> candidates;
  std::vector<NodeId> satellites;
  NodeId primary = kNoNode;
  NodeId previous_primary = kNoNode;

  bool is_candidate(NodeId satellite) const { return std::ranges::count(candidates, satellite); }
  bool is_linked(NodeId satellite) const { return std::ranges::count(satellites, satellite); }
};

/// Calls `check_epoch(terminals, sampled_epoch)` for each epoch after the first.
void visit_epochs(const std::string& setting, const auto& check_epoch) {
  const Scenario scenario =
      load_link_scenario({"epoch_s=60", "terminals.count=200", "terminals.antennas=2", setting,
                          "handover.max_terminals_per_satellite=" + std::to_string(kLimit)});
  LinkTestNetwork network(scenario);
  std::vector<Terminal> terminals(scenario.terminals.sites.size());
  for (Epoch epoch = 0; epoch < kEpochCount; ++epoch) {
    const LinkPlan& plan = network.plan_next_epoch();
    const SampledEpoch sampled(scenario, epoch);
    for (NodeId index = 0; index < terminals.size(); ++index) {
      const NodeId id = scenario.get_router_count() + index;
      const LinkIndex link = plan.terminal_links[index];
      terminals[index] = {id, sampled.find_candidates(id), network.get_satellites(id),
                          link == kNoLink ? kNoNode : plan.links[link].node_a,
                          terminals[index].primary};
    }
    if (epoch > 0) check_epoch(terminals, sampled);
  }
}

TEST(TerminalLimitTest, MakeBeforeBreakOmitsLinksOnlyToFullSatellites) {
  std::size_t unserved_count = 0;
  std::size_t kept_count = 0;
  std::size_t dropped_count = 0;
  visit_epochs("handover.make_before_break=true", [&](const auto& terminals, const SampledEpoch&) {
    std::map<NodeId, std::size_t> loads;
    for (const Terminal& terminal : terminals) {
      for (const NodeId satellite : terminal.satellites) EXPECT_LE(++loads[satellite], kLimit);
    }
    for (const Terminal& terminal : terminals) {
      const NodeId old_satellite = terminal.previous_primary;
      if (terminal.satellites.empty()) {
        unserved_count += !terminal.candidates.empty();
        for (const NodeId satellite : terminal.candidates) EXPECT_EQ(loads[satellite], kLimit);
      } else if (terminal.is_linked(old_satellite)) {
        kept_count += old_satellite != terminal.primary;
      } else if (terminal.is_candidate(old_satellite)) {
        ++dropped_count;
        EXPECT_EQ(loads[old_satellite], kLimit);
      }
    }
  });
  EXPECT_GT(unserved_count, 0);
  EXPECT_GT(kept_count, 0);
  EXPECT_GT(dropped_count, 0);
}

TEST(TerminalLimitTest, TerminalsWhosePrimarySatelliteStaysVisibleChooseFirst) {
  std::size_t comparison_count = 0;
  visit_epochs(
      "handover.scheme=highest_elevation", [&](const auto& terminals, const SampledEpoch& sampled) {
        std::set<NodeId> later_satellites;
        for (const Terminal& terminal : terminals) {
          if (!terminal.is_candidate(terminal.previous_primary))
            later_satellites.insert(terminal.satellites.begin(), terminal.satellites.end());
        }
        for (const Terminal& terminal : terminals) {
          if (!terminal.is_candidate(terminal.previous_primary)) continue;
          for (const NodeId satellite : later_satellites) {
            if (!terminal.is_candidate(satellite) || terminal.is_linked(satellite)) continue;
            // The satellite was not full when this terminal chose.
            ++comparison_count;
            EXPECT_EQ(terminal.satellites.size(), 2);
            for (const NodeId chosen : terminal.satellites) {
              EXPECT_GE(sampled.get_start().get_elevation_deg(terminal.id, chosen),
                        sampled.get_start().get_elevation_deg(terminal.id, satellite));
            }
          }
        }
      });
  EXPECT_GT(comparison_count, 0);
}

}  // namespace
}  // namespace orbitwarp
