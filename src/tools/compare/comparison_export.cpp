#include "tools/compare/comparison_export.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "results/summary/csv_writer.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr std::array kVerdictNames = {"baseline",
                                      "better",
                                      "worse",
                                      "better_but_more_loss",
                                      "worse_but_less_loss",
                                      "better_but_more_in_flight",
                                      "worse_but_less_in_flight",
                                      "better_but_fewer_finished",
                                      "worse_but_more_finished",
                                      "better_but_less_service",
                                      "worse_but_more_service",
                                      "higher",
                                      "lower",
                                      "not_significant",
                                      "identical_runs",
                                      "no_interval",
                                      "no_common_seed"};
static_assert(kVerdictNames.size() == static_cast<std::size_t>(Verdict::kNoCommonSeed) + 1);

/// Adds the columns `name`, `name`_low and `name`_high.
void add_estimate(Json& row, const std::string& name, const std::optional<MeanEstimate>& estimate) {
  row[name] = estimate ? Json(estimate->mean) : Json();
  for (const auto& [suffix, sign] : {std::pair("_low", -1), std::pair("_high", 1)}) {
    Json& bound = row[name + suffix];
    if (estimate && estimate->half_width) bound = estimate->mean + sign * *estimate->half_width;
  }
}

Json encode_row(const MetricResult& result) {
  Json row = {{"traffic", result.traffic},
              {"metric", result.metric->key},
              {"variant", result.variant->id},
              {"label", result.variant->label},
              {"seed_count", result.estimate.sample_count}};
  add_estimate(row, "mean", result.estimate);
  row["loss_percent"] = result.loss_percent ? Json(*result.loss_percent) : Json();
  row["pair_count"] = result.difference ? result.difference->sample_count : 0;
  add_estimate(row, "difference", result.difference);
  row["verdict"] = kVerdictNames.at(static_cast<std::size_t>(result.verdict));
  return row;
}

Json encode_variant(const Variant& variant) {
  Json json = {{"id", variant.id}, {"label", variant.label}, {"settings", variant.settings}};
  for (const RunMetrics& run : variant.runs) {
    json["runs"].push_back({{"directory", run.directory.string()},
                            {"seed", run.seed},
                            {"start_time_s", 1.0 * run.start_time_ns.value_or(0) / kSecond},
                            {"finished", run.is_finished()},
                            {"simulated_ns", run.simulated_ns},
                            {"digest", run.digest}});
  }
  return json;
}

std::string format_csv_field(const Json& value) {
  if (value.is_string()) return CsvWriter::format_fields(value.get<std::string>());
  return value.is_null() ? "" : value.dump();
}

}  // namespace

Json encode_results(const Variant& baseline, std::span<const MetricResult> results) {
  Json rows = Json::array();
  for (const MetricResult& result : results) rows.push_back(encode_row(result));
  return {{"baseline", baseline.id}, {"results", std::move(rows)}};
}

Json encode_comparison(const Comparison& comparison, std::span<const MetricResult> results) {
  Json json = {{"format_version", kFormatVersion},
               {"warnings", comparison.warnings},
               {"varied_settings", comparison.varied_keys}};
  for (const Variant& variant : comparison.variants) {
    json["variants"].push_back(encode_variant(variant));
  }
  json.update(encode_results(comparison.variants[comparison.baseline_index], results));
  return json;
}

std::string format_comparison_json(const Comparison& comparison,
                                   std::span<const MetricResult> results) {
  Json json = encode_comparison(comparison, results);
  for (std::size_t index = 0; index < results.size(); ++index) {
    Json& values = json["results"][index]["seed_values"];
    for (const auto& [seed, value] : results[index].values) values[std::to_string(seed)] = value;
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_comparison_csv(std::span<const MetricResult> results) {
  std::string text;
  for (const MetricResult& result : results) {
    Json row = encode_row(result);
    row.update(Json(result.variant->settings));
    std::vector<std::string> names;
    std::vector<std::string> fields;
    for (const auto& item : row.items()) {
      names.push_back(CsvWriter::format_fields(item.key()));
      fields.push_back(format_csv_field(item.value()));
    }
    if (text.empty()) text = fmt::format("{}\n", fmt::join(names, ","));
    text += fmt::format("{}\n", fmt::join(fields, ","));
  }
  return text;
}

}  // namespace orbitwarp
