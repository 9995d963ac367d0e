#include "tools/compare/metric_results.h"

#include <algorithm>
#include <array>
#include <limits>

namespace orbitwarp {
namespace {

/// The values of one traffic table: by metric, then by variant index.
struct TrafficSamples {
  std::string name;
  std::map<const Metric*, std::vector<SeedValues>> values;
};

std::vector<TrafficSamples> collect_samples(const std::vector<Variant>& variants) {
  std::vector<TrafficSamples> samples;
  std::map<std::string, std::size_t> traffic_indices;
  for (std::size_t variant_index = 0; variant_index < variants.size(); ++variant_index) {
    for (const RunMetrics& run : variants[variant_index].runs) {
      for (const TrafficMetrics& traffic : run.traffic) {
        const auto [entry, is_new] = traffic_indices.emplace(traffic.name, samples.size());
        if (is_new) samples.push_back({traffic.name});
        for (const auto& [metric, value] : traffic.values) {
          std::vector<SeedValues>& variant_values = samples[entry->second].values[metric];
          variant_values.resize(variants.size());
          variant_values[variant_index][run.seed] = value;
        }
      }
    }
  }
  return samples;
}

bool is_omitted(const Metric& metric, const std::vector<SeedValues>& variant_values) {
  if (!metric.is_optional) return false;
  return std::ranges::all_of(variant_values, [](const SeedValues& values) {
    return std::ranges::all_of(values, [](const auto& entry) { return entry.second == 0; });
  });
}

Verdict classify_difference(const MetricResult& result, const Variant& baseline) {
  const std::optional<MeanEstimate>& difference = result.difference;
  if (!difference) return Verdict::kNoCommonSeed;
  if (difference->mean == 0 && difference->half_width.value_or(0) == 0 &&
      result.variant->has_identical_runs(baseline)) {
    return Verdict::kIdenticalRuns;
  }
  if (!difference->half_width) return Verdict::kNoInterval;
  if (!difference->is_significant()) return Verdict::kNotSignificant;
  return (difference->mean > 0) == result.metric->is_higher_better ? Verdict::kBetter
                                                                   : Verdict::kWorse;
}

constexpr double kNever = std::numeric_limits<double>::infinity();

/// The differences of a metric that count as evidence of a bias.
struct EvidenceLimits {
  double if_significant = 0;
  /// With few seeds, even a large difference may not be significant.
  double if_not_significant = kNever;
};

struct Qualification {
  Verdict verdict;
  EvidenceLimits limits{};
};

/// A verdict is qualified if the variant that it favors is the worse one by `evidence_key`.
struct BiasRule {
  Bias bias;
  std::string_view evidence_key;
  Qualification better;
  Qualification worse;
};

/// In percentage points.
constexpr EvidenceLimits kLargeShare = {5, 5};

constexpr std::array<BiasRule, 6> kBiasRules = {{{Bias::kLoss,
                                                  "loss_percent",
                                                  {Verdict::kBetterButMoreLoss, {0, 1}},
                                                  {Verdict::kWorseButLessLoss, kLargeShare}},
                                                 {Bias::kReducedLoad,
                                                  "loss_percent",
                                                  {Verdict::kBetterButMoreLoss, kLargeShare},
                                                  {Verdict::kWorseButLessLoss, kLargeShare}},
                                                 {Bias::kInFlight,
                                                  "in_flight_percent",
                                                  {Verdict::kBetterButMoreInFlight, {0.1, 1}},
                                                  {Verdict::kWorseButLessInFlight, kLargeShare}},
                                                 {Bias::kUnfinishedTransfers,
                                                  "transfers_unfinished_percent",
                                                  {Verdict::kBetterButFewerFinished, {0, 5}},
                                                  {Verdict::kWorseButMoreFinished, kLargeShare}},
                                                 {Bias::kUnfinishedTransfers,
                                                  "transfers",
                                                  {Verdict::kBetterButFewerFinished},
                                                  {Verdict::kWorseButMoreFinished}},
                                                 {Bias::kNoService,
                                                  "time_without_service_s",
                                                  {Verdict::kBetterButLessService},
                                                  {Verdict::kWorseButMoreService}}}};

/// `result` has the verdict kBetter or kWorse.
bool is_biased(const MetricResult& result, const MetricResult& evidence, EvidenceLimits limits) {
  if (!evidence.difference) return false;
  const bool is_increase_adverse =
      (result.verdict == Verdict::kBetter) != evidence.metric->is_higher_better;
  const double adverse_difference =
      is_increase_adverse ? evidence.difference->mean : -evidence.difference->mean;
  return adverse_difference > (evidence.difference->is_significant() ? limits.if_significant
                                                                     : limits.if_not_significant);
}

using ResultsByKey = std::map<std::string_view, const MetricResult*>;

/// The result with `key` that covers the same packets as `metric`, or null.
const MetricResult* find_evidence(const ResultsByKey& results, const Metric& metric,
                                  std::string_view key) {
  auto entry = results.end();
  if (metric.group == MetricGroup::kRoundTrip || metric.group == MetricGroup::kRoundTripLoss)
    entry = results.find(std::string(kRoundTripTrafficPrefix).append(key));
  if (entry == results.end()) entry = results.find(key);
  return entry == results.end() ? nullptr : entry->second;
}

/// Gives the results of one traffic table their variant's loss, and applies kBiasRules.
void qualify_results(std::span<MetricResult> results) {
  std::map<const Variant*, ResultsByKey> variant_results;
  for (const MetricResult& result : results)
    variant_results[result.variant][result.metric->key] = &result;
  for (MetricResult& result : results) {
    const ResultsByKey& results_by_key = variant_results[result.variant];
    if (const MetricResult* loss = find_evidence(results_by_key, *result.metric, "loss_percent"))
      result.loss_percent = loss->estimate.mean;
    if (result.verdict != Verdict::kBetter && result.verdict != Verdict::kWorse) continue;
    for (const BiasRule& rule : kBiasRules) {
      const MetricResult* evidence =
          find_evidence(results_by_key, *result.metric, rule.evidence_key);
      const Qualification& qualification =
          result.verdict == Verdict::kBetter ? rule.better : rule.worse;
      if (evidence == nullptr || std::ranges::count(result.metric->biases, rule.bias) == 0 ||
          !is_biased(result, *evidence, qualification.limits))
        continue;
      result.verdict = qualification.verdict;
      result.bias = rule.bias;
      break;
    }
  }
}

}  // namespace

std::vector<MetricResult> compute_results(const Comparison& comparison,
                                          std::size_t baseline_index) {
  std::vector<MetricResult> results;
  for (const TrafficSamples& traffic : collect_samples(comparison.variants)) {
    const std::size_t first_result = results.size();
    for (const auto& [metric, values] : traffic.values) {
      if (is_omitted(*metric, values)) continue;
      for (std::size_t index = 0; index < values.size(); ++index) {
        if (values[index].empty()) continue;
        MetricResult result{traffic.name, metric, &comparison.variants[index], values[index],
                            estimate_mean(values[index])};
        if (index != baseline_index) {
          result.difference = estimate_paired_difference(values[index], values[baseline_index]);
          result.verdict = classify_difference(result, comparison.variants[baseline_index]);
        }
        results.push_back(std::move(result));
      }
    }
    qualify_results(std::span(results).subspan(first_result));
  }
  return results;
}

}  // namespace orbitwarp
