#include "tools/report/series_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "results/summary/link_utilization.h"
#include "tools/compare/run_files.h"

namespace orbitwarp {
namespace {

/// The least number of packets that a flow is expected to send per point of its series.
constexpr double kPacketsPerPoint = 2;

/// `elapsed_ns` is added to the time over which the point's rates are averaged. If the drops of
/// `packets` include ACKs, which its deliveries do not, they give a rate instead of a loss.
void add_traffic(TimeSeries& series, TimeNs time_ns, const PacketTotals& packets, double bytes,
                 TimeNs elapsed_ns, bool drops_include_acks = false) {
  series.add_sample("mean_delay_ms", time_ns, packets.get_mean_delay_ms());
  series.add_sample("delivered_mbps", time_ns, {8 * bytes, 1.0 * elapsed_ns / kMicrosecond});
  if (drops_include_acks) {
    series.add_sample("drops_per_s", time_ns, {packets.dropped_count, encode_seconds(elapsed_ns)});
  } else {
    series.add_sample("loss_percent", time_ns, packets.get_loss_percent());
  }
}

template <typename Row>
void visit_rows(const RunReader& reader, FlowRange flows, auto visit_row) {
  for (Epoch epoch = 0; epoch < reader.get_epoch_count(); ++epoch) {
    auto rows = reader.read_rows<Row>({epoch, epoch + 1}, flows);
    for (; rows.has_row(); rows.advance()) visit_row(epoch, rows.get_row());
  }
}

/// A multiple of `output.series_interval_ms`.
TimeNs choose_flow_interval_ns(const Scenario& catalog, const Flow& flow) {
  const TimeNs interval_ns = catalog.output.series_interval_ns;
  if (flow.rate_pps == 0) return interval_ns;
  const double min_ns =
      std::min<double>(kPacketsPerPoint * kSecond / flow.rate_pps, catalog.duration_ns);
  return interval_ns * static_cast<TimeNs>(std::ceil(min_ns / interval_ns));
}

/// The series of `flows` together, which belong to one traffic table. Null if they have no rows.
ReportJson encode_series(const RunReader& reader, FlowRange flows, TimeNs interval_ns) {
  const Scenario& catalog = reader.get_catalog();
  const bool is_tcp = catalog.traffic[catalog.flows[flows.first].table].protocol == Protocol::kTcp;
  const TimeNs end_ns = reader.get_manifest().committed_ns;
  TimeSeries series(end_ns, interval_ns);
  for (TimeNs time_ns = 0; time_ns < end_ns; time_ns += series.get_step_ns()) {
    add_traffic(series, time_ns, {}, 0, std::min(series.get_step_ns(), end_ns - time_ns), is_tcp);
  }
  bool has_rows = false;
  visit_rows<SeriesRecord>(reader, flows, [&](Epoch epoch, const SeriesRecord& row) {
    const PacketTotals packets = {static_cast<double>(row.packets_delivered),
                                  static_cast<double>(row.packets_dropped),
                                  static_cast<double>(row.delay_sum_ns)};
    // An interval that spans a boundary has a row in each epoch.
    const auto time_ns = std::max<TimeNs>(row.interval * catalog.output.series_interval_ns,
                                          catalog.get_boundary_ns(epoch));
    add_traffic(series, time_ns, packets, row.bytes_delivered, 0, is_tcp);
    has_rows = true;
  });
  if (!has_rows) return {};
  visit_rows<RttRecord>(reader, flows, [&](Epoch /*epoch*/, const RttRecord& row) {
    series.add_sample("ping_rtt_ms", row.sent_ns + row.rtt_ns, {1.0 * row.rtt_ns, kMillisecond});
  });
  visit_rows<TcpSampleRecord>(reader, flows, [&](Epoch /*epoch*/, const TcpSampleRecord& row) {
    if (row.smoothed_rtt_ns == 0) return;
    series.add_sample("tcp_rtt_ms", row.time_ns, {1.0 * row.smoothed_rtt_ns, kMillisecond});
  });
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
        list_serving_satellites(catalog, reader.read_links_without_cells(epoch));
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
  run.files->visit_epoch_rows(
      {"start_ns", "end_ns", "packets_delivered", "packets_dropped", "mean_delay_ns",
       "bytes_delivered", "handovers", "acks_delivered", "acks_dropped"},
      add_epoch);
  return series.encode();
}

ReportJson encode_table_series(const RunReader& reader, const TrafficTable& table) {
  const Scenario& catalog = reader.get_catalog();
  const FlowId flow_count = std::min(table.flow_count, catalog.output.series_flows);
  ReportJson json = {{"flow_count", table.flow_count}, {"series_flow_count", flow_count}};
  if (flow_count == 0) return json;
  json["series"] =
      encode_series(reader, {table.first_flow, table.first_flow + flow_count}, catalog.epoch_ns);
  return json;
}

ReportJson encode_flows(const RunReader& reader, const Statistics& statistics,
                        std::span<const FlowId> flows) {
  const Scenario& catalog = reader.get_catalog();
  const std::vector handover_times_s = list_handover_times_s(reader, flows);
  ReportJson json = ReportJson::array();
  for (std::size_t i = 0; i < flows.size(); ++i) {
    const Flow& flow = catalog.flows[flows[i]];
    const TrafficTable& table = catalog.traffic[flow.table];
    const FlowStatistics& counts = statistics.flows[flows[i]];
    const TimeNs interval_ns = choose_flow_interval_ns(catalog, flow);
    json.push_back({{"label", fmt::format("{}, flow {}", table.name, flows[i])},
                    {"source", catalog.get_site(flow.source).name},
                    {"destination", catalog.get_site(flow.destination).name},
                    {"series", encode_series(reader, {flows[i], flows[i] + 1}, interval_ns)},
                    {"traffic", table.name},
                    {"is_active", counts.count_deliveries() + counts.packets_dropped > 0},
                    {"handover_times_s", handover_times_s[i]}});
  }
  return json;
}

}  // namespace orbitwarp
