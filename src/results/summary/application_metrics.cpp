#include "results/summary/application_metrics.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "results/statistics/delivery_gaps.h"
#include "results/summary/csv_writer.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

/// Keeps the precision of the records.
std::optional<double> round_value(std::optional<double> value) {
  return value ? std::optional(std::round(*value * 1e6) / 1e6) : std::nullopt;
}

/// The columns of the applications' metrics. Tables share those with equal names.
struct MetricColumns {
  explicit MetricColumns(const Scenario& catalog) {
    std::map<std::string, std::size_t> columns_by_key;
    for (const TrafficTable& table : catalog.traffic) {
      auto& metrics = metrics_by_table.emplace_back();
      for (const MetricDescription& metric : table.get_metrics()) {
        const auto [entry, is_new] =
            columns_by_key.emplace(get_flow_metric_key(metric), keys.size());
        if (is_new) keys.push_back(entry->first);
        metrics.emplace(entry->second, metrics.size());
      }
    }
  }

  std::vector<std::string> keys;
  /// By table, then by column: the index of the metric.
  std::vector<std::map<std::size_t, std::size_t>> metrics_by_table;
};

}  // namespace

std::string get_flow_metric_key(const MetricDescription& metric) {
  return metric.kind == MetricKind::kDuration ? metric.name + "_mean_ms" : metric.name;
}

std::string get_flow_metric_label(const MetricDescription& metric) {
  return metric.kind == MetricKind::kDuration ? "Mean " + metric.label : metric.label;
}

Json describe_application(const TrafficTable& table, const IntervalTotals& totals) {
  constexpr std::array kGoalNames = {"lower", "higher", "none"};
  Json metrics = Json::array();
  for (std::size_t index = 0; index < totals.metrics.size(); ++index) {
    const MetricDescription& metric = table.get_metrics()[index];
    const auto add_value = [&](const std::string& key, const std::string& label,
                               std::optional<double> value) {
      metrics.push_back({{"name", key},
                         {"value", value ? Json(*round_value(value)) : Json()},
                         {"label", label},
                         {"goal", kGoalNames.at(static_cast<std::size_t>(metric.goal))}});
    };
    add_value(get_flow_metric_key(metric), get_flow_metric_label(metric),
              compute_metric_value(metric.kind, totals.metrics[index]));
    if (metric.kind != MetricKind::kDuration) continue;
    const Histogram& durations = totals.get_durations(index);
    for (const unsigned percent : {50, 95, 99}) {
      std::optional<double> value_ms;
      if (!durations.counts.empty()) value_ms = durations.compute_quantile_ns(percent, 100) / 1e6;
      add_value(fmt::format("{}_p{}_ms", metric.name, percent),
                fmt::format("p{} {}", percent, metric.label), value_ms);
    }
  }
  return {{"name", table.application.value().name.value}, {"metrics", std::move(metrics)}};
}

Bytes format_flow_metrics(const Scenario& catalog, const Statistics& statistics, TimeNs end_ns) {
  const auto has_rows = [](const TrafficTable& table) {
    return table.application || table.measures_delivery_gaps;
  };
  if (std::ranges::none_of(catalog.traffic, has_rows)) return {};
  const MetricColumns columns(catalog);
  const FlowMetricLayout layout(catalog);
  const std::vector<TimeNs> gaps_ns = find_longest_gaps(catalog, statistics, end_ns);
  const auto append_row = [&](FlowId flow, Bytes& text) {
    const std::size_t table = catalog.flows[flow].table;
    if (!has_rows(catalog.traffic[table])) return;
    const bool has_gap = !gaps_ns.empty() && gaps_ns[flow] >= 0;
    text += CsvWriter::format_fields(flow, catalog.traffic[table].name,
                                     has_gap ? std::optional(gaps_ns[flow]) : std::nullopt);
    std::size_t column_count = 0;
    for (const auto& [column, metric] : columns.metrics_by_table[table]) {
      text.append(column + 1 - std::exchange(column_count, column + 1), ',');
      text += CsvWriter::format_fields(
          round_value(compute_metric_value(catalog.traffic[table].get_metrics()[metric].kind,
                                           layout.get_sum(statistics, table, flow, metric))));
    }
    text.append(columns.keys.size() - column_count, ',') += '\n';
  };

  constexpr std::size_t kFlowsPerPart = 8192;
  std::vector<Bytes> parts(catalog.flows.size() / kFlowsPerPart + 1);
  run_in_parallel(parts.size(), count_available_cores(), [&](std::size_t part, unsigned) {
    const FlowId end_flow = std::min((part + 1) * kFlowsPerPart, catalog.flows.size());
    for (FlowId flow = part * kFlowsPerPart; flow < end_flow; ++flow) append_row(flow, parts[part]);
  });
  Bytes text = "flow,traffic,longest_gap_ns";
  for (const std::string& key : columns.keys) text += ',' + key;
  text += '\n';
  for (Bytes& part : parts) text += std::exchange(part, {});
  return text;
}

}  // namespace orbitwarp
