// `orbitwarp explain`: what accounts for the loss and the queueing. docs/explaining.md describes
// it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "results/summary/run_snapshot.h"

namespace orbitwarp {

struct ExplainOptions {
  /// Empty for all traffic.
  std::optional<FlowId> flow;
  /// Selects the epochs that overlap [from_ns, to_ns).
  TimeNs from_ns = 0;
  TimeNs to_ns = kInfiniteTime;
  /// The most entries of each ranked list.
  std::size_t max_entry_count = 5;
};

/// Throws InputError if the flow does not exist, or the interval has no committed epoch.
nlohmann::ordered_json explain_run(const RunSnapshot& run, const ExplainOptions& options);

/// The result of explain_run for `run_directory`, as text for a terminal.
std::string format_explanation(const nlohmann::ordered_json& explanation,
                               const std::filesystem::path& run_directory);

}  // namespace orbitwarp
