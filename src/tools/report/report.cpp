#include "tools/report/report.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <memory>
#include <set>

#include "base/errors.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "embedded/report_files.h"
#include "results/summary/run_snapshot.h"
#include "tools/explain/worst_interval.h"
#include "tools/export/export.h"
#include "tools/report/distribution_data.h"
#include "tools/report/execution_data.h"
#include "tools/report/map_data.h"
#include "tools/report/region_data.h"
#include "tools/report/series_data.h"
#include "tools/report/table_data.h"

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
/// The details without frames and the tables together. The tables get at least kMinTableBytes.
constexpr std::size_t kMaxBytesWithoutFrames = 17'000'000;
constexpr std::size_t kMinTableBytes = 4'000'000;
constexpr std::size_t kMaxDataBytes = 19'000'000;

/// A variant with charts and a map.
struct DetailedVariant {
  std::size_t variant_index = 0;
  /// Those with the common seeds. The regions sum them, and the other details show the first.
  std::vector<const RunMetrics*> runs;
  /// Of the first of `runs`.
  std::shared_ptr<const RunSnapshot> snapshot;
  ReportJson details;
  std::map<std::string, std::string> region_names;
  std::vector<MapFrame> frames;
};

/// The runs of `variant` that have one of `seeds`, or all if none has.
std::vector<const RunMetrics*> select_runs(const Variant& variant,
                                           const std::set<std::uint64_t>& seeds) {
  std::vector<const RunMetrics*> runs;
  runs.reserve(variant.runs.size());
  for (const RunMetrics& run : variant.runs) runs.push_back(&run);
  const auto is_excluded = [&](const RunMetrics* run) { return !seeds.contains(run->seed); };
  if (!std::ranges::all_of(runs, is_excluded)) std::erase_if(runs, is_excluded);
  return runs;
}

/// The seeds of the baseline that all `variants` have, apart from those that would leave no seed.
std::set<std::uint64_t> find_common_seeds(const Comparison& comparison,
                                          std::span<const DetailedVariant> variants) {
  std::set<std::uint64_t> seeds;
  for (const RunMetrics& run : comparison.variants[comparison.baseline_index].runs)
    seeds.insert(run.seed);
  for (const DetailedVariant& variant : variants) {
    std::set<std::uint64_t> remaining_seeds;
    for (const RunMetrics& run : comparison.variants[variant.variant_index].runs) {
      if (seeds.contains(run.seed)) remaining_seeds.insert(run.seed);
    }
    if (!remaining_seeds.empty()) seeds = std::move(remaining_seeds);
  }
  return seeds;
}

/// The baseline and the first other variants.
std::vector<DetailedVariant> open_detailed_variants(const Comparison& comparison) {
  std::vector<DetailedVariant> variants(std::min(comparison.variants.size(), kMaxDetailedVariants));
  for (std::size_t index = 0; index < variants.size(); ++index)
    variants[index].variant_index = index;
  variants.back().variant_index = std::max(variants.size() - 1, comparison.baseline_index);
  const std::set<std::uint64_t> seeds = find_common_seeds(comparison, variants);
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    DetailedVariant& variant = variants[index];
    variant.runs = select_runs(comparison.variants[variant.variant_index], seeds);
    variant.snapshot = variant.runs.front()->files->open_snapshot();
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

std::vector<FlowId> select_default_flows(const DetailedVariant& variant) {
  const Scenario& catalog = variant.snapshot->reader.get_catalog();
  const Statistics& statistics = variant.snapshot->statistics;
  std::vector<FlowId> flows = variant.runs.front()->traced_flows;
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

std::size_t compute_max_frame_count(std::span<const DetailedVariant> variants,
                                    std::size_t map_bytes) {
  // Variants with the same orbits and epochs share their satellite positions.
  std::set<std::tuple<std::uint64_t, double, TimeNs, Epoch>> geometries;
  std::size_t frame_bytes = variants.size() * estimate_traffic_bytes();
  for (const DetailedVariant& variant : variants) {
    const Scenario& catalog = variant.snapshot->reader.get_catalog();
    const auto [geometry, is_new] = geometries.emplace(
        hash_bytes(view_range_bytes(catalog.satellites)), catalog.earth_rotation_angle_deg,
        catalog.epoch_ns, variant.snapshot->reader.get_epoch_count());
    if (is_new) frame_bytes += estimate_satellite_bytes(catalog);
  }
  return std::clamp<std::size_t>(map_bytes / frame_bytes, 1, kMaxFrameCount);
}

/// The distributions and series of all traffic, and then of each of the first tables.
ReportJson encode_traffic(const Variant& variant, const RunMetrics& run, const RunReader& reader,
                          std::size_t max_table_count) {
  const Scenario& catalog = reader.get_catalog();
  const std::size_t table_count = std::min(catalog.traffic.size(), max_table_count);
  ReportJson json = encode_distributions(variant, 1 + table_count);
  json[0]["series"] = encode_network_series(run, catalog);
  for (std::size_t index = 0; index < table_count; ++index) {
    json[1 + index].update(encode_table_series(reader, catalog.traffic[index]));
  }
  return json;
}

/// Leaves out those of `flows` that the variant lacks.
ReportJson encode_details(const Variant& variant, const DetailedVariant& detailed,
                          std::vector<FlowId> flows, std::size_t max_table_count,
                          unsigned thread_count) {
  const RunMetrics& run = *detailed.runs.front();
  const RunReader& reader = detailed.snapshot->reader;
  const Statistics& statistics = detailed.snapshot->statistics;
  std::erase_if(flows, [&](FlowId flow) { return flow >= statistics.flows.size(); });
  ReportJson json = {
      {"epoch_ns", reader.get_catalog().epoch_ns},
      {"has_tcp_counts",
       statistics.has_tcp_counts || std::ranges::count(reader.get_catalog().traffic, Protocol::kTcp,
                                                       &TrafficTable::protocol) == 0},
      {"epoch_count", reader.get_epoch_count()},
      {"traffic", encode_traffic(variant, run, reader, max_table_count)},
      {"flows", encode_flows(reader, statistics, flows)},
      {"transmitters",
       encode_worst_transmitters(
           reader, run.interval.value_or(EpochRange{0, reader.get_epoch_count()}), thread_count)},
      {"execution", encode_execution(run, reader.get_catalog())}};
  const EpochRange epochs = run.interval.value_or(EpochRange{0, reader.get_epoch_count()});
  if (const auto interval = find_worst_interval(*detailed.snapshot, epochs, std::nullopt))
    json["replay_command"] = format_replay_command(canonical(run.directory).filename(), *interval);
  // A seed can exceed the integers of JavaScript.
  for (const RunMetrics* summed : detailed.runs)
    json["seeds"].push_back(std::to_string(summed->seed));
  std::vector<ReportJson> paths = encode_paths(reader, flows, run.relay_count, thread_count);
  for (std::size_t i = 0; i < flows.size(); ++i) json["flows"][i]["paths"] = std::move(paths[i]);
  return json;
}

void add_regions(DetailedVariant& detailed) {
  ReportJson& traffic = detailed.details.at("traffic");
  RegionData regions = read_regions(detailed.runs, traffic.size() - 1);
  for (std::size_t i = 0; i < traffic.size(); ++i)
    traffic[i]["regions"] = std::move(regions.rows[i]);
  detailed.region_names = std::move(regions.names);
}

/// Calls `task(variant, thread_count)` for the variants in parallel, which share the threads.
void visit_variants(std::span<DetailedVariant> variants,
                    const std::function<void(DetailedVariant&, unsigned)>& task) {
  unsigned thread_count = count_available_cores();
  for (const DetailedVariant& variant : variants)
    thread_count = std::min(thread_count, variant.snapshot->reader.choose_link_thread_count());
  run_in_parallel(variants.size(), thread_count, [&](std::size_t index, unsigned) {
    task(variants[index], std::max<unsigned>(thread_count / variants.size(), 1));
  });
}

void read_details(const Comparison& comparison, std::span<const FlowId> requested_flows,
                  std::span<DetailedVariant> variants) {
  std::vector<FlowId> flows(requested_flows.begin(), requested_flows.end());
  if (flows.empty()) {
    flows =
        select_default_flows(variants[std::min(comparison.baseline_index, variants.size() - 1)]);
  }
  const std::size_t max_table_count = compute_max_table_count(variants.size());
  visit_variants(variants, [&](DetailedVariant& variant, unsigned thread_count) {
    for (const FlowId flow : requested_flows)
      check_flow_option(variant.snapshot->reader.get_catalog(), flow);
    variant.details = encode_details(comparison.variants[variant.variant_index], variant, flows,
                                     max_table_count, thread_count);
    add_regions(variant);
  });
}

void read_frames(std::span<DetailedVariant> variants, std::size_t map_bytes) {
  const std::size_t max_frame_count = compute_max_frame_count(variants, map_bytes);
  visit_variants(variants, [&](DetailedVariant& variant, unsigned thread_count) {
    variant.frames = read_map_frames(variant.snapshot->reader, max_frame_count, thread_count);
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
  if (variants.front().runs.front()->interval)
    warnings.push_back("The time series, the flows, the regions and the map cover the whole run.");
  const std::size_t max_table_count = compute_max_table_count(variants.size());
  if (std::ranges::any_of(variants, [&](const DetailedVariant& variant) {
        return variant.snapshot->reader.get_catalog().traffic.size() > max_table_count;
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

  std::size_t detail_bytes = 0;
  for (const DetailedVariant& variant : variants)
    detail_bytes += format_json(variant.details).size();
  const auto get_free_bytes = [&](std::size_t limit_bytes, std::size_t table_bytes = 0) {
    return limit_bytes - std::min(limit_bytes, detail_bytes + table_bytes);
  };
  ReportJson report =
      encode_tables(comparison, std::max(get_free_bytes(kMaxBytesWithoutFrames), kMinTableBytes));
  read_frames(variants, std::min({kMaxMapBytes, get_free_bytes(kMaxDetailBytes),
                                  get_free_bytes(kMaxDataBytes, format_json(report).size())}));
  report["scenario"] = encode_scenario(*variants.front().runs.front(),
                                       variants.front().snapshot->reader.get_catalog());
  report["region_size_deg"] = kRegionSizeDeg;
  add_warnings(comparison, variants, report["warnings"]);
  add_details(variants, report);
  return insert_into_template(report);
}

}  // namespace orbitwarp
