#include "parallel/machine/pause_detector.h"

#include <fmt/core.h>

#include <fstream>
#include <optional>
#include <sstream>

#include "base/cgroup_limits.h"

namespace orbitwarp {
namespace {

/// Keeps the samples to a few percent of a core.
constexpr double kSampleIntervalPerProcessS = 2e-3;
constexpr double kMinPauseS = 1;

bool is_frozen_separately(const std::filesystem::path& process_directory) {
  const auto read_cgroups = [](const std::filesystem::path& directory) {
    return (std::ostringstream() << std::ifstream(directory / "cgroup").rdbuf()).str();
  };
  return read_cgroups(process_directory) != read_cgroups("/proc/self") &&
         is_cgroup_frozen(process_directory);
}

/// The counts of context switches, if the process cannot run now.
std::optional<std::string> read_pause(int pid) {
  const std::filesystem::path directory = fmt::format("/proc/{}", pid);
  std::ifstream status(directory / "status");
  char state = 'R';
  std::string switch_counts;
  for (std::string key, value; status >> key >> std::ws && std::getline(status, value);) {
    if (key == "State:") state = value.front();
    if (key.ends_with("ctxt_switches:")) switch_counts += value + " ";
  }
  // The freezer of cgroup version 1 shows as D, and that of version 2 as S.
  const bool is_paused = state == 'T' || state == 't' || state == 'D' ||
                         (state == 'S' && is_frozen_separately(directory));
  return is_paused ? std::optional(switch_counts) : std::nullopt;
}

}  // namespace

void PauseDetector::sample_processes(const std::vector<int>& process_ids) {
  if (sample_stopwatch_.get_elapsed_s() < kSampleIntervalPerProcessS * process_ids.size()) return;
  std::map<int, Pause> pauses;
  for (const int pid : process_ids) {
    const std::optional<std::string> switch_counts = read_pause(pid);
    if (!switch_counts) continue;
    const bool continues = pauses_.contains(pid) && pauses_.at(pid).switch_counts == switch_counts;
    pauses[pid] = continues ? pauses_.at(pid) : Pause{*switch_counts};
  }
  pauses_ = std::move(pauses);
  sample_stopwatch_ = {};
}

std::vector<int> PauseDetector::list_paused_processes() const {
  std::vector<int> process_ids;
  for (const auto& [pid, pause] : pauses_) {
    if (pause.stopwatch.get_elapsed_s() >= kMinPauseS) process_ids.push_back(pid);
  }
  return process_ids;
}

}  // namespace orbitwarp
