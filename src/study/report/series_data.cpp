#include "study/report/series_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "results/link_utilization.h"
#include "study/run_files.h"

namespace orbitwarp {
namespace {

/// The least number of packets that a flow is expected to send per point of its series.
constexpr double kPacketsPerPoint = 2;

/// `elapsed_ns` is added to the time over which the point's throughput is averaged.
void add_traffic(TimeSeries& series, TimeNs time_ns, const PacketTotals& packets, double bytes,
                 TimeNs elapsed_ns) {
  series.add_sample("mean_delay_ms", time_ns, packets.get_mean_delay_ms());
  series.add_sample("loss_percent", time_ns, packets.get_loss_percent());
  series.add_sample("delivered_mbps", time_ns, {8 * bytes, 1.0 * elapsed_ns / kMicrosecond});
}

/// A multiple of `output.series_interval_ms`.
TimeNs choose_flow_interval_ns(const Scenario& catalog, const Flow& flow) {
  const TimeNs interval_ns = catalog.output.series_interval_ns;
  if (flow.rate_pps == 0) return interval_ns;
  const double min_ns =
      std::min<double>(kPacketsPerPoint * kSecond / flow.rate_pps, catalog.duration_ns);
  return interval_ns * static_cast<TimeNs>(std::ceil(min_ns / interval_ns));
}

ReportJson encode_flow_series(const RunReader& reader, FlowId flow) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs end_ns = reader.get_manifest().committed_ns;
  TimeSeries series(end_ns, choose_flow_interval_ns(catalog, catalog.flows[flow]));
  for (TimeNs time_ns = 0; time_ns < end_ns; time_ns += series.get_step_ns()) {
    add_traffic(series, time_ns, {}, 0, std::min(series.get_step_ns(), end_ns - time_ns));
  }
  for (Epoch epoch = 0; epoch < reader.get_epoch_count(); ++epoch) {
    auto rows = reader.read_rows<SeriesRecord>({epoch, epoch + 1}, {flow, flow + 1});
    for (; rows.has_row(); rows.advance()) {
      const SeriesRecord& row = rows.get_row();
      const PacketTotals packets = {static_cast<double>(row.packets_delivered),
                                    static_cast<double>(row.packets_dropped),
                                    static_cast<double>(row.delay_sum_ns)};
      add_traffic(series, row.interval * catalog.output.series_interval_ns, packets,
                  row.bytes_delivered, 0);
    }
  }
  return series.encode();
}

/// By index into `flows`. Handovers that a chart could not tell apart are listed once.
std::vector<std::vector<double>> list_handover_times_s(const RunReader& reader,
                                                       std::span<const FlowId> flows) {
  const Scenario& catalog = reader.get_catalog();
  const double min_gap_s =
      encode_seconds(reader.get_manifest().committed_ns / TimeSeries::kMaxPointCount);
  std::vector<std::vector<double>> times_s(flows.size());
  std::vector<NodeId> previous_satellites(catalog.terminals.sites.size(), kNoNode);
  for (Epoch epoch = 0; epoch < reader.get_epoch_count(); ++epoch) {
    std::vector satellites =
        list_serving_satellites(catalog, reader.read_links_without_counters(epoch));
    const auto has_handover = [&](NodeId site) {
      if (catalog.get_node_kind(site) != NodeKind::kTerminal) return false;
      const NodeId from = previous_satellites[site - catalog.get_router_count()];
      const NodeId to = satellites[site - catalog.get_router_count()];
      return from != to && from != kNoNode && to != kNoNode;
    };
    const double time_s = encode_seconds(catalog.get_boundary_ns(epoch));
    for (std::size_t i = 0; i < flows.size(); ++i) {
      const Flow& flow = catalog.flows[flows[i]];
      if (!times_s[i].empty() && time_s - times_s[i].back() < min_gap_s) continue;
      if (has_handover(flow.source) || has_handover(flow.destination)) times_s[i].push_back(time_s);
    }
    previous_satellites = std::move(satellites);
  }
  return times_s;
}

}  // namespace

ReportJson encode_network_series(const RunMetrics& run, const Scenario& catalog) {
  enum Column {
    kStart,
    kEnd,
    kDelivered,
    kDropped,
    kMeanDelay,
    kBytes,
    kHandovers,
    kAcksDelivered,
    kAcksDropped
  };
  TimeSeries series(run.simulated_ns, catalog.epoch_ns);
  const auto add_epoch = [&](std::span<const double> row) {
    const double delivered_count = row[kDelivered] - row[kAcksDelivered];
    const PacketTotals packets = {delivered_count, row[kDropped] - row[kAcksDropped],
                                  delivered_count * row[kMeanDelay]};
    add_traffic(series, row[kStart], packets, row[kBytes], row[kEnd] - row[kStart]);
    series.add_sample("handovers", row[kStart], {row[kHandovers], 1});
  };
  visit_csv_rows(run.directory / "stats/epochs.csv",
                 {"start_ns", "end_ns", "packets_delivered", "packets_dropped", "mean_delay_ns",
                  "bytes_delivered", "handovers", "acks_delivered", "acks_dropped"},
                 add_epoch);
  return series.encode();
}

ReportJson encode_flows(const RunReader& reader, std::span<const FlowId> flows) {
  const Scenario& catalog = reader.get_catalog();
  const std::vector handover_times_s = list_handover_times_s(reader, flows);
  ReportJson json = ReportJson::array();
  for (std::size_t i = 0; i < flows.size(); ++i) {
    const Flow& flow = catalog.flows[flows[i]];
    const TrafficTable& table = catalog.traffic[flow.table];
    const bool has_series = flows[i] - table.first_flow < catalog.output.series_flows;
    json.push_back({{"label", fmt::format("{}, flow {}", table.name, flows[i])},
                    {"source", catalog.get_site(flow.source).name},
                    {"destination", catalog.get_site(flow.destination).name},
                    {"series", has_series ? encode_flow_series(reader, flows[i]) : ReportJson()},
                    {"handover_times_s", handover_times_s[i]}});
  }
  return json;
}

}  // namespace orbitwarp
