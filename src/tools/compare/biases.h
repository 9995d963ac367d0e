// Finds the differences that a scheme can achieve by being slower or by dropping packets.
#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "tools/compare/metric_results.h"

namespace orbitwarp {

/// The results of one variant for one traffic table, by Metric::key.
using ResultsByKey = std::map<std::string_view, const MetricResult*>;

/// The result with `key` that covers the same packets as `metric`, or null.
const MetricResult* find_evidence(const ResultsByKey& results, const Metric& metric,
                                  std::string_view key);

/// The first of the metric's biases that can explain the difference of `result` from the baseline.
std::optional<Bias> find_bias(const MetricResult& result, const ResultsByKey& variant_results,
                              const ResultsByKey& baseline_results);

}  // namespace orbitwarp
