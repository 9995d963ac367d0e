// Where the wall time of a run went. Its size does not grow with the length of the run.
//
// All times are seconds from the start of the run, on the clock of the process that coordinates it.
#pragma once

#include <filesystem>
#include <vector>

#include "orbitwarp/types.h"
#include "run/profile/bottleneck.h"
#include "run/profile/machine_recorder.h"

namespace orbitwarp {

inline constexpr const char* kProfileFileName = "timings.json";
inline constexpr int kProfileFormatVersion = 1;

/// When half, 90% and all of the machines had finished a phase.
struct PhaseTimes {
  double half_s = 0;
  double p90_s = 0;
  double all_s = 0;
  std::string last_machine;
};

/// `end_times_s` is by machine name, and not empty.
PhaseTimes summarize_phase(const std::map<std::string, double>& end_times_s);

struct EpochPhases {
  Epoch epoch = 0;
  /// An index of all generations of the profile, including omitted ones.
  std::uint32_t generation = 0;
  PhaseTimes planning;
  PhaseTimes execution;
  PhaseTimes handoff;
  // The remaining members describe the segment that contains the epoch.
  /// Its objects were on the machine's disk.
  PhaseTimes checkpoint;
  /// They were saved: on a cluster, copied to a second machine.
  PhaseTimes commit;
  /// The sum over all workers.
  CategoryTimes workers;
  std::string limiting_machine;
  std::string limiting_cause;
};

struct GenerationProfile {
  /// MachineJob::generation.
  std::string name;
  Epoch first_epoch = 0;
  std::uint32_t machine_count = 0;
  double start_s = 0;
  /// Absent until every machine has finished the phase.
  std::optional<PhaseTimes> loading;
  std::optional<PhaseTimes> planning;
  /// When the last epoch that it committed had been executed.
  std::optional<double> saved_work_s;
  std::uint64_t committed_packet_events = 0;
  std::optional<double> end_s;
  /// Empty unless it ended by a failure.
  std::string failure;
  std::string failed_machine;
  /// No process coordinated the run for an unknown time before `start_s`, and the work after the
  /// previous commit is unknown too.
  bool follows_gap = false;
  /// From the end of the last work that the previous generation kept to this one's first event.
  double lost_s = 0;
  /// By the name of a machine: that of its mirror, at the start.
  std::map<std::string, std::string> mirrors{};
  std::vector<DroppedCopy> dropped_copies{};
};

struct RunProfile {
  double elapsed_s = 0;
  TimeNs simulated_ns = 0;
  /// Then the machines also execute events that are discarded, or that follow `simulated_ns`.
  bool has_time_ranges = false;
  /// The first generation and the latest ones.
  std::vector<GenerationProfile> generations;
  std::uint32_t omitted_generation_count = 0;
  double omitted_lost_s = 0;
  /// Committed by all generations but the last.
  std::uint64_t earlier_packet_events = 0;
  /// The committed epochs; of a long run, evenly spaced ones.
  std::vector<EpochPhases> epochs;
  /// The usage in the last generation, and in all before it.
  MachineUsages machines;
  MachineUsages earlier_machines;
  /// For which `earlier_machines` executed the run.
  double earlier_wall_s = 0;

  /// Over all generations.
  MachineUsages sum_machine_usages() const;
  /// The wall time in which machine processes existed.
  double get_executing_s() const;
};

void to_json(nlohmann::json& json, const PhaseTimes& times);
void to_json(nlohmann::json& json, const RunProfile& profile);
void from_json(const nlohmann::json& json, RunProfile& profile);

/// Absent if the run was stored by a release before 0.5.0. Throws Error if the file is corrupt.
std::optional<RunProfile> read_run_profile(const std::filesystem::path& run_directory);

}  // namespace orbitwarp
