#pragma once

#include <span>
#include <string>

#include "tools/compare/metric_results.h"

namespace orbitwarp {

/// The comparison as aligned tables for a terminal.
std::string format_comparison_table(const Comparison& comparison,
                                    std::span<const MetricResult> results);

}  // namespace orbitwarp
