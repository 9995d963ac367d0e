#include <random>

#include "unit/model/scenario/scenario_fixture.h"

namespace orbitwarp {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::FieldsAre;
using testing::HasSubstr;
using CsvTest = ScenarioFixture;
using MutationTest = ScenarioFixture;

const std::string kHeader = "name,latitude_deg,longitude_deg";
const std::string kMatrix =
    "source,destination,rate_pps,start_s,stop_s,packet_bytes\n"
    "gateway-0,terminal-1,2.5,1,2,100\n"
    "terminal-1,terminal-0,0,,,\n";

/// Replaces up to three short ranges with tokens that matter to the parsers.
std::string mutate_text(std::string text, std::mt19937& generator) {
  const std::array tokens = {"",  ",",   ";",   "\t",   "\"",   "\n",     "\r",        ".",
                             "=", "-",   "0",   "[",    "]",    "{",      "}",         "\\",
                             "#", "e99", "nan", "none", "\xff", "\u00a0", "2020-01-01"};
  for (int count = 1 + generator() % 3; count > 0; --count) {
    const std::size_t index = generator() % (text.size() + 1);
    const std::size_t length = generator() % 4;
    text.replace(index, length, tokens[generator() % tokens.size()]);
  }
  return text;
}

TEST_F(CsvTest, SpreadsheetFormsGiveTheSameSite) {
  const std::vector<std::string> forms = {
      kHeader + "\nSão Paulo,-23.5,313.25\n",
      "\ufeff" + kHeader + "\r\n\"São Paulo\",\"-23,5\",\"313,25\"",
      kHeader + "\r São Paulo\u00a0, \u221223.5 ,+3.1325E2,,\r",
      "name,lat,lon\nSão Paulo,-23.5,313.25",
      "Name,Latitude,Longitude\nSão Paulo,-23.5,313.25",
      "Location,Latitude,Longitude\nSão Paulo,-23.5,313.25",
      "# Sites: name, lat, lon\n" + kHeader + "\nSão Paulo,-23.5,313.25",
      "id,city,Lat (°N),lng\n7,São Paulo,-23.5,313.25",
      "city,siteName,latitude_degree,longitude_degree\nx,São Paulo,-23.5,313.25",
      "# name,lat,long\n# a \"comment\nSão Paulo,-23.5,313.25\n#Lima,-12,-77",
      kHeader + ",note,more\nSão Paulo,-23.5,313.25,24\" dish,3\" x 4\"\n",
      "Sites;;\n;;\nNAME;Latitude (deg);Longitude deg\n;;\nSão Paulo;-23,5;313,250\n;;\n",
      ("longitude_deg\tnote\tname\taltitude_m\tlatitude_deg\n"
       "313.25\t\"a\nb\"\tSão Paulo\t\t-23.5\n")};
  for (const std::string& form : forms) {
    write_input("sites.csv", form);
    EXPECT_THAT(load_inputs({"gateways.file=sites.csv"}).scenario.gateways.sites,
                testing::ElementsAre(FieldsAre("São Paulo", -23.5, 313.25, 0, 0, 0)))
        << form;
  }
}

TEST_F(CsvTest, SitesWithoutNamesAreNumbered) {
  for (const auto& [content, warning_count] : {std::pair{"lon,lat\n4.5,50.5\n30,-20.25", 0},
                                               {"50.5, 4.5\n-20.25, 30", 1},
                                               {"\n50,5;4,5\n-20,25;30", 1}}) {
    write_input("sites.csv", content);
    const LoadedScenario loaded = load_inputs({"gateways={file='sites.csv'}"});
    EXPECT_THAT(loaded.scenario.gateways.sites,
                ElementsAre(FieldsAre("gateway-0", 50.5, 4.5, 0, 0, 0),
                            FieldsAre("gateway-1", -20.25, 30, 0, 0, 0)));
    EXPECT_EQ(std::ssize(loaded.warnings), warning_count) << content;
  }
  EXPECT_THAT(load_inputs({"gateways={file='sites.csv', columns=['lon', 'lat']}"})
                  .scenario.gateways.sites.at(0),
              FieldsAre("gateway-0", 4.5, 50.5, 0, 0, 0));
}

TEST_F(CsvTest, CatalogAsElementsFileNamesTheImporter) {
  for (const char* content : {"SAT\n1 90001U 26001A", "OBJECT_NAME,MEAN_MOTION,INCLINATION",
                              R"([{"MEAN_MOTION": 15}])"}) {
    write_input("catalog", content);
    EXPECT_THAT(get_load_error({"shells.0.elements_file=catalog"}), HasSubstr("import-catalog"));
  }
}

TEST_F(CsvTest, ErrorsNameLineAndCause) {
  const std::map<std::string, std::string> cases = {
      {"", ":1: latitude_deg: the column is missing"},
      {"1,2,3", ":1: latitude_deg: the column is missing"},
      {kHeader + "\na 1 2",
       ":2: latitude_deg: expected a number, but the field is empty; separate"},
      {"name,lat,lon,lng", ":1: longitude_deg: the column appears 2 times, as lon, lng"},
      {kHeader + "\n\"a,1,2\n\"b\",3,4", ":2: a quotation mark"},
      {"lat,lon,name\n#N/A,2,a", ":2: latitude_deg: expected a number"},
      {kHeader + "\n# comment\na,91,2", ":3: latitude_deg"},
      {kHeader + ",altitdue_m\na,1,2,3",
       R"(:1: altitdue_m: unknown column; did you mean "altitude_m"?)"},
      {kHeader + ",name", ":1: name: the column appears 2 times"},
      {kHeader + "\r\n\"a\r\nb\",1,2\r\nc,91,2",
       ":4: latitude_deg: expected a number from -90 to 90"},
      {kHeader + "\na,1,5,2,5", ":2: the row has 5 fields"},
      {kHeader + "\na,1", ":2: longitude_deg: expected a number"},
      {kHeader + "\n\"a,1,2\n", ":2: a quotation mark"},
      {kHeader + "\nS\xe3o,1,2", ":2: the text is not UTF-8"},
      {"name lat lon\na 1 2\nArea 51 1 2", ":3: the row has 4 fields between spaces"},
      {"name lat lon alt_m\na 1 2 3\nb 1 3", ":3: the row has 3 fields between spaces"},
      {"name land lat lon\na b 1 2\nc d e 1 2", ":3: the row has 5 fields between spaces"},
      {"name lat lon\na x 2", ":2: latitude_deg: expected a number"},
      {"New York 1 2\nname lat lon\na 1 2", ":1: the row looks like data"},
      {kHeader + "\na,1,2\nTotal,1,2", R"(:3: name: "Total" looks like a summary row)"},
      {kHeader + ",speed_kmh\na,1,2,3", ":2: speed_kmh: must be 0 for a gateway"},
      {kHeader + ",altitude_m\na,1,2,\"1,200\"", R"(:2: altitude_m: "1,200" is ambiguous)"},
      {kHeader + ",altitude_m\na,1.5,2,\"1,200\"", R"(:2: altitude_m: "1,200" has a comma)"}};
  for (const auto& [content, expected] : cases) {
    write_input("sites.csv", content);
    EXPECT_THAT(get_load_error({"gateways.file=sites.csv"}), HasSubstr("sites.csv" + expected));
  }
}

TEST_F(CsvTest, MatrixRowsDefaultToTheValuesOfTheirTable) {
  write_input("matrix.csv", kMatrix);
  extend_scenario("file = 'matrix.csv'\nstart_s = 5");
  EXPECT_THAT(load_inputs({"traffic.0.pattern=file"}).scenario.flows,
              testing::ElementsAre(FieldsAre(12, 18, 0, 100, kSecond, 2 * kSecond, 2.5),
                                   FieldsAre(18, 17, 0, 1200, 5 * kSecond, kInfiniteTime, 0)));
}

TEST_F(CsvTest, OtherSpellingsOfOptionalColumnsAreRead) {
  for (const char* titles :
       {",alt_m,course_deg,ground_speed_kmh", ",elevation_m,Heading,Speed (km/h)",
        ",heightMeters,Bearing (°),velocity_kph"}) {
    write_input("sites.csv", kHeader + titles + "\nA,10,20,11000,90,900\nB,30,40");
    const LoadedScenario loaded = load_inputs({"terminals={file='sites.csv'}"});
    EXPECT_THAT(loaded.scenario.terminals.sites.at(0), FieldsAre("A", 10, 20, 11000, 90, 900))
        << titles;
    EXPECT_THAT(loaded.warnings, ElementsAre());
  }
  write_input("matrix.csv",
              "src,dst,pps,start_time_s,end_s,size_bytes\ngateway-0,gateway-1,10,5,10,500");
  extend_scenario("file = 'matrix.csv'");
  EXPECT_THAT(load_inputs({"traffic.0.pattern=file"}).scenario.flows,
              ElementsAre(FieldsAre(12, 13, 0, 500, 5 * kSecond, 10 * kSecond, 10)));
  EXPECT_THAT(get_load_error({"traffic.0.pattern=file", "traffic.0.protocol=tcp"}),
              HasSubstr("size_bytes: the unit or meaning"));
}

TEST_F(CsvTest, KnownQuantityInAnUnsupportedFormIsRefused) {
  for (const char* title : {"altitude_km", "Altitude", "elevation", "altFt", "baro_altitude",
                            "speed_knots", "SOG", "Velocity (m/s)", "course_rad"}) {
    write_input("sites.csv", fmt::format("{},{}", kHeader, title));
    EXPECT_THAT(get_load_error({"terminals.file=sites.csv"}),
                HasSubstr(fmt::format("sites.csv:1: {}: the unit or meaning", title)));
  }
  extend_scenario("file = 'matrix.csv'");
  for (const char* title :
       {"start_ms", "Start (µs)", "end", "duration_s", "size_bits", "flow_bytes"}) {
    write_input("matrix.csv", fmt::format("source,destination,rate_pps,{}", title));
    EXPECT_THAT(get_load_error({"traffic.0.pattern=file"}),
                HasSubstr(fmt::format("matrix.csv:1: {}: the unit or meaning", title)));
  }
}

TEST_F(CsvTest, UnusedColumnsAndSkippedRowsAreListedOnce) {
  write_input(
      "sites.csv",
      "id,name,lat,lon,alt_m,alt_ft,link_speed_mbps\n# Text\n1,A,1,2,3,10\n#2,B,3,4\n\"#3\",C,5,6");
  const LoadedScenario loaded =
      load_inputs({"gateways={file='sites.csv'}", "terminals={file='sites.csv'}"});
  EXPECT_THAT(loaded.scenario.gateways.sites,
              ElementsAre(FieldsAre("A", 1, 2, 3, 0, 0), FieldsAre("C", 5, 6, 0, 0, 0)));
  EXPECT_THAT(loaded.warnings,
              ElementsAre(EndsWith(R"(:1: unused columns: "id", "alt_ft", "link_speed_mbps")"),
                          HasSubstr(":4: a row that starts with # is skipped as a comment (1 in")));
}

TEST_F(CsvTest, ScenarioNamesTheColumns) {
  const std::string columns = "gateways.columns=['', 'name', 'lat', 'longitude_deg', 'altitude_m']";
  for (const auto& [content, header_line_count] : {std::pair{"\ufeff0,A,1.5,2,3", 0},
                                                   {"# a,b,c,d,e\n\n0;A;1,5;2,0;3,0", 0},
                                                   {"Nr,Ort,Breite,Länge,Höhe\n0,A,1.5,2,3", 1}}) {
    write_input("sites.csv", content);
    EXPECT_THAT(load_inputs({"gateways.file=sites.csv", columns,
                             fmt::format("gateways.header_lines={}", header_line_count)})
                    .scenario.gateways.sites,
                ElementsAre(FieldsAre("A", 1.5, 2, 3, 0, 0)))
        << content;
  }
  EXPECT_THAT(get_load_error({"gateways.file=sites.csv", "gateways.columns=['name', 'lat']"}),
              HasSubstr("gateways.columns: longitude_deg: the column is missing"));
}

TEST_F(CsvTest, RepeatedNameNeedsANumberInAFlow) {
  write_input("sites.csv", kHeader + "\nA,1,2\nB,3,4\nA,5,6");
  const auto select_source = [](const std::string& name) -> std::vector<std::string> {
    return {"terminals.file=sites.csv", "traffic.0.pattern=pairs",
            fmt::format("traffic.0.pairs=[['{}', 'B']]", name)};
  };
  EXPECT_EQ(load_inputs(select_source("A#1")).scenario.flows.at(0).source, 17);
  EXPECT_EQ(load_inputs(select_source("A#2")).scenario.flows.at(0).source, 19);
  EXPECT_THAT(get_load_error(select_source("A")), EndsWith(R"(or "A#2" for the terminal at 5, 6)"));
  for (const char* name : {"A#0", "A#3", "A#", "A#1x", "B#1"}) {
    EXPECT_THAT(get_load_error(select_source(name)), HasSubstr("no site is named"));
  }
}

TEST_F(CsvTest, DiagonalOfAMatrixMustBeZero) {
  extend_scenario("file = 'matrix.csv'");
  const std::string rows =
      "source,destination,rate_pps\ngateway-0,gateway-1,10\ngateway-1,gateway-1,";
  write_input("matrix.csv", rows + "0");
  for (const char* protocol : {"traffic.0.protocol=udp", "traffic.0.protocol=tcp"}) {
    EXPECT_THAT(load_inputs({"traffic.0.pattern=file", protocol}).scenario.flows,
                ElementsAre(testing::Field(&Flow::source, 12)));
  }
  write_input("matrix.csv", rows + "1");
  EXPECT_THAT(get_load_error({"traffic.0.pattern=file"}),
              HasSubstr("both the source and the destination"));
}

TEST_F(CsvTest, StoredFileKeepsTheMeaningOfItsCsvVersion) {
  write_input("sites.csv", kHeader + ",alt_m\nA,1,2,300\n#B,3,4,0");
  const LoadedScenario loaded = load_inputs({"gateways.file=sites.csv"});
  const auto store_and_load = [&](bool has_version) {
    for (const auto& [name, content] : loaded.bundle) {
      if (has_version || !name.ends_with(".version")) write_input("stored/" + name, content);
    }
    return load_input_directory(directory_.get_path() / "stored");
  };
  const LoadedScenario version_1 = store_and_load(false);
  EXPECT_THAT(version_1.scenario.gateways.sites,
              ElementsAre(FieldsAre("A", 1, 2, 0, 0, 0), FieldsAre("#B", 3, 4, 0, 0, 0)));
  EXPECT_NE(version_1.settings, loaded.settings);
  const LoadedScenario version_2 = store_and_load(true);
  EXPECT_THAT(version_2.scenario.gateways.sites, ElementsAre(FieldsAre("A", 1, 2, 300, 0, 0)));
  EXPECT_EQ(version_2.bundle, loaded.bundle);
  EXPECT_EQ(version_2.settings, loaded.settings);
  EXPECT_THAT(load_input_directory(directory_.get_path() / "stored",
                                   {"terminals.file=sites.csv", "traffic=[]"})
                  .scenario.terminals.sites,
              ElementsAre(FieldsAre("A", 1, 2, 300, 0, 0)));

  write_input("sites.csv", "# Title\n" + kHeader + ",note\nA,1,2,#300");
  EXPECT_EQ(load_inputs({"gateways.file=sites.csv"}).bundle.size(), loaded.bundle.size() - 1);
}

TEST_F(CsvTest, RepeatedRowsAreSeparateSites) {
  write_input("sites.csv", kHeader + "\na,1,2\nb,3,4\na,1,2");
  EXPECT_THAT(load_inputs({"terminals={file='sites.csv'}"}).scenario.terminals.sites,
              ElementsAre(FieldsAre("a", 1, 2, 0, 0, 0), FieldsAre("b", 3, 4, 0, 0, 0),
                          FieldsAre("a", 1, 2, 0, 0, 0)));
}

TEST_F(CsvTest, SpacesSeparateColumnsIfNoOtherDelimiterDoes) {
  const auto expect_sites = [&](const std::string& content, const std::string& keys = "") {
    write_input("sites.csv", content);
    const LoadedScenario loaded = load_inputs({"gateways={file='sites.csv'" + keys + "}"});
    EXPECT_THAT(loaded.scenario.gateways.sites,
                ElementsAre(FieldsAre("New York", 40.5, -74, 0, 0, 0),
                            FieldsAre("Oslo", 60, 10.75, 0, 0, 0)))
        << content;
    EXPECT_THAT(loaded.warnings, ElementsAre()) << content;
    for (const auto& [name, stored] : loaded.bundle) write_input("stored/" + name, stored);
    EXPECT_EQ(load_input_directory(directory_.get_path() / "stored").settings, loaded.settings);
    std::filesystem::remove_all(directory_.get_path() / "stored");
  };
  const std::string rows = "New York 40.5 -74\nOslo 60 10.75\n";
  expect_sites("name lat lon\n" + rows);
  expect_sites("# name lat lon\n# a list of two sites\n" + rows);
  expect_sites("City latitude and longitude\nname lat lon\n" + rows);
  expect_sites(rows, ", columns=['name', 'lat', 'lon']");
  expect_sites("  lat  name \t lon \r\n 40,5 \"New York\"\t-74 \r\n\r\n   60  Oslo  10,75");
  expect_sites("name latitude longitude\nname,lat,lon\nNew York,40.5,-74\nOslo,60,10.75");
}

TEST_F(CsvTest, TcpRowsHaveTheirOwnTransferSizes) {
  extend_scenario("file = 'matrix.csv'");
  std::vector<std::string> overrides = {"traffic.0.pattern=file", "traffic.0.protocol=tcp"};
  const auto write_matrix = [&](const std::string& title, const std::string& second_size) {
    write_input("matrix.csv", "src,dst," + title +
                                  "\ngateway-0,gateway-1,8000\ngateway-1,gateway-0," + second_size);
  };
  for (const char* title : {"transfer_bytes", "Flow size (bytes)", "fileBytes"}) {
    write_matrix(title, "3e10");
    EXPECT_THAT(load_inputs(overrides).scenario.traffic.at(0).flow_transfer_bytes,
                ElementsAre(8000, 30'000'000'000));
  }
  for (const auto& [title, advice] :
       {std::pair("size", R"(to "transfer_bytes" or "packet_bytes",)"),
        {"bytes", R"(to "transfer_bytes" or "packet_bytes",)"},
        {"flow_size_kb", R"(to "transfer_bytes",)"},
        {"payload", R"(to "transfer_bytes" or "packet_bytes",)"},
        {"volume_mb", R"(to "transfer_bytes",)"},
        {"filesize", R"(to "transfer_bytes",)"},
        {"nbytes", R"(to "transfer_bytes",)"},
        {"Megabytes", R"(to "transfer_bytes",)"},
        {"length", R"(to "transfer_bytes",)"},
        {"num_packets", R"(to "transfer_bytes",)"},
        {"packet_size", R"(to "packet_bytes",)"}}) {
    write_matrix(title, "1");
    EXPECT_THAT(get_load_error(overrides), HasSubstr(advice));
  }
  for (const char* size : {"", "0", "1.5", "120.000", "\"5,000\""}) {
    write_matrix("transfer_bytes", size);
    EXPECT_THAT(get_load_error(overrides), HasSubstr("matrix.csv:3: transfer_bytes: expected"));
  }
  for (const char* title : {"flow", "path_length", "length_km", "lost_packets"}) {
    write_matrix(title, "2");
    EXPECT_FALSE(load_inputs(overrides).scenario.traffic.at(0).has_sized_transfers());
  }
  write_matrix("transfer_bytes", "");
  overrides.emplace_back("traffic.0.transfer_bytes=5");
  EXPECT_THAT(load_inputs(overrides).scenario.traffic.at(0).flow_transfer_bytes,
              ElementsAre(8000, 5));
}

TEST_F(CsvTest, StoredMatrixOfVersion3IgnoresItsTransferSizes) {
  extend_scenario("file = 'matrix.csv'");
  write_input("matrix.csv",
              "source,destination,packet_bytes,transfer_bytes\ngateway-0,gateway-1,500,8000");
  const InputBundle bundle =
      load_inputs({"traffic.0.pattern=file", "traffic.0.protocol=tcp"}).bundle;
  for (const bool has_version : {false, true}) {
    for (const auto& [name, content] : bundle) {
      if (has_version || !name.ends_with(".version")) write_input("stored/" + name, content);
    }
    const Scenario scenario = load_input_directory(directory_.get_path() / "stored").scenario;
    EXPECT_EQ(scenario.traffic.at(0).has_sized_transfers(), has_version);
  }
}

TEST_F(CsvTest, ElementsFileHasOneRowPerSatellite) {
  write_input("elements.csv",
              "semi_major_axis_km,eccentricity,inclination_deg,raan_deg,argument_of_perigee_deg,"
              "mean_anomaly_deg\n7000,0.01,3,4,5,6\n");
  std::vector<std::string> overrides = {"shells.0.elements_file=elements.csv", "shells.0.planes=1"};
  EXPECT_THAT(get_load_error(overrides), HasSubstr("planes * satellites_per_plane is 4"));
  overrides.emplace_back("shells.0.satellites_per_plane=1");
  EXPECT_THAT(load_inputs(overrides).scenario.satellites.at(0), FieldsAre(7000, 0.01, 3, 4, 5, 6));
}

TEST_F(MutationTest, MatrixGivesValidFlowsOrALocatedError) {
  extend_scenario("file = 'matrix.csv'");
  std::mt19937 generator(1);
  int accepted_count = 0;
  for (int i = 0; i < 1500; ++i) {
    const std::string content = mutate_text(kMatrix, generator);
    write_input("matrix.csv", content);
    if (const std::string error = get_load_error({"traffic.0.pattern=file"}); !error.empty()) {
      ASSERT_THAT(error, HasSubstr("matrix.csv:")) << content;
      continue;
    }
    ++accepted_count;
    const Scenario scenario = load_inputs({"traffic.0.pattern=file"}).scenario;
    for (const Flow& flow : scenario.flows) {
      ASSERT_TRUE(flow.source != flow.destination && flow.rate_pps >= 0 && flow.start_ns >= 0 &&
                  flow.start_ns <= flow.stop_ns && flow.packet_bytes >= kMinPacketBytes)
          << content;
    }
  }
  EXPECT_GT(accepted_count, 10);
}

TEST_F(MutationTest, OverrideIsAppliedOrRejectedAsBadInput) {
  const std::array assignments = {
      "duration_s=60",
      "name=a b",
      "shells.main.1.planes=2",
      "routing.multipath.stretch=1.5",
      "outages=[{nodes=[1,2],stop_s=3}]",
      "traffic.peer.region={latitude_deg=1,longitude_deg=2,radius_km=9000}"};
  std::mt19937 generator(1);
  int accepted_count = 0;
  for (int i = 0; i < 5000; ++i) {
    const std::string assignment = mutate_text(assignments[i % assignments.size()], generator);
    const std::string error = get_load_error({assignment});
    ASSERT_THAT(error, testing::AnyOf("", HasSubstr("--set"), HasSubstr("test.toml:")))
        << assignment;
    accepted_count += error.empty();
  }
  EXPECT_GT(accepted_count, 100);
  EXPECT_LT(accepted_count, 2500);
}

}  // namespace
}  // namespace orbitwarp
