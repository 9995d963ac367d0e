#include "study/report/report.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <memory>
#include <set>

#include "base/errors.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "embedded/report_files.h"
#include "study/comparison_export.h"
#include "study/report/map_data.h"
#include "study/report/series_data.h"
#include "study/report/statistics_data.h"

namespace orbitwarp {
namespace {

// These limits keep a report below 20 MB, whatever the size and duration of its runs.
constexpr std::size_t kMaxDetailedVariants = 12;
constexpr std::size_t kMaxMapBytes = 10'000'000;
constexpr std::size_t kMaxFrameCount = 120;
constexpr std::size_t kMaxResultsOfAllBaselines = 8000;

/// A variant with charts and a map.
struct DetailedVariant {
  std::size_t variant_index = 0;
  /// Reads the variant's first run.
  std::unique_ptr<RunReader> reader;
  ReportJson details;
  std::vector<MapFrame> frames;
};

/// The baseline and the first other variants.
std::vector<DetailedVariant> open_detailed_variants(const Comparison& comparison) {
  std::vector<DetailedVariant> variants(std::min(comparison.variants.size(), kMaxDetailedVariants));
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    const std::size_t variant_index =
        index + 1 == variants.size() ? std::max(index, comparison.baseline_index) : index;
    const RunMetrics& run = comparison.variants[variant_index].runs.front();
    variants[index] = {variant_index, std::make_unique<RunReader>(run.directory)};
  });
  return variants;
}

std::vector<FlowId> select_flows(const Scenario& catalog, std::span<const FlowId> requested_flows) {
  for (const FlowId flow : requested_flows) {
    if (flow >= catalog.flows.size()) {
      throw InputError("--flow {} is out of range: the run has {} flows", flow,
                       catalog.flows.size());
    }
  }
  if (!requested_flows.empty()) return {requested_flows.begin(), requested_flows.end()};
  std::vector<FlowId> flows;
  for (const TrafficTable& table : catalog.traffic) {
    if (table.flow_count > 0 && flows.size() < kMaxReportFlows) flows.push_back(table.first_flow);
  }
  return flows;
}

std::size_t compute_max_frame_count(std::span<const DetailedVariant> variants) {
  // Variants with the same orbits and epochs share their satellite positions.
  std::set<std::tuple<std::uint64_t, double, TimeNs, Epoch>> geometries;
  std::size_t frame_bytes = variants.size() * estimate_traffic_bytes();
  for (const DetailedVariant& variant : variants) {
    const Scenario& catalog = variant.reader->get_catalog();
    const auto [geometry, is_new] = geometries.emplace(
        hash_bytes(view_range_bytes(catalog.satellites)), catalog.earth_rotation_angle_deg,
        catalog.epoch_ns, variant.reader->get_epoch_count());
    if (is_new) frame_bytes += estimate_satellite_bytes(catalog);
  }
  return std::min(kMaxMapBytes / frame_bytes, kMaxFrameCount);
}

void read_details(const Variant& variant, std::span<const FlowId> requested_flows,
                  std::size_t max_frame_count, DetailedVariant& detailed) {
  const RunMetrics& run = variant.runs.front();
  const Scenario& catalog = detailed.reader->get_catalog();
  const std::vector<FlowId> flows = select_flows(catalog, requested_flows);
  detailed.details = {{"delay_distributions", encode_delay_distributions(variant)},
                      {"series", encode_network_series(run, catalog)},
                      {"flows", encode_flows(*detailed.reader, flows)},
                      {"regions", encode_regions(run, catalog)},
                      {"execution", encode_execution(run, catalog)}};
  detailed.frames = read_map_frames(*detailed.reader, flows, max_frame_count);
}

/// Stores each distinct set of satellite positions once.
void add_details(std::span<DetailedVariant> variants, ReportJson& report) {
  std::map<std::string_view, std::size_t> position_indices;
  for (DetailedVariant& variant : variants) {
    for (const MapFrame& frame : variant.frames) {
      const auto [entry, is_new] =
          position_indices.emplace(frame.satellites, position_indices.size());
      if (is_new) report["satellite_positions"].push_back(frame.satellites);
      variant.details["frames"].push_back(
          {{"epoch", frame.epoch},
           {"time_s", encode_seconds(frame.time_ns)},
           {"positions_index", entry->second},
           {"links", frame.links},
           {"peak_utilization_percent", frame.peak_utilization_percent},
           {"paths", frame.paths}});
    }
    report["variants"][variant.variant_index]["details"] = std::move(variant.details);
  }
}

/// The comparison, with the results against as many other baselines as the size limit allows.
ReportJson encode_tables(const Comparison& comparison) {
  const std::vector results = compute_results(comparison, comparison.baseline_index);
  ReportJson report = encode_comparison(comparison, results);
  report["other_baselines"] = ReportJson::array();
  const std::size_t baseline_count =
      std::min(comparison.variants.size(), kMaxResultsOfAllBaselines / results.size());
  for (std::size_t index = 0; index < baseline_count; ++index) {
    if (index == comparison.baseline_index) continue;
    report["other_baselines"].push_back(
        encode_results(comparison.variants[index], compute_results(comparison, index)));
  }
  for (const Metric& metric : get_metrics()) {
    report["metrics"].push_back({{"key", metric.key},
                                 {"label", metric.label},
                                 {"unit", metric.unit},
                                 {"is_delay", metric.group == MetricGroup::kDelay ||
                                                  metric.group == MetricGroup::kRoundTrip},
                                 {"is_headline", metric.is_headline},
                                 {"is_higher_better", metric.is_higher_better}});
  }
  return report;
}

ReportJson encode_scenario(const RunMetrics& run, const Scenario& catalog) {
  return {{"name", run.scenario_name},
          {"satellites", catalog.get_satellite_count()},
          {"gateways", catalog.gateways.sites.size()},
          {"terminals", catalog.terminals.sites.size()},
          {"flows", catalog.flows.size()},
          {"duration_s", encode_seconds(run.simulated_ns)}};
}

std::string insert_into_template(const ReportJson& report) {
  std::string data = report.dump(-1, ' ', false, ReportJson::error_handler_t::replace);
  // Without a literal '<', no name can end the script element that holds the data.
  boost::replace_all(data, "<", "\\u003c");
  return boost::replace_first_copy(std::string(get_report_files().at("report.html")),
                                   "{{report_data}}", data);
}

}  // namespace

std::string render_report(const Comparison& comparison, std::span<const FlowId> flows) {
  std::vector<DetailedVariant> variants = open_detailed_variants(comparison);
  const std::size_t max_frame_count = compute_max_frame_count(variants);
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    read_details(comparison.variants[variants[index].variant_index], flows, max_frame_count,
                 variants[index]);
  });

  ReportJson report = encode_tables(comparison);
  report["scenario"] = encode_scenario(comparison.variants.front().runs.front(),
                                       variants.front().reader->get_catalog());
  report["region_size_deg"] = kRegionSizeDeg;
  add_details(variants, report);
  if (variants.size() < comparison.variants.size()) {
    report["warnings"].push_back(
        fmt::format("The charts and the map show {} of the {} variants. To see others, compare "
                    "only their runs.",
                    variants.size(), comparison.variants.size()));
  }
  return insert_into_template(report);
}

}  // namespace orbitwarp
