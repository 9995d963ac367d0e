#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using LoaderTest = ScenarioFixture;

TEST_F(LoaderTest, AppliesDefaults) {
  const LoadedScenario loaded = load_inputs({"traffic.peer.protocol=ping"});
  const std::map<std::string, std::string> expected = {{"name", "test"},
                                                       {"seed", "1"},
                                                       {"epoch_s", "15"},
                                                       {"lasers.topology", "grid"},
                                                       {"lasers.max_range_km", "5400"},
                                                       {"gateways.antennas", "8"},
                                                       {"gateways.relay", "true"},
                                                       {"terminals.uplink_mbps", "10"},
                                                       {"terminals.downlink_mbps", "50"},
                                                       {"terminals.max_range_km", "none"},
                                                       {"traffic.peer.arrivals", "periodic"},
                                                       {"traffic.peer.packet_bytes", "64"},
                                                       {"output.hop_sample", "100"}};
  EXPECT_THAT(loaded.settings, testing::IsSupersetOf(expected));
  EXPECT_EQ(loaded.scenario.flows[0].stop_ns, kInfiniteTime);
  EXPECT_THAT(loaded.warnings, testing::IsEmpty());
}

TEST_F(LoaderTest, ComputesWalkerElements) {
  const OrbitalElements delta = load_inputs({"shells.0.phasing=1"}).scenario.satellites[2 * 4 + 1];
  EXPECT_DOUBLE_EQ(delta.semi_major_axis_km, 6928.137);
  EXPECT_EQ(delta.raan_deg, 240);
  EXPECT_EQ(delta.mean_anomaly_deg, 90 + 60);
  EXPECT_EQ(load_inputs({"shells.0.pattern=star"}).scenario.satellites[9].raan_deg, 120);
}

TEST_F(LoaderTest, ErrorsNameFileLineAndKey) {
  const std::map<std::string, std::string> cases = {
      {"rate_skwe = 1", R"(:19: traffic.peer.rate_skwe: unknown key; did you mean "rate_skew"?)"},
      {"[lasers]\nrate = 1", R"(:20: lasers.rate: unknown key; did you mean "rate_mbps"?)"},
      {"packet_bytes = 39", ":19: traffic.peer.packet_bytes: expected an integer from 40 to 9000"},
      {"packet_bytes = true", ":19: traffic.peer.packet_bytes: expected an integer"},
      {"start_s = nan", ":19: traffic.peer.start_s: expected a number"},
      {"start_s = 2\nstop_s = 1", ":20: traffic.peer.stop_s: 1 is before start_s = 2"},
      {"arrivals = 1", ":19: traffic.peer.arrivals: expected a string"},
      {"[[traffic]]\nname = 'b'", ":19: traffic.b.pattern: this required key is missing"},
      {"[[traffic]]\nname = 'peer'", ":20: traffic.peer.name: \"peer\" identifies both"},
      {"[[outages]]\nnodes = [\n67]", ":21: outages.0.nodes: expected an integer from 0 to 66"},
      {"[outages]", ":19: outages: expected [[outages]] tables"},
      {"sack = ", ":19: invalid TOML"},
      {"# \xe9", ":19: the text is not UTF-8"}};
  for (const auto& [suffix, expected] : cases) {
    extend_scenario(suffix);
    EXPECT_THAT(get_load_error(), HasSubstr("test.toml" + expected));
  }
}

TEST_F(LoaderTest, AppliesOverrides) {
  const Scenario scenario =
      load_inputs({"name=2024", "duration_s=1.0000000006", "shells.main.1.planes=2",
                   "traffic.0.flows=3", "traffic.peer.rate_pps = 20", "routing.scheme=multipath",
                   "routing.multipath.stretch=1.5", "gateways.max_range_km=9",
                   "gateways.max_range_km=none", "failures=[{nodes=[3,1,3], detection_s=2}]"})
          .scenario;
  EXPECT_EQ(scenario.name, "2024");
  EXPECT_EQ(scenario.duration_ns, kSecond + 1);
  EXPECT_EQ(scenario.get_satellite_count(), 8U);
  ASSERT_EQ(scenario.flows.size(), 3U);
  EXPECT_EQ(scenario.flows[2].rate_pps, 20);
  EXPECT_EQ(scenario.routing.scheme.value, "multipath");
  EXPECT_EQ(std::get<double>(scenario.routing.options.at("multipath").value.at("stretch").value),
            1.5);
  EXPECT_EQ(scenario.gateways.max_range_km, SiteTable().max_range_km);
  EXPECT_THAT(scenario.failures.at(0).nodes, ElementsAre(1, 3));
  EXPECT_EQ(scenario.failures.at(0).detection_ns, 2 * kSecond);
}

TEST_F(LoaderTest, RejectsInvalidOverridesAndValuesPastLimits) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"seed"}, "expected KEY=VALUE"},
      {{"seed=-1"}, "--set seed: expected an integer"},
      {{"duration_s.x=1"}, "is not a table"},
      {{"traffic.pear.flows=1"}, R"(did you mean "peer"?)"},
      {{"traffic.peer.arrivals=poison"}, R"(did you mean "poisson"?)"},
      {{"terminals.setup_ms=15000"}, "not shorter than an epoch"},
      {{"terminals.relay=true"}, "unknown key"},
      {{"failures=[{start_s=1}]"}, "one of nodes, satellite_fraction, links, laser_fraction"},
      {{"failures=[{nodes=[1], laser_fraction=1}]"}, "cannot be combined with failures.0.nodes"},
      {{"failures=[{links=[0, 1]}]"}, "a pair of integers"},
      {{"failures=[{links=[[1, 1]]}]"}, "both ends are node 1"},
      {{"terminals.count=99", "failures=[{links=[[90, 91]]}]"}, "sites without a terrestrial link"},
      {{"terminals.count=1"}, "needs two distinct sites"},
      {{"terminals.file=absent.csv"}, "terminals.file: cannot read"},
      {{"terminals.count=16000001"}, "from 0 to 16000000"},
      {{"shells.0.planes=65536", "shells.0.satellites_per_plane=65536"}, "4294967296 satellites"},
      {{"duration_s=10000.01", "epoch_s=0.01"}, "1000001 epochs"},
      {{"lasers.rate_mbps=1e-6", "lasers.queue_bytes=1000000000"}, "over the limit"},
      {{"traffic.0.protocol=tcp", "traffic.0.packet_bytes=40"}, "from 41 to 9000"}};
  for (const auto& [overrides, expected] : cases)
    EXPECT_THAT(get_load_error(overrides), HasSubstr(expected));
}

TEST_F(LoaderTest, RejectsDeepKeysWithoutOverflowingTheStack) {
  for (const int depth : {19'000, 400'000}) {
    std::string key = "a";
    for (int i = 0; i < depth; ++i) key += ".a";
    extend_scenario(key + " = 1");
    EXPECT_THAT(get_load_error(), testing::ContainsRegex("nested deeper|exceeds the limit"));
  }
}

TEST_F(LoaderTest, WarnsAboutKeysWithoutEffect) {
  EXPECT_THAT(load_inputs({"traffic.peer.protocol=tcp"}).warnings,
              ElementsAre(HasSubstr(":18: traffic.peer.rate_pps: has no effect")));
  EXPECT_THAT(get_load_error({"traffic.peer.protocol=tcp", "traffic.peer.rate_pps=-1"}),
              HasSubstr("expected a number"));
}

TEST_F(LoaderTest, WarnsAboutAMatrixWithoutRows) {
  extend_scenario("[[traffic]]\nname = 'matrix'\npattern = 'file'\nfile = 'matrix.csv'");
  write_input("matrix.csv", "source,destination,rate_pps\n,,\n");
  EXPECT_THAT(load_inputs().warnings, ElementsAre(HasSubstr("matrix.file: has no effect")));
}

TEST_F(LoaderTest, BundleLoadsWithoutTheOriginalFiles) {
  write_input("a/sites.csv", "name,latitude_deg,longitude_deg\ng,1,2\n");
  write_input("b/sites.csv", "name,latitude_deg,longitude_deg\nt,3,4\nu,5,6\n");
  write_input("libscheme.so", "content");
  const LoadedScenario original =
      load_inputs({"gateways.file=b/../a/sites.csv", "terminals.file=b/sites.csv",
                   "plugins=['libscheme.so']", "name=a \"é\" \\\n#"});
  const TemporaryDirectory bundle_directory;
  for (const auto& [name, content] : original.bundle) {
    EXPECT_THAT(name, testing::MatchesRegex("[a-z0-9][a-z0-9.-]+"));
    std::ofstream(bundle_directory.get_path() / name) << content;
  }
  std::filesystem::remove_all(directory_.get_path());

  const LoadedScenario restored = load_input_directory(bundle_directory.get_path());
  EXPECT_EQ(restored.bundle, original.bundle);
  EXPECT_EQ(restored.settings, original.settings);
  EXPECT_EQ(restored.scenario.gateways.sites.at(0).name, "g");
  EXPECT_EQ(restored.scenario.terminals.sites.at(1).name, "u");
  EXPECT_EQ(restored.scenario.plugins.at(0).value.path.parent_path(), bundle_directory.get_path());
}

TEST_F(LoaderTest, TablesOfAnArrayHaveUniqueLabels) {
  for (const char* key : {"shells", "traffic", "terrestrial_links"}) {
    for (const char* tables : {"[{name='a'}, {name='a'}]", "[{name='1'}, {}]"}) {
      EXPECT_THAT(get_load_error({fmt::format("{}={}", key, tables)}),
                  HasSubstr(fmt::format("identifies both table 0 and table 1 of [[{}]]", key)));
    }
  }
}

TEST_F(LoaderTest, StoredRunWithRepeatedTerrestrialNamesOpens) {
  for (const auto& [name, content] : load_inputs().bundle) write_input("stored/" + name, content);
  const std::string table = "[[terrestrial_links]]\nname = 'a'\n";
  write_input("stored/scenario.toml", std::string(kBaseScenario) + table + table);
  EXPECT_EQ(
      load_input_directory(directory_.get_path() / "stored").scenario.terrestrial_tables.size(),
      2U);
}

}  // namespace
}  // namespace orbitwarp
