#include "study/report/report.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <memory>
#include <set>

#include "analysis/export.h"
#include "base/errors.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "embedded/report_files.h"
#include "study/comparison_export.h"
#include "study/report/distribution_data.h"
#include "study/report/execution_data.h"
#include "study/report/map_data.h"
#include "study/report/region_data.h"
#include "study/report/series_data.h"

namespace orbitwarp {
namespace {

// These limits keep a report near or below 20 MB, whatever the size and duration of its runs.
constexpr std::size_t kMaxDetailedVariants = 12;
constexpr std::size_t kMaxTablesPerVariant = 32;
constexpr std::size_t kMaxTablesOfAllVariants = 96;
/// The frames of the map get what the other details leave of this, up to kMaxMapBytes.
constexpr std::size_t kMaxDetailBytes = 15'000'000;
constexpr std::size_t kMaxMapBytes = 10'000'000;
constexpr std::size_t kMaxFrameCount = 120;
constexpr std::size_t kMaxResultsOfAllBaselines = 8000;

/// A variant with charts and a map.
struct DetailedVariant {
  std::size_t variant_index = 0;
  /// Reads the variant's first run.
  std::unique_ptr<RunReader> reader;
  ReportJson details;
  std::map<std::string, std::string> region_names;
  std::vector<MapFrame> frames;
};

std::string format_json(const ReportJson& json) {
  return json.dump(-1, ' ', false, ReportJson::error_handler_t::replace);
}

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

/// The flow of `table` with the most deliveries, among those with a series if there are any.
FlowId find_busiest_flow(const Scenario& catalog, const Statistics& statistics,
                         const TrafficTable& table) {
  const auto candidates =
      std::span(statistics.flows)
          .subspan(table.first_flow, std::clamp(catalog.output.series_flows, 1U, table.flow_count));
  const auto busiest = std::ranges::max_element(candidates, {}, [](const FlowStatistics& flow) {
    return std::pair(flow.count_deliveries(), flow.packets_dropped);
  });
  return table.first_flow + (busiest - candidates.begin());
}

std::vector<FlowId> select_default_flows(const RunMetrics& run) {
  const RunReader reader(run.directory);
  const Scenario& catalog = reader.get_catalog();
  const Statistics statistics = reader.read_statistics();
  std::vector<FlowId> flows = run.traced_flows;
  for (const TrafficTable& table : catalog.traffic) {
    const auto is_in_table = [&](FlowId flow) {
      return flow - table.first_flow < table.flow_count;
    };
    if (table.flow_count > 0 && std::ranges::none_of(flows, is_in_table)) {
      flows.push_back(find_busiest_flow(catalog, statistics, table));
    }
  }
  flows.resize(std::min(flows.size(), kMaxReportFlows));
  return flows;
}

std::size_t compute_max_table_count(std::size_t variant_count) {
  return std::min(kMaxTablesPerVariant, kMaxTablesOfAllVariants / variant_count);
}

std::size_t compute_max_frame_count(std::span<const DetailedVariant> variants) {
  // Variants with the same orbits and epochs share their satellite positions.
  std::set<std::tuple<std::uint64_t, double, TimeNs, Epoch>> geometries;
  std::size_t frame_bytes = variants.size() * estimate_traffic_bytes();
  std::size_t detail_bytes = 0;
  for (const DetailedVariant& variant : variants) {
    detail_bytes += format_json(variant.details).size();
    const Scenario& catalog = variant.reader->get_catalog();
    const auto [geometry, is_new] = geometries.emplace(
        hash_bytes(view_range_bytes(catalog.satellites)), catalog.earth_rotation_angle_deg,
        catalog.epoch_ns, variant.reader->get_epoch_count());
    if (is_new) frame_bytes += estimate_satellite_bytes(catalog);
  }
  const std::size_t map_bytes =
      std::min(kMaxDetailBytes - std::min(detail_bytes, kMaxDetailBytes), kMaxMapBytes);
  return std::clamp<std::size_t>(map_bytes / frame_bytes, 1, kMaxFrameCount);
}

/// The distributions and series of all traffic, and then of each of the first tables.
ReportJson encode_traffic(const Variant& variant, const RunReader& reader,
                          std::size_t max_table_count) {
  const Scenario& catalog = reader.get_catalog();
  const std::size_t table_count = std::min(catalog.traffic.size(), max_table_count);
  ReportJson json = encode_distributions(variant, 1 + table_count);
  json[0]["series"] = encode_network_series(variant.runs.front(), catalog);
  for (std::size_t index = 0; index < table_count; ++index) {
    json[1 + index].update(encode_table_series(reader, catalog.traffic[index]));
  }
  return json;
}

/// Leaves out those of `flows` that the variant lacks.
ReportJson encode_details(const Variant& variant, const RunReader& reader,
                          std::vector<FlowId> flows, std::size_t max_table_count) {
  const RunMetrics& run = variant.runs.front();
  const Statistics statistics = reader.read_statistics();
  std::erase_if(flows, [&](FlowId flow) { return flow >= statistics.flows.size(); });
  ReportJson json = {
      {"epoch_ns", reader.get_catalog().epoch_ns},
      {"has_tcp_counts",
       statistics.has_tcp_counts || std::ranges::count(reader.get_catalog().traffic, Protocol::kTcp,
                                                       &TrafficTable::protocol) == 0},
      {"epoch_count", reader.get_epoch_count()},
      {"traffic", encode_traffic(variant, reader, max_table_count)},
      {"flows", encode_flows(reader, statistics, flows)},
      {"transmitters", encode_worst_transmitters(reader)},
      {"execution", encode_execution(run, reader.get_catalog())}};
  std::vector<ReportJson> paths = encode_paths(reader, flows, run.gateways_relay);
  for (std::size_t i = 0; i < flows.size(); ++i) json["flows"][i]["paths"] = std::move(paths[i]);
  return json;
}

void add_regions(const Variant& variant, DetailedVariant& detailed) {
  ReportJson& traffic = detailed.details.at("traffic");
  RegionData regions = read_regions(variant, traffic.size() - 1);
  for (std::size_t i = 0; i < traffic.size(); ++i)
    traffic[i]["regions"] = std::move(regions.rows[i]);
  detailed.region_names = std::move(regions.names);
}

void read_details(const Comparison& comparison, std::span<const FlowId> requested_flows,
                  std::span<DetailedVariant> variants) {
  std::vector<FlowId> flows(requested_flows.begin(), requested_flows.end());
  if (flows.empty()) {
    flows = select_default_flows(comparison.variants[comparison.baseline_index].runs.front());
  }
  const std::size_t max_table_count = compute_max_table_count(variants.size());
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    DetailedVariant& variant = variants[index];
    for (const FlowId flow : requested_flows)
      check_flow_option(variant.reader->get_catalog(), flow);
    variant.details = encode_details(comparison.variants[variant.variant_index], *variant.reader,
                                     flows, max_table_count);
    add_regions(comparison.variants[variant.variant_index], variant);
  });
  const std::size_t max_frame_count = compute_max_frame_count(variants);
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    variants[index].frames = read_map_frames(*variants[index].reader, max_frame_count);
  });
}

/// Stores each distinct set of satellite positions once.
void add_details(std::span<DetailedVariant> variants, ReportJson& report) {
  std::map<std::string_view, std::size_t> position_indices;
  std::map<std::string, std::string> region_names;
  for (DetailedVariant& variant : variants) {
    region_names.merge(variant.region_names);
    for (const MapFrame& frame : variant.frames) {
      const auto [entry, is_new] =
          position_indices.emplace(frame.satellites, position_indices.size());
      if (is_new) report["satellite_positions"].push_back(frame.satellites);
      variant.details["frames"].push_back(
          {{"epoch", frame.epoch},
           {"time_s", encode_seconds(frame.time_ns)},
           {"positions_index", entry->second},
           {"links", frame.links},
           {"peak_utilization_percent", frame.peak_utilization_percent}});
    }
    report["variants"][variant.variant_index]["details"] = std::move(variant.details);
  }
  report["region_names"] = region_names;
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
          {"warmup_s", encode_seconds(catalog.output.warmup_ns)},
          {"duration_s", encode_seconds(run.simulated_ns)}};
}

/// Names what the charts and the map leave out.
void add_warnings(const Comparison& comparison, std::span<const DetailedVariant> variants,
                  ReportJson& warnings) {
  if (variants.size() < comparison.variants.size()) {
    warnings.push_back(
        fmt::format("The charts and the map show {} of the {} variants. To see others, compare "
                    "only their runs.",
                    variants.size(), comparison.variants.size()));
  }
  const std::size_t max_table_count = compute_max_table_count(variants.size());
  if (std::ranges::any_of(variants, [&](const DetailedVariant& variant) {
        return variant.reader->get_catalog().traffic.size() > max_table_count;
      })) {
    warnings.push_back(fmt::format(
        "Only the first {} traffic tables have their own distributions, time series and regions.",
        max_table_count));
  }
  if (std::ranges::any_of(variants, [](const DetailedVariant& variant) {
        return !variant.details.at("has_tcp_counts").get<bool>();
      })) {
    warnings.push_back(
        "Runs of version 0.1.0 have no RTT distribution for TCP, and their delay and loss include "
        "TCP's ACKs.");
  }
}

std::string insert_into_template(const ReportJson& report) {
  std::string data = format_json(report);
  // Without a literal '<', no name can end the script element that holds the data.
  boost::replace_all(data, "<", "\\u003c");
  return boost::replace_first_copy(std::string(get_report_files().at("report.html")),
                                   "{{report_data}}", data);
}

}  // namespace

std::string render_report(const Comparison& comparison, std::span<const FlowId> flows) {
  std::vector<DetailedVariant> variants = open_detailed_variants(comparison);
  read_details(comparison, flows, variants);

  ReportJson report = encode_tables(comparison);
  report["scenario"] = encode_scenario(comparison.variants.front().runs.front(),
                                       variants.front().reader->get_catalog());
  report["region_size_deg"] = kRegionSizeDeg;
  add_warnings(comparison, variants, report["warnings"]);
  add_details(variants, report);
  return insert_into_template(report);
}

}  // namespace orbitwarp
