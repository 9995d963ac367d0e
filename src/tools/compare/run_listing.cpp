#include "tools/compare/run_listing.h"

#include <set>

#include "base/errors.h"
#include "run/run_directory.h"
#include "tools/sweep/sweep_plan.h"

namespace orbitwarp {
namespace {

using std::filesystem::path;

bool is_sweep_directory(const path& directory) { return exists(directory / kSweepPlanFileName); }

/// `visited_parents` ends a cycle of symbolic links.
void collect_runs(const path& directory, std::set<path>& visited_parents, std::vector<path>& runs) {
  if (is_run_directory(directory) && !is_sweep_directory(directory))
    return runs.push_back(directory);
  if (!visited_parents.insert(canonical(directory)).second) return;
  std::set<path> other_children(std::filesystem::directory_iterator(directory), {});
  for (const SweepRun& run : read_sweep_plan(directory).runs) {
    runs.push_back(directory / run.name);
    other_children.erase(runs.back());
  }
  // Releases up to 0.3.0 could write a run into the directory of a sweep.
  if (is_run_directory(directory)) runs.push_back(directory);
  for (const path& child : other_children) {
    if (is_run_directory(child) || is_sweep_directory(child))
      collect_runs(child, visited_parents, runs);
  }
}

}  // namespace

bool is_run_directory(const path& directory) { return exists(directory / kManifestFileName); }

std::vector<path> list_run_directories(const path& directory) {
  if (!is_directory(directory)) throw InputError("{} is not a directory", directory.string());
  std::set<path> visited_parents;
  std::vector<path> runs;
  collect_runs(directory, visited_parents, runs);
  if (runs.empty())
    throw InputError("{} is neither a run directory nor the parent of one", directory.string());
  return runs;
}

}  // namespace orbitwarp
