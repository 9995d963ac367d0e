// Reads scenario files. Bad input throws InputError, which names the file, line and key.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// Everything that defines a run, by plain file name (no directories): the scenario file, its
/// overrides, and each other file that it names. Equal bundles give equal results.
using InputBundle = std::map<std::string, Bytes>;

/// Part of each warning about a key without an effect.
inline constexpr const char* kNoEffectText = ": has no effect ";

struct LoadedScenario {
  Scenario scenario;
  InputBundle bundle;
  /// The effective value of every key, defaults included, by the dotted key that `--set` takes. The
  /// value of a key that names a file includes a hash of the file.
  std::map<std::string, std::string> settings;
  /// One message for each valid key that has no effect, such as `rate_pps` in a TCP table.
  std::vector<std::string> warnings;
  /// The indices of those `overrides` of load_scenario that a later one replaces.
  std::vector<std::size_t> replaced_override_indices;
  /// The value of `start_time_s`, which `scenario` already includes. Absent if it is not stated.
  std::optional<TimeNs> start_time_ns;
  /// The keys of `settings` that the file or an override states.
  std::set<std::string> stated_keys{};
};

/// `overrides` are the `KEY=VALUE` arguments of `--set`. `scenario_file` may also be a run
/// directory, which stands for its stored inputs; a path in `overrides` is then relative to the
/// working directory. Throws Error if those inputs differ from the manifest.
LoadedScenario load_scenario(const std::filesystem::path& scenario_file,
                             const std::vector<std::string>& overrides = {});

/// Loads a directory that holds the files of an InputBundle. Reads nothing outside it, except to
/// check the input/ of a run against its manifest. `overrides` apply after those of the bundle.
LoadedScenario load_input_directory(const std::filesystem::path& input_directory,
                                    const std::vector<std::string>& overrides = {});

/// The `epoch_s` of the inputs of `run_directory`, without the cost of generating sites and flows.
TimeNs read_stored_epoch_ns(const std::filesystem::path& run_directory);

}  // namespace orbitwarp
