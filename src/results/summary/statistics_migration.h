// Derives from the trace what the statistics objects of model versions 1 to 4 lack.
#pragma once

#include "results/summary/run_reader.h"

namespace orbitwarp {

/// Selects the measured transfers by their start, and counts the bytes after `stop_s` or sets
/// TableStatistics::has_late_bytes to false. The result does not depend on which epochs of the run
/// a later release executed.
void migrate_statistics(const RunReader& reader, Statistics& statistics);

}  // namespace orbitwarp
