#include "study/report/statistics_data.h"

#include <cmath>

#include "results/summary_files.h"
#include "study/run_files.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxDistributionCount = 33;

/// Packet counts by the upper bound of their delay bucket.
using DelayCounts = std::map<TimeNs, double>;

/// `histograms` has the indices of RunMetrics::traffic.
void add_delay_counts(const RunMetrics& run, std::vector<DelayCounts>& histograms) {
  // The rows of each traffic table are consecutive, and add up to its delivered packets.
  std::size_t index = 0;
  double remaining_count = 0;
  visit_csv_rows(run.directory / "stats/delay_histogram.csv", {"upper_ns", "packets"},
                 [&](std::span<const double> row) {
                   while (remaining_count == 0) {
                     remaining_count = run.traffic.at(++index).packets_delivered;
                   }
                   histograms.front()[row[0]] += row[1];
                   histograms.at(index)[row[0]] += row[1];
                   remaining_count -= row[1];
                 });
}

/// Keeps a point per 1% of the packets, and in the tail one per 15% of the remaining packets.
ReportJson encode_distribution(const std::string& traffic, const DelayCounts& histogram) {
  double total_count = 0;
  for (const auto& [delay_ns, count] : histogram) total_count += count;
  ReportJson json = {{"traffic", traffic}};
  double remaining_count = total_count;
  double next_remaining_count = total_count;
  for (const auto& [delay_ns, count] : histogram) {
    remaining_count -= count;
    if (remaining_count > next_remaining_count) continue;
    next_remaining_count = std::max(remaining_count - 0.01 * total_count, 0.85 * remaining_count);
    json["delay_ms"].push_back(round_number(1.0 * delay_ns / kMillisecond));
    json["percent_above"].push_back(round_number(100 * remaining_count / total_count));
  }
  return json;
}

/// The longitude and latitude of the south-west corner of the cell that contains `site`.
std::pair<int, int> find_region(const Site& site) {
  const auto round_down = [](double degrees, int limit) {
    return std::min<int>(std::floor(degrees / kRegionSizeDeg) * kRegionSizeDeg,
                         limit - kRegionSizeDeg);
  };
  return {round_down(std::remainder(site.longitude_deg, 360), 180),
          round_down(site.latitude_deg, 90)};
}

Ratio read_optional_sample(const nlohmann::json& value, double unit = 1) {
  return value.is_null() ? Ratio{} : Ratio{value, unit};
}

ReportJson encode_execution_series(const nlohmann::json& epochs, const Scenario& catalog) {
  TimeSeries series(catalog.get_boundary_ns(epochs.size()), catalog.epoch_ns);
  for (const nlohmann::json& epoch : epochs) {
    const TimeNs time_ns = catalog.get_boundary_ns(epoch.at("epoch"));
    for (const char* key : {"events_s", "waiting_s", "planning_s", "handoff_s", "output_s",
                            "checkpoint_s", "load_imbalance", "load_over_least_possible"}) {
      series.add_sample(key, time_ns, read_optional_sample(epoch.at(key)));
    }
    for (const std::string key : {"worker_lookahead", "machine_lookahead"}) {
      series.add_sample(key + "_ms", time_ns,
                        read_optional_sample(epoch.at(key + "_ns"), kMillisecond));
    }
  }
  return series.encode();
}

}  // namespace

ReportJson encode_delay_distributions(const Variant& variant) {
  const std::vector<TrafficMetrics>& traffic = variant.runs.front().traffic;
  std::vector<DelayCounts> histograms(traffic.size());
  for (const RunMetrics& run : variant.runs) add_delay_counts(run, histograms);
  ReportJson json = ReportJson::array();
  for (std::size_t i = 0; i < std::min(traffic.size(), kMaxDistributionCount); ++i) {
    if (!histograms[i].empty()) json.push_back(encode_distribution(traffic[i].name, histograms[i]));
  }
  return json;
}

ReportJson encode_regions(const RunMetrics& run, const Scenario& catalog) {
  std::map<std::pair<int, int>, PacketTotals> regions;
  const auto add_flow = [&](std::span<const double> row) {
    const Flow& flow = catalog.flows.at(row[0]);
    const NodeKind counted_kind = catalog.get_node_kind(std::max(flow.source, flow.destination));
    for (const NodeId site : {flow.source, flow.destination}) {
      if (catalog.get_node_kind(site) != counted_kind) continue;
      PacketTotals& totals = regions[find_region(catalog.get_site(site))];
      totals.delivered_count += row[1];
      totals.dropped_count += row[2];
      totals.delay_sum_ns += row[1] * row[3];
    }
  };
  visit_csv_rows(
      run.directory / "stats/flows.csv",
      {"flow", "measured_packets_delivered", "measured_packets_dropped", "mean_delay_ns"},
      add_flow);

  ReportJson json = ReportJson::array();
  for (const auto& [corner, totals] : regions) {
    json.push_back({{"longitude_deg", corner.first},
                    {"latitude_deg", corner.second},
                    {"loss_percent", totals.get_loss_percent().encode()},
                    {"mean_delay_ms", totals.get_mean_delay_ms().encode()}});
  }
  return json;
}

ReportJson encode_execution(const RunMetrics& run, const Scenario& catalog) {
  ReportJson json;
  visit_json_file(run.directory / "run.json", kRunJsonFormatVersion,
                  [&](const nlohmann::json& execution) {
                    json["series"] = encode_execution_series(execution.at("epochs"), catalog);
                    for (const char* key :
                         {"processes", "machines", "wall_s", "restarts", "migrated_satellites"}) {
                      json[key] = execution.at(key).get<double>();
                    }
                  });
  return json;
}

}  // namespace orbitwarp
