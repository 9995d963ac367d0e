#include <nlohmann/json.hpp>
#include <numeric>

#include "base/files.h"
#include "results/summary/application_metrics.h"
#include "results/summary/goodput.h"
#include "results/summary/json_ratio.h"
#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kProtocolNames = {"udp", "ping", "tcp"};
constexpr std::array<std::pair<const char*, unsigned>, 5> kQuantilesPerMille = {
    {{"p50", 500}, {"p90", 900}, {"p95", 950}, {"p99", 990}, {"p999", 999}}};

/// The statistics of one traffic table, or of all.
struct TrafficTotals {
  TableStatistics table;
  FlowStatistics flows;
  std::uint64_t flow_count = 0;
  std::uint64_t delay_variation_count = 0;
  std::uint64_t goodput_bytes = 0;
  Goodput goodput;
  bool includes_acks = false;

  void add_table(const Scenario& catalog, const Statistics& statistics, std::size_t index) {
    const TrafficTable& traffic = catalog.traffic[index];
    table.merge(statistics.tables[index]);
    flow_count += traffic.flow_count;
    for (const FlowStatistics& flow :
         std::span(statistics.flows).subspan(traffic.first_flow, traffic.flow_count)) {
      flows.merge(flow);
      delay_variation_count += flow.count_delay_variations();
      goodput_bytes += flow.get_goodput_bytes(traffic.protocol);
    }
    includes_acks |= traffic.protocol == Protocol::kTcp && !statistics.has_tcp_counts;
  }
};

Json describe_mean(__uint128_t sum, std::uint64_t count) {
  const std::optional<std::uint64_t> mean = compute_mean(sum, count);
  return mean ? Json(*mean) : Json();
}

Json describe_histogram(const Histogram& histogram) {
  const std::uint64_t count = histogram.count_durations();
  Json json = {{"min", count > 0 ? Json(histogram.summary.min_ns) : Json()},
               {"mean", describe_mean(histogram.summary.sum_ns, count)}};
  for (const auto& [name, per_mille] : kQuantilesPerMille) {
    json[name] = count > 0 ? Json(histogram.compute_quantile_ns(per_mille)) : Json();
  }
  json["max"] = count > 0 ? Json(histogram.summary.max_ns) : Json();
  return json;
}

Json describe_drops(const TableCounts::DropCounts& counts,
                    const TableCounts::DropCounts& excluded_counts = {}) {
  Json drops;
  for (std::size_t outcome = 1; outcome < kOutcomeNames.size(); ++outcome) {
    const std::size_t index = TableCounts::get_drop_index(outcome);
    if (static_cast<Outcome>(outcome) == Outcome::kAqmDrop && counts[index] == 0) continue;
    drops[std::string(kOutcomeNames[outcome])] = counts[index] - excluded_counts[index];
  }
  return drops;
}

std::uint64_t count_packets_in_flight(const FlowStatistics& flows) {
  return flows.packets_created - flows.count_deliveries() - flows.packets_dropped;
}

Json describe_packet_counts(const TrafficTotals& totals) {
  const FlowStatistics& flows = totals.flows;
  return {{"packets_created", flows.packets_created},
          {"packets_delivered", flows.count_deliveries()},
          {"packets_dropped", describe_drops(totals.table.counts.packets_dropped)},
          {"packets_in_flight", count_packets_in_flight(flows)}};
}

/// The counts without the warm-up and without ACKs.
Json describe_measured_counts(const TrafficTotals& totals) {
  const FlowStatistics& flows = totals.flows;
  const TableCounts& counts = totals.table.counts;
  return {{"active_ns", totals.goodput.end_ns - totals.goodput.start_ns},
          {"packets_delivered", flows.count_measured_deliveries()},
          {"packets_dropped", describe_drops(counts.packets_dropped, counts.unmeasured_drops)},
          {"packets_in_flight",
           count_packets_in_flight(flows) - (counts.acks_created - counts.acks_ended)},
          {"packets_reordered", flows.packets_reordered - counts.unmeasured_reordered},
          {"goodput_bytes", totals.goodput.bytes},
          {"transfers", totals.table.histograms[TableStatistics::kTransferTime].count_durations()}};
}

Json describe_traffic(const TrafficTotals& totals) {
  const FlowStatistics& flows = totals.flows;
  const TableCounts& counts = totals.table.counts;
  const auto& histograms = totals.table.histograms;
  const Json measured = describe_measured_counts(totals);
  const double ended_count = flows.count_measured_deliveries() + flows.count_measured_drops();
  const double in_flight_count = measured["packets_in_flight"];
  const std::optional goodput_bps = totals.goodput.compute_rate_bps();
  Json json = {{"flows", totals.flow_count}};
  json.update(describe_packet_counts(totals));
  json.update(Json{
      {"loss", describe_ratio(flows.count_measured_drops(), ended_count)},
      {"in_flight_share", describe_ratio(in_flight_count, ended_count + in_flight_count)},
      {"packets_reordered", flows.packets_reordered},
      {"bytes_delivered", flows.bytes_delivered},
      {"goodput_bytes", totals.goodput_bytes},
      {"goodput_bps", goodput_bps ? Json(*goodput_bps) : Json()},
      {"goodput_start_ns", totals.goodput.start_ns},
      {"goodput_end_ns", totals.goodput.end_ns},
      {"warmup_goodput_bytes", totals.goodput.warmup_bytes},
      {"delay_ns", describe_histogram(histograms[TableStatistics::kDelay])},
      {"jitter_ns", describe_mean(flows.delay_variation_sum_ns, totals.delay_variation_count)},
      {"transfers", measured["transfers"].get<std::uint64_t>() + counts.unmeasured_transfers},
      {"transfers_unfinished", counts.sized_transfers_started - counts.sized_transfers_finished},
      {"retransmissions", flows.retransmissions},
      {"transfer_time_ns", describe_histogram(histograms[TableStatistics::kTransferTime])},
      {"rtt_ns", describe_histogram(histograms[TableStatistics::kRtt])},
      {"measured", measured}});
  if (totals.goodput.ignores_stop) json["goodput_ignores_stop"] = true;
  if (totals.includes_acks)
    json.update(Json{{"transfers_unfinished", nullptr}, {"includes_acks", true}});
  return json;
}

/// Covers the epochs of `links` from `first_epoch` on, which last `measured_ns`.
Json describe_links(const Scenario& catalog, std::span<const EpochLinkSummary> links,
                    Epoch first_epoch, double measured_ns) {
  double unserved_ns = 0;
  double setup_ns = 0;
  double peak_utilization = 0;
  for (Epoch epoch = first_epoch; epoch < links.size(); ++epoch) {
    unserved_ns += links[epoch].service.unserved_ns;
    setup_ns += links[epoch].service.setup_ns;
    peak_utilization = std::max(peak_utilization, links[epoch].peak_utilization);
  }
  return {{"time_without_service_s", unserved_ns / kSecond},
          {"share_without_service",
           describe_ratio(unserved_ns, measured_ns * catalog.terminals.sites.size())},
          {"time_in_setup_s", setup_ns / kSecond},
          {"terminals", catalog.terminals.sites.size()},
          {"peak_link_utilization", peak_utilization}};
}

Json describe_control_packets(const Statistics& statistics, Epoch first_epoch, Epoch end_epoch,
                              double measured_ns) {
  const EpochStatistics all = statistics.sum_epochs(0, end_epoch);
  const EpochStatistics measured = statistics.sum_epochs(first_epoch, end_epoch);
  return {{"control_packets", all.control_packets},
          {"control_bytes", all.control_bytes},
          {"control_packets_received", all.control_packets_received},
          {"control_digest", format_digest(all.control_digest)},
          {"measured_control_packets", measured.control_packets},
          {"control_bps", describe_ratio(8.0 * measured.control_bytes, measured_ns / kSecond)}};
}

/// The measured keys of describe_traffic that intervals have. `goodput` is that of the whole run.
/// The `earlier` intervals count as a part of the warm-up.
Json describe_interval_traffic(const IntervalTotals& totals, const IntervalTotals& earlier,
                               std::uint64_t late_bytes, Goodput goodput, TimeNs start_ns,
                               TimeNs end_ns) {
  goodput.start_ns = std::max(goodput.start_ns, start_ns);
  goodput.end_ns = std::max(std::min(goodput.end_ns, end_ns), goodput.start_ns);
  goodput.bytes = totals.arrived_bytes - late_bytes;
  const std::optional goodput_bps = goodput.compute_rate_bps();
  const auto& histograms = totals.histograms;
  const std::uint64_t delivery_count = histograms[TableStatistics::kDelay].count_durations();
  const std::uint64_t transfer_count = histograms[TableStatistics::kTransferTime].count_durations();
  const std::uint64_t drop_count =
      std::reduce(totals.packets_dropped.begin(), totals.packets_dropped.end());
  return {{"loss", describe_ratio(drop_count, delivery_count + drop_count)},
          {"goodput_bps", goodput_bps ? Json(*goodput_bps) : Json()},
          {"delay_ns", describe_histogram(histograms[TableStatistics::kDelay])},
          {"transfer_time_ns", describe_histogram(histograms[TableStatistics::kTransferTime])},
          {"rtt_ns", describe_histogram(histograms[TableStatistics::kRtt])},
          {"warmup_goodput_bytes", goodput.warmup_bytes + earlier.arrived_bytes},
          {"transfers",
           transfer_count + earlier.histograms[TableStatistics::kTransferTime].count_durations()},
          {"transfers_unfinished", nullptr},
          {"measured",
           {{"active_ns", goodput.end_ns - goodput.start_ns},
            {"goodput_bytes", goodput.bytes},
            {"packets_delivered", delivery_count},
            {"packets_dropped", describe_drops(totals.packets_dropped)},
            {"packets_reordered", totals.packets_reordered},
            {"transfers", transfer_count}}}};
}

}  // namespace

Bytes format_interval_summary_json(const RunReader& reader, const Statistics& statistics,
                                   EpochRange epochs) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs start_ns = catalog.get_boundary_ns(epochs.first);
  const TimeNs end_ns = reader.get_saved_boundary_ns(epochs.end);
  const std::vector<IntervalTotals> sums =
      sum_intervals(catalog, statistics, epochs.first, epochs.end);
  const std::vector<IntervalTotals> earlier = sum_intervals(catalog, statistics, 0, epochs.first);
  IntervalTotals all_traffic;
  IntervalTotals all_earlier;
  Json tables = Json::array();
  for (std::size_t index = 0; index < sums.size(); ++index) {
    const TrafficTable& table = catalog.traffic[index];
    all_traffic.add_packets(sums[index]);
    all_earlier.add_packets(earlier[index]);
    tables.push_back({{"name", table.name},
                      {"protocol", kProtocolNames[static_cast<std::size_t>(table.protocol)]}});
    tables.back().update(describe_interval_traffic(
        sums[index], earlier[index], sums[index].bytes_after_table_stop,
        compute_table_goodput(reader, statistics, index), start_ns, end_ns));
    if (table.application) tables.back()["application"] = describe_application(table, sums[index]);
  }
  const EpochStatistics epoch_sums = statistics.sum_epochs(epochs.first, epochs.end);
  Json json = {{"simulated_ns", reader.get_manifest().committed_ns},
               {"digest", format_digest(epoch_sums.get_digest())},
               {"measured_handovers", epoch_sums.handovers},
               {"traffic", std::move(tables)},
               {"total", describe_interval_traffic(
                             all_traffic, all_earlier, all_traffic.bytes_after_last_stop,
                             compute_total_goodput(reader, statistics), start_ns, end_ns)}};
  json.update(
      describe_links(catalog, summarize_links(reader, epochs), epochs.first, end_ns - start_ns));
  json.update(describe_control_packets(statistics, epochs.first, epochs.end, end_ns - start_ns));
  return json.dump();
}

int read_statistics_format_version(const std::filesystem::path& directory) {
  const Json summary =
      Json::parse(read_file(directory / "summary.json"), nullptr, /*allow_exceptions=*/false);
  for (int version = 1; version < kSummaryFormatVersion && summary.contains("digest"); ++version) {
    if (summary.value("format_version", Json()) == version) return version;
  }
  return kSummaryFormatVersion;
}

bool has_earlier_statistics_files(const std::filesystem::path& directory, TimeNs simulated_ns) {
  const auto is_stored = [&](const char* name) { return exists(directory / name); };
  return std::ranges::all_of(kStatisticsFileNames, is_stored) &&
         read_statistics_format_version(directory) < kSummaryFormatVersion &&
         Json::parse(read_file(directory / "summary.json")).value("simulated_ns", Json()) ==
             simulated_ns;
}

Bytes format_summary_json(const RunReader& reader, const Statistics& statistics,
                          std::span<const EpochLinkSummary> links) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs simulated_ns = reader.get_manifest().committed_ns;
  const TimeNs measured_ns = simulated_ns - catalog.output.warmup_ns;
  const EpochStatistics epoch_sums = statistics.sum_epochs(0, links.size());

  TrafficTotals all_traffic;
  std::vector<IntervalTotals> interval_sums;
  Json tables = Json::array();
  for (std::size_t index = 0; index < catalog.traffic.size(); ++index) {
    const TrafficTable& table = catalog.traffic[index];
    TrafficTotals totals;
    totals.add_table(catalog, statistics, index);
    totals.goodput = compute_table_goodput(reader, statistics, index);
    all_traffic.add_table(catalog, statistics, index);
    tables.push_back({{"name", table.name},
                      {"protocol", kProtocolNames[static_cast<std::size_t>(table.protocol)]}});
    tables.back().update(describe_traffic(totals));
    if (!table.application) continue;
    if (interval_sums.empty()) interval_sums = sum_intervals(catalog, statistics, 0, links.size());
    tables.back()["application"] = describe_application(table, interval_sums[index]);
  }
  all_traffic.goodput = compute_total_goodput(reader, statistics);

  Json json = {{"format_version", kSummaryFormatVersion},
               {"simulated_ns", simulated_ns},
               {"duration_ns", catalog.duration_ns},
               {"warmup_ns", catalog.output.warmup_ns},
               {"finished", simulated_ns == catalog.duration_ns},
               {"packet_events", epoch_sums.packet_events}};
  json.update(describe_packet_counts(all_traffic));
  // The engine's own count rather than the difference, so that a lost packet shows.
  if (!links.empty())
    json["packets_in_flight"] = statistics.epochs[links.size() - 1].packets_in_flight;
  json["handovers"] = epoch_sums.handovers;
  json["measured_handovers"] =
      statistics.sum_epochs(catalog.get_warmup_epoch_count(), links.size()).handovers;
  json["digest"] = format_digest(epoch_sums.get_digest());
  json.update(describe_links(catalog, links, catalog.get_warmup_epoch_count(), measured_ns));
  json.update(describe_control_packets(statistics, catalog.get_warmup_epoch_count(), links.size(),
                                       measured_ns));
  json["traffic"] = std::move(tables);
  json["total"] = describe_traffic(all_traffic);
  return json.dump(2) + '\n';
}

}  // namespace orbitwarp
