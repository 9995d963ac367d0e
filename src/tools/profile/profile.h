// `orbitwarp profile`: where the wall time of a run went. docs/profiling.md describes the output.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "run/profile/run_profile.h"
#include "run/run_status.h"

namespace orbitwarp {

/// Without `profile`, the result has only what `status` tells.
nlohmann::ordered_json describe_profile(const RunStatus& status,
                                        const std::optional<RunProfile>& profile);

/// A run that a release before 0.5.0 stored gives the totals of its run.json.
nlohmann::ordered_json describe_directory_profile(const std::filesystem::path& run_directory);

/// The text for a result of the functions above. Unless `lists_all`, the tables have a selection of
/// the epochs and machines.
std::string format_profile(const nlohmann::ordered_json& description, bool lists_all);

}  // namespace orbitwarp
