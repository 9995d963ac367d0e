// A comparison for other programs. docs/comparing.md describes the keys and columns.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "tools/compare/metric_results.h"

namespace orbitwarp {

/// An object with the keys `baseline` and `results`.
nlohmann::ordered_json encode_results(const Variant& baseline,
                                      std::span<const MetricResult> results);

/// The keys of encode_results, with the variants, the metrics and the warnings.
nlohmann::ordered_json encode_comparison(const Comparison& comparison,
                                         std::span<const MetricResult> results);

/// The object of encode_comparison, with the value of each seed in each result.
std::string format_comparison_json(const Comparison& comparison,
                                   std::span<const MetricResult> results);

/// One row per result, followed by the settings of its variant. `results` must not be empty.
std::string format_comparison_csv(std::span<const MetricResult> results);

}  // namespace orbitwarp
