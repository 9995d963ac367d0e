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

}  // namespace
}  // namespace orbitwarp
