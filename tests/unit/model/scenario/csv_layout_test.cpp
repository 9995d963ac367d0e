#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::SizeIs;

class CsvLayoutTest : public ScenarioFixture {
 protected:
  /// Loads the bundle of `file` as a release that read it with CSV version 1 or 2 stored it.
  std::vector<Site> load_stored_sites(std::string_view content, const std::string& columns = "") {
    write_input("sites.csv", "id,lat,lon\nA,1,2\n");
    std::vector<std::string> overrides = {"gateways.file=sites.csv"};
    if (!columns.empty()) {
      write_input("sites.csv", "1,A,2\n");
      overrides.push_back("gateways.columns=" + columns);
    }
    for (const auto& [name, stored] : load_inputs(overrides).bundle)
      write_input("stored/" + name, name.ends_with("sites.csv") ? content : stored);
    return load_input_directory(directory_.get_path() / "stored").scenario.gateways.sites;
  }
};

TEST_F(CsvLayoutTest, CommentThatNamesColumnsChangesNothing) {
  for (const std::string content :
       {"# latitude, longitude, name\nname,lat,lon\nA,10,20\nB,30,40\n",
        "# One per row, name, lat, lon\nname,lat,lon\nA,10,20\nB,30,40\n",
        "lat,lon\n10,20\n# longitude, latitude, name\n30,40\n",
        "lat,lon\n10,20\n30,40\n# latitude, longitude, name\n",
        "10,20\n30,40\n# latitude, longitude, name\n",
        "# was, lat, lon\n# lon,lat\n20,10\n# lat,lon\n40,30\n"}) {
    write_input("sites.csv", content);
    EXPECT_THAT(load_inputs({"gateways.file=sites.csv"}).scenario.gateways.sites,
                ElementsAre(FieldsAre(_, 10, 20, 0, 0, 0), FieldsAre(_, 30, 40, 0, 0, 0)))
        << content;
  }
}

TEST_F(CsvLayoutTest, DataAboveTheHeaderIsRefusedWithItsLine) {
  write_input("sites.csv", "Sites\n#Lima,-12,-77\nBerlin,52.5,13.4\nName,Lat,Lon\nParis,48.9,2.4");
  EXPECT_THAT(get_load_error({"gateways.file=sites.csv"}),
              HasSubstr("sites.csv:3: the row looks like data, but the header is in line 4"));
  write_input("sites.csv", "lat,lon\n10,20\nname,lat,lon\nA,30,40");
  EXPECT_THAT(get_load_error({"gateways.file=sites.csv"}), HasSubstr("sites.csv:3:"));

  const std::string udp = "traffic=[{name='m', pattern='file', file='m.csv'}]";
  const std::string tcp = "traffic.m.protocol=tcp";
  write_input("m.csv", "gateway-0,terminal-1,5\nsource,destination,rate_pps\n");
  EXPECT_THAT(get_load_error({udp}), HasSubstr("m.csv:1: the row looks like data"));
  write_input("m.csv", "gateway-0,terminal-1\nsource,destination\nterminal-1,gateway-0\n");
  EXPECT_THAT(get_load_error({udp, tcp}), HasSubstr("m.csv:1: the row looks like data"));
  write_input("m.csv", "Author,Nobody\nsource,destination\nterminal-1,gateway-0\n");
  EXPECT_THAT(load_inputs({udp, tcp}).scenario.flows, SizeIs(1));
}

TEST_F(CsvLayoutTest, StatedColumnsFindTheDelimiterBesideDecimalCommas) {
  for (const auto& [content, columns] :
       {std::pair{"Paris;48,5;2,25", "['name', 'lat', 'lon']"},
        {"48,5;Paris;2,25", "['lat', 'name', 'lon']"},
        {"48,5\tParis\t2,25", "['lat', 'name', 'lon']"},
        {"Paris,\t48.5,\t2.25", "['name', 'lat', 'lon']"},
        {"Paris,48.5,2.25,a;b;c;d", "['name', 'lat', 'lon', '']"}}) {
    write_input("sites.csv", content);
    const LoadedScenario loaded =
        load_inputs({"gateways.file=sites.csv", std::string("gateways.columns=") + columns});
    EXPECT_THAT(loaded.scenario.gateways.sites,
                ElementsAre(FieldsAre("Paris", 48.5, 2.25, 0, 0, 0)))
        << content;
    // The workers read the bundle.
    const TemporaryDirectory stored;
    for (const auto& [name, bytes] : loaded.bundle)
      std::ofstream(stored.get_path() / name) << bytes;
    const LoadedScenario reloaded = load_input_directory(stored.get_path());
    EXPECT_EQ(reloaded.scenario.gateways.sites.at(0).latitude_deg, 48.5) << content;
    EXPECT_EQ(reloaded.bundle, loaded.bundle) << content;
  }
  write_input("sites.csv", "48;2,25");
  EXPECT_THAT(load_inputs({"gateways.file=sites.csv"}).scenario.gateways.sites,
              ElementsAre(FieldsAre(_, 48, 2.25, 0, 0, 0)));
}

TEST_F(CsvLayoutTest, TabBeforeACommaIsPadding) {
  write_input("sites.csv", "Paris\t,48\t,2\n");
  EXPECT_THAT(load_inputs({"gateways.file=sites.csv", "gateways.columns=['name', 'lat', 'lon']"})
                  .scenario.gateways.sites,
              ElementsAre(FieldsAre("Paris", 48, 2, 0, 0, 0)));
}

TEST_F(CsvLayoutTest, SummaryRowIsRefusedWithItsLine) {
  for (const std::string label :
       {"Total:", "TOTALS", "Mean", "Sub-total", "Avg.", "Sum (1 site)"}) {
    for (const std::string title : {"name", "country"}) {
      write_input("sites.csv", fmt::format("{},lat,lon\nA,10,20\n{},10,20\n", title, label));
      EXPECT_THAT(get_load_error({"gateways.file=sites.csv"}),
                  HasSubstr("sites.csv:3: name: \"" + label + "\" looks like a summary row"));
    }
  }
  write_input("sites.csv", "name,lat,lon\nSumy,10,20\nTotal 2,10,20\nSumé,10,20\n");
  EXPECT_EQ(get_load_error({"gateways.file=sites.csv"}), "");
  write_input("elements.csv",
              "name,a_km,e,i_deg,raan_deg,argp_deg,mean_anomaly_deg\n"
              "A,7000,0,53,0,0,10\nAverage,7000,0,53,0,0,10\n");
  EXPECT_THAT(get_load_error({"shells=[{elements_file='elements.csv'}]", "lasers.topology=mesh"}),
              HasSubstr("elements.csv:3: name: \"Average\" looks like a summary row"));
}

TEST_F(CsvLayoutTest, StoredRunKeepsTheSitesThatItSimulated) {
  EXPECT_THAT(load_stored_sites("A,1,2\nid,lat,lon\nB,3,4\nMean,2,3\n"),
              ElementsAre(FieldsAre("B", 3, 4, 0, 0, 0), FieldsAre("Mean", 2, 3, 0, 0, 0)));
  EXPECT_THAT(load_stored_sites("lat,lon\n10,20\n# latitude, longitude, name\n"), SizeIs(0));
}

TEST_F(CsvLayoutTest, StoredRunWithStatedColumnsKeepsItsDelimiter) {
  EXPECT_THAT(load_stored_sites("48,5;Paris;2,25\n", "['lat', 'name', 'lon']"),
              ElementsAre(FieldsAre("5;Paris;2", 48, 25, 0, 0, 0)));
}

}  // namespace
}  // namespace orbitwarp
