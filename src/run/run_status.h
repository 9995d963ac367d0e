// What a user sees of a run, on this machine or on a cluster.
#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/storage/manifest.h"
#include "orbitwarp/types.h"
#include "run/run_tags.h"

namespace orbitwarp {

enum class RunState : std::uint8_t {
  kQueued,
  kRunning,
  kHalted,
  kRecovering,
  kFinished,
  kFailed,
  kCancelled,
};

struct ProcessLocation {
  std::string node;
  int pid = 0;
};

/// A machine of which both copies are running.
struct MirrorStatus {
  std::string node;
  std::string mirror_node;
  /// The simulated time by which `mirror_node` is behind. Negative if it is ahead.
  TimeNs lag_ns = 0;
};

struct RunStatus {
  std::string id;
  /// The name of the scenario.
  std::string name;
  RunState state = RunState::kQueued;
  /// Why the run is queued, halted, recovering or failed.
  std::string reason;
  /// Output before this time is durable. It never decreases.
  TimeNs committed_ns = 0;
  /// Every worker has passed this time. It decreases when the run replays.
  TimeNs simulated_ns = 0;
  TimeNs duration_ns = 0;
  std::uint32_t restarts = 0;
  /// Packet events per wall-clock second, over the last few seconds.
  double events_per_s = 0;
  /// Simulated seconds per wall-clock second, in the same interval.
  std::optional<double> simulated_s_per_s;
  std::optional<double> remaining_wall_s;
  /// The Bottleneck of the last few seconds. Empty unless the run is running.
  std::string limiting_machine;
  std::string limiting_cause;
  std::vector<ProcessLocation> workers;
  std::optional<ProcessLocation> coordinator;
  ExecutionMode mode = ExecutionMode::kPartitioned;

  // Only a cluster sets the remaining members.
  /// These five are the run's RunTags.
  std::string user;
  std::string label;
  std::int32_t priority = 0;
  std::optional<std::uint64_t> seed;
  std::map<std::string, std::string> settings;
  /// The wall time since the submission.
  std::optional<std::int64_t> age_s;
  /// The cores that the run holds now.
  std::int64_t cores = 0;
  /// One copy of what is saved.
  std::optional<std::uint64_t> size_bytes;
  /// Of a run that waits, from 1.
  std::optional<std::uint32_t> queue_position;
  /// How often the scheduler has stopped the run at a checkpoint, to preempt or resize it.
  std::uint32_t suspensions = 0;
  /// The output before `committed_ns` has lost all copies, and cannot be recomputed.
  bool is_output_lost = false;
  std::vector<MirrorStatus> mirrors{};

  bool has_ended() const { return state >= RunState::kFinished; }
};

/// Called at least twice a second while the run is healthy. Returning false ends the operation that
/// calls it.
using StatusObserver = std::function<bool(const RunStatus&)>;

std::string_view get_state_name(RunState state);

void to_json(nlohmann::json& json, const RunState& state);
void from_json(const nlohmann::json& json, RunState& state);
void to_json(nlohmann::json& json, const RunStatus& status);
void from_json(const nlohmann::json& json, RunStatus& status);

}  // namespace orbitwarp
