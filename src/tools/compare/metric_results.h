// The rows of a comparison: each metric of each variant, against a baseline.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/compare/comparison.h"
#include "tools/compare/mean_estimate.h"

namespace orbitwarp {

enum class Verdict : std::uint8_t {
  kBaseline,
  kBetter,
  kWorse,
  // A significant difference that a Bias may have caused.
  kBetterButMoreLoss,
  kWorseButLessLoss,
  kBetterButMoreInFlight,
  kWorseButLessInFlight,
  kBetterButFewerFinished,
  kWorseButMoreFinished,
  kBetterButLessService,
  kWorseButMoreService,
  // A significant difference that a scheme can achieve by being slower or by dropping.
  kHigher,
  kLower,
  kNotSignificant,
  /// Every common seed gives the same packets, and the same value.
  kIdenticalRuns,
  /// The variants have one seed in common.
  kNoInterval,
  /// No seed has a value in both variants.
  kNoCommonSeed,
};

struct MetricResult {
  std::string traffic;
  const Metric* metric = nullptr;
  const Variant* variant = nullptr;
  SeedValues values;
  MeanEstimate estimate;
  /// The variant's mean loss for the same traffic: for a round-trip time, only ping and TCP.
  std::optional<double> loss_percent;
  /// The variant minus the baseline. Absent for kBaseline and kNoCommonSeed.
  std::optional<MeanEstimate> difference;
  Verdict verdict = Verdict::kBaseline;
  /// What can explain `difference`, whether or not that is significant.
  std::optional<Bias> bias;
  /// True if the traffic includes TCP flows.
  bool has_tcp = false;

  /// False if the baseline has the better mean, or there is no `difference`.
  bool favors_variant() const {
    return difference &&
           (metric->goal == Goal::kHigher ? difference->mean > 0 : difference->mean < 0);
  }
};

/// Ordered by traffic, metric and variant, without the combinations that have no value, and without
/// the loss reasons and transfer counts that are 0 in every run. The results point into
/// `comparison`.
std::vector<MetricResult> compute_results(const Comparison& comparison, std::size_t baseline_index);

}  // namespace orbitwarp
