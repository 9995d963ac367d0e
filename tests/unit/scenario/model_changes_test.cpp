#include "scenario/model_changes.h"

#include "unit/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using ModelChangesTest = ScenarioFixture;

TEST_F(ModelChangesTest, FailureAffectsVersion2OnlyIfRoutesAreRevised) {
  const auto describe_changes = [&](const std::string& times, const std::string& setting) {
    return describe_model_changes(
        load_inputs({"failures=[{nodes=[1], " + times + "}]", setting}).scenario, 2);
  };
  EXPECT_THAT(describe_changes("start_s=1", "routing.scheme=fast_reroute"),
              testing::HasSubstr("version 3 changed the routes after a failure's detection"));
  EXPECT_EQ(describe_changes("start_s=1", "routing.scheme=link_state"), "");
  EXPECT_EQ(describe_changes("start_s=1", "routing.replan=false"), "");
  EXPECT_EQ(describe_changes("start_s=1, detection_s=1", "epoch_s=2"), "");
  EXPECT_EQ(describe_changes("start_s=1, stop_s=2, detection_s=1", "epoch_s=15"), "");
}

TEST_F(ModelChangesTest, SteadyStartAffectsVersion3OnlyIfItsHistoryChanged) {
  const auto is_affected = [&](const std::vector<std::string>& settings) {
    return describe_model_changes(load_inputs(settings).scenario, 3).find("steady_start") !=
           std::string::npos;
  };
  const std::string limit = "handover.max_terminals_per_satellite=2";
  EXPECT_TRUE(is_affected({limit}));
  EXPECT_TRUE(is_affected({"handover.scheme=from_plugin"}));
  EXPECT_FALSE(is_affected({"handover.scheme=least_loaded"}));
  EXPECT_FALSE(is_affected({"handover.scheme=hysteresis", limit}));
  EXPECT_FALSE(is_affected({"handover.steady_start=false", limit}));
}

TEST_F(ModelChangesTest, CellCapacityAndLimitWithTwoAntennasAffectVersion3) {
  const auto is_affected = [&](std::vector<std::string> settings) {
    settings.emplace_back("handover.steady_start=false");
    return !describe_model_changes(load_inputs(settings).scenario, 3).empty();
  };
  const std::string limit = "handover.max_terminals_per_satellite=2";
  EXPECT_TRUE(is_affected({"handover.scheme=cell_capacity"}));
  EXPECT_TRUE(is_affected({"terminals.antennas=2", limit}));
  EXPECT_FALSE(is_affected({limit}));
  EXPECT_FALSE(is_affected({"terminals.antennas=2", "handover.make_before_break=true"}));
}

}  // namespace
}  // namespace orbitwarp
