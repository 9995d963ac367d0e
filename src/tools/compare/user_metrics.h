// `compare --metrics FILE`: metrics that a user has computed for each run.
#pragma once

#include <span>

#include "tools/compare/run_metrics.h"

namespace orbitwarp {

/// Adds the values of the CSV file at `path` to `runs`, and returns warnings. Throws InputError.
std::vector<std::string> add_user_metrics(const std::filesystem::path& path,
                                          std::span<RunMetrics> runs);

}  // namespace orbitwarp
