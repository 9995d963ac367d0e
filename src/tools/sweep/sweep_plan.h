// The runs of a sweep, as sweep.json in its output directory lists them.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/version.h"
#include "run/run_directory.h"
#include "tools/compare/run_metrics.h"

namespace orbitwarp {

struct SweepRun {
  /// The name of the run's directory within the sweep's.
  std::string name;
  /// The run's value of each `--vary` key.
  Settings settings;
  std::uint64_t seed = 0;
  /// All `KEY=VALUE` overrides of the scenario file, including the seed.
  std::vector<std::string> overrides;
  /// A checksum of the input files and the overrides.
  std::string fingerprint;
  /// The result of describe_model_changes for SweepPlan::model_version. Not stored.
  std::string model_changes;
  // Not stored either.
  /// In a branch: the overrides of the scenario that it equals before its time.
  std::vector<std::string> base_overrides{};
  /// In a warm-up: see RunOrigin.
  Epoch fork_epoch = 0;
};

struct SweepPlan {
  /// Random, and constant for the life of the output directory.
  std::string id;
  std::vector<SweepRun> runs;
  /// The latest version that gives the results of `runs`.
  int model_version = kModelVersion;
  /// By SweepRun::name: the id of the run's last submission to a cluster.
  std::map<std::string, std::string> run_ids;
};

/// The SweepRun::fingerprint of the manifest's inputs.
std::string compute_fingerprint(const Manifest& manifest);

/// Absent if the manifest is missing or corrupt. Executing the run then repairs or reports that.
std::optional<Manifest> find_valid_manifest(const std::filesystem::path& run_directory);

/// Returns an empty plan if `directory` holds no sweep.
SweepPlan read_sweep_plan(const std::filesystem::path& directory);

/// One of `runs` that `saved_plan` lists and that a change of the model affects, or null.
const SweepRun* find_outdated_run(const SweepPlan& saved_plan, std::span<const SweepRun> runs);

void write_sweep_plan(const RunDirectory& directory, const SweepPlan& plan);

/// Records `runs` as the sweep of `directory`. Throws InputError if the directory already holds a
/// sweep with a run that is not among them, or another run in the directory of one.
SweepPlan save_sweep_plan(const RunDirectory& directory, std::vector<SweepRun> runs);

}  // namespace orbitwarp
