// The HTML report. web/ holds its page and scripts.
#pragma once

#include <span>
#include <string>

#include "tools/compare/comparison.h"

namespace orbitwarp {

/// The most flows that have a time series and a path in one report.
inline constexpr std::size_t kMaxReportFlows = 8;

/// One self-contained HTML file. If `flows` is empty, it shows the traced flows of the baseline,
/// and a busy flow of each other traffic table. Throws InputError if a run lacks one of `flows`.
std::string render_report(const Comparison& comparison, std::span<const FlowId> flows);

}  // namespace orbitwarp
