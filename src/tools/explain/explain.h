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
  /// The most entries of each ranked list.
  std::size_t max_entry_count = 5;
};

/// Throws InputError if the flow does not exist.
nlohmann::ordered_json explain_run(const RunSnapshot& run, const ExplainOptions& options);

/// The result of explain_run as text for a terminal.
std::string format_explanation(const nlohmann::ordered_json& explanation);

}  // namespace orbitwarp
