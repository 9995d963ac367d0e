#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "run/branching/parent_run.h"
#include "run/run_options.h"
#include "run/run_tags.h"

namespace orbitwarp {

inline constexpr std::uint32_t kMaxSweepRuns = 10'000;

struct SweepRequest {
  std::filesystem::path scenario_file;
  /// The `KEY=VALUE` arguments of `--set`.
  std::vector<std::string> overrides;
  /// The `KEY=V1,V2,...` arguments of `--vary`.
  std::vector<std::string> variations;
  /// If it is set, the runs are branches at this time: of `parent`, whose directory is then
  /// `scenario_file`, or else of one warm-up per seed.
  std::optional<TimeNs> at_ns;
  std::shared_ptr<const ParentRun> parent;
  /// Each variant runs with this many consecutive seeds, starting with the scenario's.
  std::uint32_t seed_count = 1;
  std::filesystem::path output_directory;
  RunOptions run_options;
  /// Only a cluster reads them.
  RunTags tags;
  /// If empty, the sweep runs on this machine.
  std::filesystem::path cluster_file;
  /// The most runs at a time. Absent: as many as the machine or the cluster can execute.
  std::optional<std::uint32_t> job_count;
  /// Polled from several threads. The sweep stops once it returns true.
  std::function<bool()> is_interrupted;
};

}  // namespace orbitwarp
