// The second of a run that most deserves a replay.
#pragma once

#include <optional>
#include <string>

#include "results/summary/run_snapshot.h"

namespace orbitwarp {

struct WorstInterval {
  TimeNs from_ns = 0;
  TimeNs to_ns = 0;
  std::optional<FlowId> flow;
};

/// The whole second with the most saved drops, or else with the longest saved delay. For all
/// traffic, only the epoch with the most drops, or else with the highest mean delay, is searched.
/// Absent for a replay, and if `epochs` is empty.
std::optional<WorstInterval> find_worst_interval(const RunSnapshot& run, EpochRange epochs,
                                                 std::optional<FlowId> flow);

/// The shell command that replays `interval` of the run in `directory`.
std::string format_replay_command(const std::filesystem::path& directory,
                                  const WorstInterval& interval);

}  // namespace orbitwarp
