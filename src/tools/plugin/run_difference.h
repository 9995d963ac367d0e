#pragma once

#include <optional>
#include <string>

#include "results/summary/run_reader.h"

namespace orbitwarp {

/// Describes the earliest difference between two finished runs of one scenario, with its epoch and
/// node. Returns nothing if their links, saved records, digests and statistics are equal.
std::optional<std::string> find_first_difference(const RunReader& first_run,
                                                 const RunReader& second_run);

}  // namespace orbitwarp
