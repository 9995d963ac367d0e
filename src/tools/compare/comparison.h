// Groups runs into variants: the runs of a variant differ only in their seed.
#pragma once

#include <string>
#include <vector>

#include "tools/compare/run_metrics.h"

namespace orbitwarp {

struct Variant {
  /// "A", "B", ..., "Z", "AA", ...
  std::string id;
  /// A short form of `settings`.
  std::string label;
  /// The values of Comparison::varied_keys.
  Settings settings;
  /// Not empty, and sorted by seed. The seeds are distinct.
  std::vector<RunMetrics> runs;

  /// True if the variants have a seed in common, and equal digests for every such seed.
  bool has_identical_runs(const Variant& other) const;
  /// True if only one of the variants has a random start time. The interval of their difference
  /// then lacks the variance of the other's orbits.
  bool has_unpaired_start_times(const Variant& other) const;
};

struct ComparisonOptions {
  /// Variant ids or `KEY=VALUE` settings. The baseline is the first variant that matches them all.
  std::vector<std::string> baseline_selectors;
  bool allow_unfinished = false;
};

struct Comparison {
  /// The keys of the settings that differ between variants.
  std::vector<std::string> varied_keys;
  /// The part of `varied_keys` that labels and the printed table show. It separates all variants.
  std::vector<std::string> label_keys;
  /// In the order of their first runs.
  std::vector<Variant> variants;
  std::size_t baseline_index = 0;
  /// The metrics that the runs define, in the order of their first appearance.
  std::shared_ptr<const std::vector<Metric>> run_metrics{};
  /// What limits the validity of the comparison.
  std::vector<std::string> warnings;
};

/// Throws InputError if no run has statistics, if a change of the model lies between two runs and
/// affects the older one, or if no variant matches the baseline selectors.
/// Without `allow_unfinished`, it also throws unless all runs are finished, or all are unfinished
/// at the same simulated time.
Comparison group_runs(std::vector<RunMetrics> runs, const ComparisonOptions& options);

}  // namespace orbitwarp
