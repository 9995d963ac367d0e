#include "tools/report/table_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "tools/compare/comparison_export.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxResultsOfAllBaselines = 8000;

/// The results of all variants for one traffic table and metric.
using ResultGroup = std::span<const MetricResult>;

std::vector<ResultGroup> group_results(std::span<const MetricResult> results) {
  std::vector<ResultGroup> groups;
  while (!results.empty()) {
    const auto end = std::ranges::find_if(results, [&](const MetricResult& result) {
      return result.metric != results[0].metric || result.traffic != results[0].traffic;
    });
    groups.emplace_back(results.begin(), end);
    results = results.subspan(groups.back().size());
  }
  return groups;
}

SeedValues select_seeds(SeedValues values, const SeedValues& selection) {
  std::erase_if(values, [&](const auto& entry) { return !selection.contains(entry.first); });
  return values;
}

/// Over the seeds that have a value in all variants of `group`. Empty if there is no such seed.
std::vector<double> compute_common_means(ResultGroup group) {
  SeedValues common = group[0].values;
  for (const MetricResult& result : group) common = select_seeds(std::move(common), result.values);
  std::vector<double> means;
  if (common.empty()) return means;
  for (const MetricResult& result : group)
    means.push_back(estimate_mean(select_seeds(result.values, common)).mean);
  return means;
}

/// False if the metric has no goal, or a Bias favors the variant of `result`.
bool can_be_best(ResultGroup group, const MetricResult& result) {
  if (result.metric->goal == Goal::kNone) return false;
  if (result.verdict != Verdict::kBaseline) return !result.bias;
  return std::ranges::none_of(group,
                              [](const MetricResult& other) { return other.bias.has_value(); });
}

/// The rows of encode_results. Those with the best common mean have `is_best`, unless all are
/// equal. A difference that uses only some of the baseline's seeds has `paired_baseline_mean`.
ReportJson encode_group(ResultGroup group, const Variant& baseline) {
  ReportJson rows = std::move(encode_results(baseline, group).at("results"));
  const auto baseline_result = std::ranges::find(group, &baseline, &MetricResult::variant);
  for (std::size_t index = 0; index < group.size(); ++index) {
    const MetricResult& result = group[index];
    if (!result.difference || result.difference->sample_count == baseline_result->values.size())
      continue;
    rows[index]["paired_baseline_mean"] =
        estimate_mean(select_seeds(baseline_result->values, result.values)).mean;
  }
  const std::vector<double> means = compute_common_means(group);
  if (means.empty()) return rows;
  const auto [min, max] = std::ranges::minmax(means);
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (min < max && means[index] == (group[0].metric->goal == Goal::kHigher ? max : min) &&
        can_be_best(group, group[index]))
      rows[index]["is_best"] = true;
  }
  return rows;
}

/// The groups that fit in `free_bytes`, and at least one, in their order. Subtracts their size.
std::vector<ResultGroup> select_groups(std::vector<ResultGroup> groups, const Variant& baseline,
                                       std::ptrdiff_t& free_bytes) {
  std::ranges::stable_partition(groups, [](ResultGroup group) {
    return group[0].traffic == kAllTraffic && group[0].metric->is_headline;
  });
  std::size_t count = 0;
  for (; count < groups.size(); ++count) {
    free_bytes -= std::ssize(format_json(encode_group(groups[count], baseline)));
    if (free_bytes < 0 && count > 0) break;
  }
  if (count < groups.size()) {
    const std::string partial_traffic = groups[count][0].traffic;
    groups.resize(count);
    if (partial_traffic != kAllTraffic)
      std::erase_if(groups, [&](ResultGroup group) { return group[0].traffic == partial_traffic; });
  }
  std::ranges::sort(groups, {}, &ResultGroup::data);
  return groups;
}

ReportJson encode_groups(std::span<const ResultGroup> groups, const Variant& baseline) {
  ReportJson json = encode_results(baseline, {});
  for (const ResultGroup group : groups) {
    for (ReportJson& row : encode_group(group, baseline)) json["results"].push_back(std::move(row));
  }
  return json;
}

std::string describe_selection(std::span<const ResultGroup> groups) {
  std::set<std::string> names;
  for (const ResultGroup group : groups) names.insert(group[0].traffic);
  return fmt::format(
      "To limit its size, the report has only {}. `orbitwarp compare --format csv` gives all "
      "results.",
      names.size() == 1
          ? fmt::format("{} metrics of all traffic", groups.size())
          : fmt::format("all traffic and the first {} traffic tables", names.size() - 1));
}

}  // namespace

ReportJson encode_tables(const Comparison& comparison, std::size_t max_bytes) {
  constexpr std::array kGoalNames = {"lower", "higher", "none"};
  ReportJson report = encode_comparison(comparison, {});
  std::vector<Metric> metrics(get_metrics().begin(), get_metrics().end());
  std::ranges::copy(*comparison.run_metrics, std::back_inserter(metrics));
  for (const Metric& metric : metrics) {
    if (metric.group == MetricGroup::kEvidence) continue;
    report["metrics"].push_back({{"key", metric.key},
                                 {"label", metric.label},
                                 {"unit", metric.unit},
                                 {"is_delay", metric.group == MetricGroup::kDelay ||
                                                  metric.group == MetricGroup::kRoundTrip},
                                 {"is_application", metric.group == MetricGroup::kApplication},
                                 {"is_headline", metric.is_headline},
                                 {"goal", kGoalNames.at(static_cast<std::size_t>(metric.goal))}});
  }
  auto free_bytes = static_cast<std::ptrdiff_t>(max_bytes) - std::ssize(format_json(report));

  const Variant& baseline = comparison.variants[comparison.baseline_index];
  const std::vector results = compute_results(comparison, comparison.baseline_index);
  const std::vector all_groups = group_results(results);
  const std::vector groups = select_groups(all_groups, baseline, free_bytes);
  report.update(encode_groups(groups, baseline));
  if (groups.size() < all_groups.size()) report["warnings"].push_back(describe_selection(groups));

  report["other_baselines"] = ReportJson::array();
  const std::size_t baseline_count =
      std::min(comparison.variants.size(), kMaxResultsOfAllBaselines / results.size());
  for (std::size_t index = 0; index < baseline_count; ++index) {
    if (index == comparison.baseline_index) continue;
    const std::vector other_results = compute_results(comparison, index);
    ReportJson json = encode_groups(group_results(other_results), comparison.variants[index]);
    free_bytes -= std::ssize(format_json(json));
    if (free_bytes < 0) break;
    report["other_baselines"].push_back(std::move(json));
  }
  return report;
}

}  // namespace orbitwarp
