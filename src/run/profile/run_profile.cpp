#include "run/profile/run_profile.h"

#include <algorithm>

#include "base/storage/json_fields.h"
#include "base/storage/json_file.h"

namespace orbitwarp {

PhaseTimes summarize_phase(const std::map<std::string, double>& end_times_s) {
  std::vector<std::pair<double, std::string_view>> ends;
  ends.reserve(end_times_s.size());
  for (const auto& [machine, time_s] : end_times_s)
    ends.emplace_back(round_to_microseconds(time_s), machine);
  std::ranges::sort(ends);
  const auto get_time_s = [&](std::size_t percent) {
    return ends[(ends.size() * percent + 99) / 100 - 1].first;
  };
  return {get_time_s(50), get_time_s(90), get_time_s(100), std::string(ends.back().second)};
}

MachineUsages RunProfile::sum_machine_usages() const {
  MachineUsages sums = earlier_machines;
  for (const auto& [name, usage] : machines) sums[name].add_usage(usage);
  return sums;
}

double RunProfile::get_executing_s() const {
  double wall_s = 0;
  for (const auto& [name, usage] : machines) wall_s = std::max(wall_s, usage.wall_s);
  return earlier_wall_s + wall_s;
}

ORBITWARP_DEFINE_JSON_FIELDS(PhaseTimes, half_s, p90_s, all_s, last_machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochPhases, epoch, generation, planning, execution, handoff,
                                   checkpoint, commit, workers, limiting_machine, limiting_cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DroppedCopy, machine, reason, time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GenerationProfile, name, first_epoch, machine_count, start_s,
                                   loading, planning, saved_work_s, committed_packet_events, end_s,
                                   failure, failed_machine, follows_gap, lost_s, mirrors,
                                   dropped_copies)
ORBITWARP_DEFINE_JSON_FIELDS(RunProfile, elapsed_s, simulated_ns, has_time_ranges, generations,
                             omitted_generation_count, omitted_lost_s, earlier_packet_events,
                             epochs, machines, earlier_machines, earlier_wall_s)

std::optional<RunProfile> read_run_profile(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / kProfileFileName;
  if (!exists(path)) return std::nullopt;
  return read_json_file(path, kProfileFormatVersion).get<RunProfile>();
}

}  // namespace orbitwarp
