// The metrics that come from the counters of each flow. docs/comparing.md defines them.
#pragma once

#include <span>

#include "results/summary/run_snapshot.h"
#include "tools/compare/run_metrics.h"

namespace orbitwarp {

/// Parses the values of --region. Throws InputError.
std::vector<NamedRegion> parse_named_regions(std::span<const std::string> texts);

/// Adds the worst subscribers and the fairness to each traffic table of `run`, and appends each
/// table's subscribers in each of `regions` to `run.traffic`.
void add_subscriber_metrics(const RunSnapshot& snapshot, std::span<const NamedRegion> regions,
                            RunMetrics& run);

}  // namespace orbitwarp
