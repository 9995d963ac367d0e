#include "model/scenario/limits.h"

#include <fmt/format.h>

#include "model/scenario/rate_skew.h"
#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;

class LimitsTest : public ScenarioFixture {
 protected:
  /// Makes the first step of generation fail, so that any other error was found before it.
  std::string get_error_before_generation(std::vector<std::string> overrides) const {
    overrides.insert(overrides.end(),
                     {"gateways.placement=cities", "gateways.min_spacing_km=20000"});
    return get_load_error(overrides);
  }

  std::string get_matrix_error(const std::string& rows) const {
    extend_scenario("[[traffic]]\nname = 'matrix'\npattern = 'file'\nfile = 'matrix.csv'");
    write_input("matrix.csv", "source,destination,rate_pps\n" + rows);
    return get_error_before_generation({fmt::format("traffic.peer.flows={}", kMaxFlows - 2)});
  }

  std::string get_terminals_error(const std::string& rows) const {
    write_input("sites.csv", "name,latitude_deg,longitude_deg,speed_kmh\n" + rows);
    return get_error_before_generation({"terminals.file=sites.csv", "outages=[{nodes=[18]}]"});
  }

  static constexpr const char* kGenerationError = "built-in cities";
};

TEST_F(LimitsTest, CountsTheRowsOfAMatrixAsFlows) {
  EXPECT_THAT(get_matrix_error("a,b,1\r\na,b,1\r\n"), HasSubstr(kGenerationError));
  EXPECT_THAT(get_matrix_error("a,b,1\na,b,1\ra,b,1"),
              HasSubstr("traffic.matrix.file: the scenario has 20000001 flows"));
}

TEST_F(LimitsTest, ValidatesAMatrixBeforeGeneration) {
  EXPECT_THAT(get_matrix_error("a,b,2e9"), HasSubstr("matrix.csv:2: rate_pps: expected"));
  EXPECT_THAT(get_matrix_error(std::string(kMaxCsvLines, '\r')), HasSubstr("has 10000001 lines"));
}

TEST_F(LimitsTest, ValidatesASiteFileBeforeGeneration) {
  EXPECT_THAT(get_terminals_error("a,0,0\nb,0,0,10001"), HasSubstr("sites.csv:3: speed_kmh"));
  EXPECT_THAT(get_terminals_error('"' + std::string(kMaxCsvRowBytes, '\n') + "\",0,0"),
              HasSubstr("sites.csv:2: the row exceeds the limit"));
}

TEST_F(LimitsTest, ValidatesDowntimesBeforeGeneration) {
  EXPECT_THAT(get_terminals_error("a,0,0\nb,0,0"), HasSubstr(kGenerationError));
  EXPECT_THAT(get_terminals_error("a,0,0\n\n"),
              HasSubstr("nodes: expected an integer from 0 to 17"));
  EXPECT_THAT(get_error_before_generation({"failures=[{satellite_fraction=1, stop_s=2e9}]"}),
              HasSubstr("failures.0.stop_s: expected"));
}

TEST_F(LimitsTest, AcceptsTheLastNodeOfTheLargestTerminalCount) {
  // The fixture has 17 other nodes.
  const auto get_outage_error = [&](NodeId node) {
    return get_error_before_generation(
        {"terminals.count=16000000", fmt::format("outages=[{{nodes=[{}]}}]", node)});
  };
  EXPECT_THAT(get_outage_error(16'000'016), HasSubstr(kGenerationError));
  EXPECT_THAT(get_outage_error(16'000'017), HasSubstr("an integer from 0 to 16000016"));
}

TEST_F(LimitsTest, ValidatesTheSkewedRateBeforeGeneration) {
  // The first of 20 million flows gets 2236.4 times the mean rate.
  const auto get_rate_error = [&](const std::string& rate_pps) {
    return get_error_before_generation(
        {"traffic.0.flows=20000000", "traffic.0.rate_skew=0.5", "traffic.0.rate_pps=" + rate_pps});
  };
  EXPECT_THAT(get_rate_error("447100"), HasSubstr(kGenerationError));
  EXPECT_THAT(get_rate_error("447200"), HasSubstr("rate_skew: gives the first flow"));
}

TEST_F(LimitsTest, CountsTheSizeOfAFileEachTimeThatItIsNamed) {
  write_input("plugin", std::string(kMaxInputBytes / 100, 'x'));
  const std::vector<std::string> paths(100, "'plugin'");
  EXPECT_THAT(get_load_error({fmt::format("plugins=[{}]", fmt::join(paths, ","))}),
              HasSubstr("the input size limit"));
}

TEST(RateSkewTest, EstimateAgreesWithTheRateOfTheFirstFlow) {
  for (const double skew : {0.0, 0.1, 0.6, 1.0, 2.0, 100.0}) {
    for (const std::size_t flow_count : {1, 257, 50'000}) {
      std::vector<Flow> flows(flow_count, {.rate_pps = 1});
      apply_rate_skew(skew, flows);
      EXPECT_NEAR(estimate_first_rate_factor(skew, flow_count) / flows[0].rate_pps, 1, 1e-6);
    }
  }
}

}  // namespace
}  // namespace orbitwarp
