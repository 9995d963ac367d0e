#include "run/run_status.h"

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "base/storage/json_fields.h"

namespace orbitwarp {
namespace {

constexpr std::array<std::string_view, 7> kStateNames = {
    "queued", "running", "halted", "recovering", "finished", "failed", "cancelled"};

}  // namespace

std::string_view get_state_name(RunState state) {
  return kStateNames.at(static_cast<std::size_t>(state));
}

void to_json(nlohmann::json& json, const RunState& state) { json = get_state_name(state); }

void from_json(const nlohmann::json& json, RunState& state) {
  const auto* const name = std::ranges::find(kStateNames, json.get<std::string>());
  if (name == kStateNames.end()) throw Error("unknown run state {}", json.dump());
  state = static_cast<RunState>(name - kStateNames.begin());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessLocation, node, pid)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MirrorStatus, node, mirror_node, lag_ns)
ORBITWARP_DEFINE_JSON_FIELDS(RunTags, user, label, priority, seed, settings)
ORBITWARP_DEFINE_JSON_FIELDS(RunStatus, id, name, state, reason, committed_ns, simulated_ns,
                             duration_ns, restarts, events_per_s, remaining_wall_s, workers,
                             coordinator, mode, age_s, cores, size_bytes, queue_position,
                             suspensions, user, label, priority, seed, settings, is_output_lost,
                             simulated_s_per_s, limiting_machine, limiting_cause, mirrors)

}  // namespace orbitwarp
