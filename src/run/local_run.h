// Executes a run on this machine, without a cluster, with one copy of its output.
#pragma once

#include <filesystem>

#include "model/scenario/loader.h"
#include "run/branching/parent_run.h"
#include "run/run_options.h"
#include "run/run_status.h"

namespace orbitwarp {

struct LocalRunRequest {
  std::filesystem::path output_directory;
  RunOptions options;
  /// Continues the run in `output_directory`, or starts it if the directory holds none.
  bool resume = false;
  /// Stops the run once the epochs before this one are committed. At most the epoch count.
  std::optional<Epoch> end_epoch;
  /// See MachineJob.
  std::filesystem::path action_file;
  bool retains_agents = false;
  std::optional<std::uint64_t> cut_seed;
  RunStart start{};
};

/// Runs `loaded` on the cores of the caller's affinity mask, and writes stats/ and run.json for
/// what was committed. `observer` is also called after every commit. Returns kFinished, or
/// kCancelled if `observer` or `end_epoch` stopped the run. Throws InputError if the request is
/// refused, and Error if the run fails. The calling program must implement `orbitwarp machine`.
RunStatus run_locally(
    const LoadedScenario& loaded, const LocalRunRequest& request,
    const StatusObserver& observer = [](const RunStatus&) { return true; });

}  // namespace orbitwarp
