#include "tools/compare/metric_results.h"

#include <algorithm>

#include "tools/compare/biases.h"

namespace orbitwarp {
namespace {

/// The metrics of a reported group lie in one array.
struct MetricOrder {
  bool operator()(const Metric* left, const Metric* right) const {
    return left->group != right->group ? left->group < right->group : std::less()(left, right);
  }
};

/// The values of one traffic table: by metric, then by variant index.
struct TrafficSamples {
  std::string name;
  std::map<const Metric*, std::vector<SeedValues>, MetricOrder> values;
  bool has_tcp = false;
};

std::vector<TrafficSamples> collect_samples(const std::vector<Variant>& variants) {
  std::vector<TrafficSamples> samples;
  std::map<std::string, std::size_t> traffic_indices;
  for (std::size_t variant_index = 0; variant_index < variants.size(); ++variant_index) {
    for (const RunMetrics& run : variants[variant_index].runs) {
      for (const TrafficMetrics& traffic : run.traffic) {
        const auto [entry, is_new] = traffic_indices.emplace(traffic.name, samples.size());
        if (is_new) samples.push_back({traffic.name});
        samples[entry->second].has_tcp |= traffic.has_tcp;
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
  if (difference->is_always_zero && result.variant->has_identical_runs(baseline))
    return Verdict::kIdenticalRuns;
  if (difference->sample_count == 1) return Verdict::kNoInterval;
  if (!difference->is_significant()) return Verdict::kNotSignificant;
  const bool is_better = result.favors_variant();
  if (result.metric->goal != Goal::kNone && !result.bias)
    return is_better ? Verdict::kBetter : Verdict::kWorse;
  if (result.bias == Bias::kLoss)
    return is_better ? Verdict::kBetterButMoreLoss : Verdict::kWorseButLessLoss;
  if (result.bias == Bias::kInFlight)
    return is_better ? Verdict::kBetterButMoreInFlight : Verdict::kWorseButLessInFlight;
  if (result.bias == Bias::kUnfinishedTransfers || result.bias == Bias::kFewerTransfers)
    return is_better ? Verdict::kBetterButFewerFinished : Verdict::kWorseButMoreFinished;
  if (result.bias == Bias::kNoService)
    return is_better ? Verdict::kBetterButLessService : Verdict::kWorseButMoreService;
  return difference->mean > 0 ? Verdict::kHigher : Verdict::kLower;
}

/// Gives the results of one traffic table their variant's loss, their bias and their verdict.
void classify_results(std::span<MetricResult> results, const Variant& baseline) {
  std::map<const Variant*, ResultsByKey> variant_results;
  for (const MetricResult& result : results)
    variant_results[result.variant][result.metric->key] = &result;
  for (MetricResult& result : results) {
    const ResultsByKey& results_by_key = variant_results[result.variant];
    if (const MetricResult* loss = find_evidence(results_by_key, *result.metric, "loss_percent"))
      result.loss_percent = loss->estimate.mean;
    if (result.variant == &baseline) continue;
    result.bias = result.variant->has_unpaired_start_times(baseline)
                      ? Bias::kStartTime
                      : find_bias(result, results_by_key, variant_results[&baseline]);
    result.verdict = classify_difference(result, baseline);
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
        result.has_tcp = traffic.has_tcp;
        if (index != baseline_index)
          result.difference = estimate_paired_difference(values[index], values[baseline_index]);
        results.push_back(std::move(result));
      }
    }
    classify_results(std::span(results).subspan(first_result), comparison.variants[baseline_index]);
  }
  std::erase_if(results, [](const MetricResult& result) {
    return result.metric->group == MetricGroup::kEvidence;
  });
  return results;
}

}  // namespace orbitwarp
