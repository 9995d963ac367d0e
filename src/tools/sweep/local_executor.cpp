#include <algorithm>
#include <set>

#include "base/available_memory.h"
#include "base/parallel.h"
#include "model/estimate/route_profile.h"
#include "run/local_run.h"
#include "run/run_directory.h"
#include "tools/sweep/core_pool.h"
#include "tools/sweep/executors.h"
#include "tools/sweep/expansion.h"
#include "tools/sweep/sweep_branches.h"

namespace orbitwarp {
namespace {

/// Independent runs never wait for each other, so by default each core executes a run of its own,
/// as far as the memory allows.
unsigned choose_job_count(const SweepRequest& request, std::span<const SweepRun> runs) {
  const RunOptions& options = request.run_options;
  std::uint64_t job_count = count_available_cores() /
                            options.process_count.value_or(std::max(options.time_range_count, 1U));
  const std::uint64_t available_bytes = get_available_memory_bytes();
  std::set<Settings> variants;
  for (const SweepRun& run : runs) {
    if (!variants.insert(run.settings).second) continue;
    const RunEstimate estimate =
        estimate_run_without_plugins(load_sweep_run(request, run).scenario);
    job_count = std::min(
        job_count, available_bytes / estimate.get_memory_bytes(options.process_count.value_or(1)));
  }
  return std::max<unsigned>(job_count, 1);
}

/// A fetch of an unfinished run has no checkpoint, so the run starts again.
void discard_partial_fetch(const std::filesystem::path& run_directory,
                           const LoadedScenario& loaded) {
  if (!find_valid_manifest(run_directory)) return;
  const RunDirectory directory(run_directory);
  const Manifest saved = read_manifest(run_directory);
  Manifest initial = create_initial_manifest(loaded);
  if (saved.is_finished() || !saved.checkpoints.empty() || saved.inputs != initial.inputs) return;
  initial.execution = {.processes = 1, .machines = 1, .restarts = saved.execution.restarts};
  directory.commit_manifest(initial);
}

void execute_run(const SweepRequest& request, const SweepRun& run, SweepProgress& progress) {
  const auto observe_status = [&](const RunStatus& status) {
    progress.record_status(run, status);
    return !request.is_interrupted();
  };
  try {
    const LoadedScenario loaded = load_sweep_run(request, run);
    const LocalRunRequest run_request{.output_directory = request.output_directory / run.name,
                                      .options = request.run_options,
                                      .resume = true,
                                      .start = find_sweep_start(request, run, loaded)};
    discard_partial_fetch(run_request.output_directory, loaded);
    const RunStatus status = run_locally(loaded, run_request, observe_status);
    if (status.state == RunState::kFinished) progress.record_success(run);
  } catch (const std::exception& error) {
    progress.record_failure(run, error.what());
  }
}

}  // namespace

void execute_runs_locally(const SweepRequest& request, std::span<const SweepRun> runs,
                          SweepProgress& progress) {
  const unsigned job_count = request.job_count.value_or(choose_job_count(request, runs));
  run_on_disjoint_cores(runs.size(), job_count, [&](std::size_t index) {
    if (!request.is_interrupted()) execute_run(request, runs[index], progress);
  });
}

}  // namespace orbitwarp
