// The content of a run directory at one committed time.
#pragma once

#include <filesystem>
#include <memory>

#include "results/summary/run_reader.h"

namespace orbitwarp {

/// Stays valid while the run continues: a commit removes statistics objects, but no trace.
struct RunSnapshot {
  explicit RunSnapshot(const std::filesystem::path& run_directory)
      : reader(run_directory), statistics(reader.read_statistics()) {}

  RunReader reader;
  Statistics statistics;
};

/// Starts again if the run commits during the read.
std::shared_ptr<const RunSnapshot> read_run_snapshot(const std::filesystem::path& run_directory);

}  // namespace orbitwarp
