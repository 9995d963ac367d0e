#include "tools/compare/comparison_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text_table.h"

namespace orbitwarp {
namespace {

using Row = std::vector<std::string>;

/// The results of one traffic table within a section, by variant and metric.
struct TrafficResults {
  std::string name;
  std::map<const Variant*, std::map<const Metric*, const MetricResult*>> results;
};

/// Fixed-point notation with at least `digit_count` significant digits.
std::string format_number(double value, int digit_count) {
  if (value == 0) return "0";
  int decimal_count = digit_count - 1;
  double magnitude = std::abs(value);
  for (; magnitude >= 10 && decimal_count > 0; --decimal_count) magnitude /= 10;
  for (; magnitude < 1; ++decimal_count) magnitude *= 10;
  return fmt::format("{:.{}f}", value, decimal_count);
}

std::string format_mean(const MetricResult& result) {
  return format_number(result.estimate.mean, 4);
}

/// Uses as many digits as it takes for the printed numbers to agree with is_significant().
std::string format_interval(const MeanEstimate& estimate) {
  std::string mean = format_number(estimate.mean, 3);
  if (!estimate.half_width) return mean;
  std::string half_width = format_number(*estimate.half_width, 2);
  for (int digit_count = 3;
       (std::abs(std::stod(mean)) > std::stod(half_width)) != estimate.is_significant();
       ++digit_count) {
    mean = format_number(estimate.mean, digit_count);
    half_width = format_number(*estimate.half_width, digit_count);
  }
  return mean + " +-" + half_width;
}

bool is_neutral(const MetricResult& result) {
  return result.verdict == Verdict::kHigher || result.verdict == Verdict::kLower;
}

bool is_qualified(const MetricResult& result) {
  return result.bias && result.difference && result.difference->is_significant() &&
         !is_neutral(result);
}

std::string format_difference(const MetricResult& result) {
  if (!result.difference) return "unpaired";
  if (result.verdict == Verdict::kIdenticalRuns) return "identical runs";
  std::string text = (result.difference->mean > 0 ? "+" : "") + format_interval(*result.difference);
  if (result.verdict == Verdict::kNotSignificant) text += " ~";
  if (result.verdict == Verdict::kNoInterval) text += " ?";
  if (is_qualified(result)) text += " !";
  if (is_neutral(result)) text += " *";
  return text;
}

std::string format_variants(const Comparison& comparison) {
  std::vector<Row> rows = {{"variant", "seeds"}};
  std::ranges::copy(comparison.label_keys, std::back_inserter(rows.front()));
  for (const Variant& variant : comparison.variants) {
    Row& row = rows.emplace_back(Row{variant.id, std::to_string(variant.runs.size())});
    for (const std::string& key : comparison.label_keys) row.push_back(variant.settings.at(key));
  }
  rows[1 + comparison.baseline_index].front() += " (baseline)";
  return "Variants\n" + align_columns(rows, rows.front().size());
}

/// The metrics of `groups` that have a result.
std::set<const Metric*> select_columns(std::span<const MetricResult> results,
                                       const std::set<MetricGroup>& groups) {
  std::set<const Metric*> columns;
  for (const MetricResult& result : results) {
    if (groups.contains(result.metric->group)) columns.insert(result.metric);
  }
  return columns;
}

std::vector<TrafficResults> group_by_traffic(std::span<const MetricResult> results,
                                             const std::set<const Metric*>& columns) {
  std::vector<TrafficResults> groups;
  for (const MetricResult& result : results) {
    if (!columns.contains(result.metric)) continue;
    if (groups.empty() || groups.back().name != result.traffic) groups.push_back({result.traffic});
    groups.back().results[result.variant][result.metric] = &result;
  }
  return groups;
}

std::string format_section(std::string_view title, const std::set<MetricGroup>& groups,
                           std::span<const MetricResult> results, const Variant& baseline) {
  const std::set<const Metric*> columns = select_columns(results, groups);
  if (columns.empty()) return "";
  std::vector<Row> rows = {{"traffic", "variant"}};
  for (const Metric* metric : columns) rows.front().push_back(metric->key);

  for (const TrafficResults& traffic : group_by_traffic(results, columns)) {
    const auto add_row = [&](const std::string& label, const auto& cells, auto format_cell) {
      Row& row = rows.emplace_back(Row{"", label});
      for (const Metric* metric : columns) {
        row.push_back(cells.contains(metric) ? format_cell(*cells.at(metric)) : "-");
      }
    };
    const std::size_t first_row = rows.size();
    for (const auto& [variant, cells] : traffic.results) add_row(variant->id, cells, format_mean);
    for (const auto& [variant, cells] : traffic.results) {
      if (variant != &baseline)
        add_row(variant->id + " - " + baseline.id, cells, format_difference);
    }
    rows[first_row].front() = traffic.name;
  }
  return fmt::format("\n{}\n{}", title, align_columns(rows, 2));
}

/// One section for the traffic tables with the same metrics of `group`.
std::string format_sections(std::string_view title, MetricGroup group,
                            std::span<const MetricResult> results, const Variant& baseline) {
  std::map<std::string, std::set<const Metric*>> columns_by_traffic;
  for (const MetricResult& result : results) {
    if (result.metric->group == group) columns_by_traffic[result.traffic].insert(result.metric);
  }
  std::map<std::set<const Metric*>, std::vector<MetricResult>> sections;
  for (const MetricResult& result : results) {
    if (result.metric->group == group)
      sections[columns_by_traffic[result.traffic]].push_back(result);
  }
  std::string text;
  for (const auto& [columns, section] : sections)
    text += format_section(title, {group}, section, baseline);
  return text;
}

std::string format_legend(std::span<const MetricResult> results) {
  std::string text = "\nValues are means over seeds.\n";
  const auto has_interval = [](const MetricResult& result) {
    return result.difference && result.difference->half_width;
  };
  if (std::ranges::any_of(results, has_interval)) {
    text += "Differences are paired by seed, +- the half-width of their 95% confidence interval.\n";
  }
  const auto explain_verdict = [&](Verdict verdict, std::string_view line) {
    if (std::ranges::count(results, verdict, &MetricResult::verdict) > 0) text += line;
  };
  explain_verdict(Verdict::kNotSignificant, "~: not significant, since the interval includes 0.\n");
  const auto explain_bias = [&](Bias bias, std::string_view cause) {
    const auto has_bias = [&](const MetricResult& result) {
      return is_qualified(result) && result.bias == bias;
    };
    if (std::ranges::any_of(results, has_bias))
      text += fmt::format("!: the variant with the lower value {}.\n", cause);
  };
  explain_bias(Bias::kLoss, "has more loss, and dropped packets have no delay");
  explain_bias(Bias::kInFlight, "has more packets in flight, which count as neither late nor lost");
  explain_bias(Bias::kUnfinishedTransfers,
               "finishes fewer transfers, and unfinished ones have no time");
  explain_bias(Bias::kNoService, "has more time without service, in which no handover occurs");
  explain_bias(Bias::kFewerTransfers, "finishes fewer transfers");
  if (std::ranges::any_of(results, is_neutral))
    text +=
        "*: neither better nor worse, since being slower, dropping or another start time can cause "
        "it.\n";
  explain_verdict(
      Verdict::kIdenticalRuns,
      "identical runs: every packet has the same path and times. A warning gives the cause.\n");
  explain_verdict(Verdict::kNoInterval,
                  "?: one seed gives no interval, so the difference may be due to chance.\n");
  explain_verdict(Verdict::kNoCommonSeed, "unpaired: no seed has a value in both variants.\n");
  return text;
}

}  // namespace

std::string format_comparison_table(const Comparison& comparison,
                                    std::span<const MetricResult> results) {
  using enum MetricGroup;
  const Variant& baseline = comparison.variants[comparison.baseline_index];
  return format_variants(comparison) +
         format_sections("Application", kApplication, results, baseline) +
         format_section("One-way delay and loss", {kDelay, kLoss, kInFlight}, results, baseline) +
         format_section("Round-trip time (RTT) of ping and TCP", {kRoundTrip, kRoundTripLoss},
                        results, baseline) +
         format_section("Loss by reason", {kLossReason}, results, baseline) +
         format_section("Goodput and reordering", {kDelivery}, results, baseline) +
         format_section("TCP transfers", {kTransfer}, results, baseline) +
         format_section("Network", {kNetwork}, results, baseline) +
         format_sections("Subscribers", kSubscriber, results, baseline) +
         format_section("Your metrics", {kUser}, results, baseline) + format_legend(results);
}

}  // namespace orbitwarp
