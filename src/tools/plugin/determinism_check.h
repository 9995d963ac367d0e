// `orbitwarp plugin test`: finds schemes whose result depends on the layout or on restarts.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "run/run_status.h"

namespace orbitwarp {

struct DeterminismCheckRequest {
  std::filesystem::path scenario_file;
  /// The KEY=VALUE arguments of --set. They take precedence over `epoch_count`.
  std::vector<std::string> overrides;
  Epoch epoch_count = 6;
};

/// Runs the first epochs of the scenario on several layouts, in a temporary directory, with
/// progress on standard error. Throws Error, with the first epoch and node, if two results differ.
/// `observer` can interrupt the runs.
void check_determinism(const DeterminismCheckRequest& request, const StatusObserver& observer);

}  // namespace orbitwarp
