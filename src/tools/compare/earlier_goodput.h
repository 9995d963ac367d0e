// Keeps the definitions of goodput of different releases apart.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "tools/compare/run_metrics.h"

namespace orbitwarp {

/// If all `runs` have stored their goodput in the same earlier format version, they get those
/// values. Otherwise a run keeps only values of the current definition. Returns warnings.
std::vector<std::string> unify_goodput_definitions(std::span<RunMetrics> runs);

}  // namespace orbitwarp
