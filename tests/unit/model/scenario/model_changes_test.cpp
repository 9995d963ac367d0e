#include "model/scenario/model_changes.h"

#include "unit/model/scenario/scenario_fixture.h"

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
  EXPECT_EQ(describe_changes("start_s=1", "routing.scheme=geographic"), "");
  EXPECT_EQ(describe_changes("start_s=1", "routing.replan=false"), "");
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

TEST_F(ModelChangesTest, RoutingTopologyAndStatisticsAffectVersion3OnlyWhereTheyChanged) {
  const auto is_affected = [&](const std::vector<std::string>& settings) {
    return describe_model_changes(load_inputs(settings).scenario, 3).find("version 4 changed") !=
           std::string::npos;
  };
  EXPECT_FALSE(is_affected({}));
  EXPECT_TRUE(is_affected({"lasers.topology=mesh"}));

  const std::string restart = "failures=[{nodes=[1], start_s=1, stop_s=2}]";
  EXPECT_TRUE(is_affected({restart, "routing.scheme=link_state"}));
  EXPECT_FALSE(is_affected({restart}));
  EXPECT_FALSE(is_affected({"failures=[{nodes=[1], start_s=1}]", "routing.scheme=link_state"}));

  const auto list_failures = [](int count) {
    std::string tables;
    for (int index = 1; index <= count; ++index)
      tables += fmt::format("{{nodes=[1], start_s={}}},", index / 1000.0);
    return "failures=[" + tables + "]";
  };
  EXPECT_TRUE(is_affected({list_failures(33)}));
  EXPECT_FALSE(is_affected({list_failures(32)}));
  EXPECT_FALSE(is_affected({list_failures(33), "routing.scheme=geographic"}));

  const std::string rates =
      "gateways.rate_by_elevation=[{elevation_deg=0, fraction=0.5}, {elevation_deg=50, "
      "fraction=1}]";
  EXPECT_TRUE(is_affected({rates, "routing.scheme=gateway_spread"}));
  EXPECT_FALSE(is_affected({rates}));
  EXPECT_FALSE(is_affected({"routing.scheme=load_aware"}));

  const std::string fiber =
      R"(terrestrial_links=[{pairs=[["gateway-0", "gateway-1"]], delay_ms=1}])";
  EXPECT_TRUE(is_affected({fiber, "gateways.handover=least_loaded"}));
  EXPECT_FALSE(is_affected({fiber}));
  EXPECT_FALSE(is_affected({"gateways.handover=least_loaded"}));
}

TEST_F(ModelChangesTest, Version5AffectsOnlyWhatItChanged) {
  using Settings = std::vector<std::string>;
  const auto describe_changes = [&](const Settings& settings) {
    return describe_model_changes(load_inputs(settings).scenario, 4);
  };
  const std::vector<std::pair<Settings, std::string>> affected_cases = {
      {{"lasers.rate_mbps=70"}, "serialization"},
      {{"lasers.rate_mbps=16000", "traffic.0.protocol=tcp"}, "serialization"},
      {{"terminals.rate_by_elevation=[{elevation_deg=0, fraction=0.7}]"}, "serialization"},
      {{"beams.per_satellite=2"}, "serialization"},
      {{"traffic.0.protocol=ping"}, "periodic"},
      {{"gateways.setup_ms=1"}, "set-up"},
      {{"routing.scheme=elb"}, "control packets"},
      {{"routing.update_jitter_ms=1"}, "update_delay_ms"},
      {{"failures=[{nodes=[1]}]"}, "detection"},
      {{"failures=[{nodes=[1], start_s=14, detection_s=1}]"}, "detection"}};
  for (const auto& [settings, change] : affected_cases)
    EXPECT_THAT(describe_changes(settings), testing::HasSubstr(change)) << settings[0];
  for (const Settings& settings :
       std::vector<Settings>{{"lasers.rate_mbps=16000"},
                             {"lasers.rate_mbps=70", "lasers.topology=none"},
                             {"traffic.0.protocol=tcp"},
                             {"traffic.0.protocol=ping", "traffic.0.arrivals=poisson"},
                             {"gateways.setup_ms=1", "gateways.during_setup=drop"},
                             {"gateways.setup_ms=1", "routing.update_delay_ms=1", "duration_s=15"},
                             {"routing.scheme=fast_reroute"},
                             {"failures=[{nodes=[1], start_s=14.999}]"},
                             {"failures=[{nodes=[1], start_s=14, detection_s=1, stop_s=15}]"}}) {
    EXPECT_EQ(describe_changes(settings), "") << settings[0];
  }
}

}  // namespace
}  // namespace orbitwarp
