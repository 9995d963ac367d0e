#pragma once

#include <span>

#include "run/run_status.h"

namespace orbitwarp {

/// A header and one line for each run of a cluster. `durability` is as for format_progress.
std::string format_status_table(std::span<const RunStatus> statuses, std::string_view durability);

}  // namespace orbitwarp
