#include "tools/sweep/sweep.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "results/summary/summary_files.h"
#include "run/run_directory.h"
#include "tools/compare/compare.h"
#include "tools/compare/run_files.h"
#include "tools/sweep/executors.h"
#include "tools/sweep/expansion.h"
#include "tools/sweep/sweep_branches.h"

namespace orbitwarp {
namespace {

constexpr const char* kReportFileName = "report.html";

/// A run writes its summary after all of its other files.
bool is_run_finished(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / kSummaryPath;
  if (!exists(path) || !find_valid_manifest(run_directory)) return false;
  bool is_finished = false;
  try {
    visit_json_file(path, kSummaryFormatVersion,
                    [&](const nlohmann::json& summary) { is_finished = summary.at("finished"); });
  } catch (const InputError&) {
    // Resuming or fetching the run rewrites a corrupt summary.
  }
  return is_finished;
}

/// Throws InputError if a `--vary` of a table would discard an earlier one of a key in that table.
void check_variation_order(const std::vector<std::string>& variations) {
  std::vector<std::string> earlier_keys;
  for (const std::string& argument : variations) {
    const std::string key = parse_variation(argument).key;
    for (const std::string& earlier_key : earlier_keys) {
      if (!earlier_key.starts_with(key + '.')) continue;
      throw InputError("--vary {0} replaces the table of --vary {1}; give --vary {0} first", key,
                       earlier_key);
    }
    earlier_keys.push_back(key);
  }
}

/// Throws InputError if a new sweep would overwrite a file, or take another run for its own.
void check_directory_unused(const std::filesystem::path& directory,
                            std::span<const SweepRun> runs) {
  std::vector<std::string> names = {kManifestFileName, kReportFileName};
  for (const SweepRun& run : runs) names.push_back(run.name);
  for (const std::string& name : names) {
    if (!exists(symlink_status(directory / name))) continue;
    throw InputError("{} holds no sweep, but already has {}; choose another --output",
                     directory.string(), name);
  }
}

/// Throws InputError if executing the unfinished `runs` would mix the results of two models.
void check_model_unchanged(const std::filesystem::path& directory, const SweepPlan& saved_plan,
                           std::span<const SweepRun> runs) {
  const SweepRun* outdated = find_outdated_run(saved_plan, runs);
  const auto is_finished = [&](const SweepRun& run) {
    return is_run_finished(directory / run.name);
  };
  if (outdated == nullptr || std::ranges::all_of(runs, is_finished)) return;
  throw InputError(
      "cannot continue the sweep in {}: its run {} has {}. The saved runs stay readable; choose "
      "another --output",
      directory.string(), outdated->name, outdated->model_changes);
}

std::vector<SweepRun> list_unfinished_runs(const std::filesystem::path& directory,
                                           std::vector<SweepRun> runs) {
  std::erase_if(runs, [&](const SweepRun& run) { return is_run_finished(directory / run.name); });
  return runs;
}

/// Throws Error if another process takes over `directory`.
void execute_unfinished_runs(SweepRequest request, const RunDirectory& directory,
                             const SweepPlan& plan) {
  request.is_interrupted = [&directory, is_stop_requested = request.is_interrupted] {
    return is_stop_requested() || directory.get_lock().is_fenced();
  };
  const auto execute_runs = [&](const std::vector<SweepRun>& all_runs) {
    const std::vector<SweepRun> runs = list_unfinished_runs(request.output_directory, all_runs);
    SweepProgress progress(all_runs.size(), all_runs.size() - runs.size());
    if (runs.empty()) return;
    if (request.cluster_file.empty()) return execute_runs_locally(request, runs, progress);
    execute_runs_on_cluster(request, directory, plan, runs, progress);
  };
  if (const std::vector warmups =
          list_warmups(request, list_unfinished_runs(request.output_directory, plan.runs));
      !warmups.empty())
    execute_runs(warmups);
  execute_runs(plan.runs);
  directory.get_lock().check_ownership();
}

}  // namespace

void run_sweep(const SweepRequest& request) {
  const std::filesystem::path& directory = request.output_directory;
  check_variation_order(request.variations);
  std::vector<SweepRun> runs = expand_sweep(request, read_sweep_plan(directory));
  // Before the lock, which writes to the directory.
  if (read_sweep_plan(directory).runs.empty()) check_directory_unused(directory, runs);
  const RunDirectory locked_directory(directory);
  const SweepPlan saved_plan = read_sweep_plan(directory);
  check_model_unchanged(directory, saved_plan, runs);
  if (!request.cluster_file.empty())
    check_runs_fit_cluster(request, saved_plan, list_unfinished_runs(directory, runs));
  const SweepPlan plan = save_sweep_plan(locked_directory, std::move(runs));

  execute_unfinished_runs(request, locked_directory, plan);
  if (request.is_interrupted()) {
    throw Error("the sweep was interrupted{}; repeat the command to continue",
                request.cluster_file.empty() ? "" : ", but its submitted runs stay on the cluster");
  }

  CompareRequest comparison{.report_file = directory / kReportFileName,
                            .locked_directory = &locked_directory};
  std::vector<std::string> failed_names;
  for (const SweepRun& run : plan.runs) {
    if (is_run_finished(directory / run.name)) {
      comparison.paths.push_back(directory / run.name);
    } else {
      failed_names.push_back(run.name);
      comparison.warnings.push_back(run.name + " failed and is left out");
    }
  }
  if (!comparison.paths.empty()) compare_runs(comparison);
  if (!failed_names.empty()) {
    throw Error("{} of {} runs failed: {}; repeat the command to try them again",
                failed_names.size(), plan.runs.size(), fmt::join(failed_names, ", "));
  }
}

}  // namespace orbitwarp
