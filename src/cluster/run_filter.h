#pragma once

#include <algorithm>

#include "run/run_status.h"
#include "storage/json_fields.h"

namespace orbitwarp {

/// Selects the runs that meet all conditions. An empty member is no condition.
struct RunFilter {
  std::string user;
  std::string label;
  /// Alternatives.
  std::vector<RunState> states;

  bool is_empty() const { return user.empty() && label.empty() && states.empty(); }

  bool matches_status(const RunStatus& status) const {
    return (user.empty() || user == status.user) && (label.empty() || label == status.label) &&
           (states.empty() || std::ranges::count(states, status.state) > 0);
  }

  ORBITWARP_JSON_MEMBERS(RunFilter, user, label, states)
};

}  // namespace orbitwarp
