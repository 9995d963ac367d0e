#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "base/errors.h"
#include "base/temporary_directory.h"
#include "model/scenario/loader.h"

namespace orbitwarp {

/// Writes scenario files into a temporary directory and loads them.
class ScenarioFixture : public testing::Test {
 protected:
  /// Nodes 0 to 11 are satellites, 12 to 16 gateways and 17 to 66 terminals. Text appended to it
  /// starts on line 19, inside the traffic table.
  static constexpr std::string_view kBaseScenario = R"(duration_s = 100
[[shells]]
name = "main.1"
planes = 3
satellites_per_plane = 4
altitude_km = 550
inclination_deg = 53
[gateways]
count = 5
placement = "uniform"
[terminals]
count = 50
placement = "uniform"
[[traffic]]
name = "peer"
pattern = "terminal_pairs"
flows = 10
rate_pps = 2
)";

  ScenarioFixture() { extend_scenario(""); }

  void write_input(const std::string& name, std::string_view content) const {
    const std::filesystem::path path = directory_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  void extend_scenario(const std::string& suffix) const {
    write_input("test.toml", std::string(kBaseScenario) + suffix);
  }

  LoadedScenario load_inputs(const std::vector<std::string>& overrides = {}) const {
    return load_scenario(directory_.get_path() / "test.toml", overrides);
  }

  /// The message of the InputError, or an empty string if the scenario is valid.
  std::string get_load_error(const std::vector<std::string>& overrides = {}) const {
    try {
      load_inputs(overrides);
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  TemporaryDirectory directory_;
};

}  // namespace orbitwarp
