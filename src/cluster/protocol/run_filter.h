#pragma once

#include <algorithm>

#include "base/storage/json_fields.h"
#include "run/run_status.h"

namespace orbitwarp {

/// `status` shows this many of the latest runs, and all earlier ones that have not ended.
inline constexpr std::uint32_t kRecentRunCount = 50;

/// Selects the runs that meet all conditions. An empty member is no condition.
struct RunFilter {
  std::string user;
  std::string label;
  /// Alternatives.
  std::vector<RunState> states;

  bool is_empty() const { return user.empty() && label.empty() && states.empty(); }

  bool matches_state(RunState state) const {
    return states.empty() || std::ranges::count(states, state) > 0;
  }

  bool matches_status(const RunStatus& status) const {
    return (user.empty() || user == status.user) && (label.empty() || label == status.label) &&
           matches_state(status.state);
  }

  ORBITWARP_JSON_MEMBERS(RunFilter, user, label, states)
};

}  // namespace orbitwarp
