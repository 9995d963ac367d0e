#include <nlohmann/json.hpp>

#include "base/files.h"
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

Json describe_links(const Scenario& catalog, TimeNs measured_ns,
                    std::span<const EpochLinkSummary> links) {
  double unserved_ns = 0;
  double setup_ns = 0;
  double peak_utilization = 0;
  for (Epoch epoch = catalog.get_warmup_epoch_count(); epoch < links.size(); ++epoch) {
    unserved_ns += links[epoch].service.unserved_ns;
    setup_ns += links[epoch].service.setup_ns;
    peak_utilization = std::max(peak_utilization, links[epoch].peak_utilization);
  }
  return {
      {"time_without_service_s", unserved_ns / kSecond},
      {"share_without_service", describe_ratio(unserved_ns, static_cast<double>(measured_ns) *
                                                                catalog.terminals.sites.size())},
      {"time_in_setup_s", setup_ns / kSecond},
      {"terminals", catalog.terminals.sites.size()},
      {"peak_link_utilization", peak_utilization}};
}

Json describe_control_packets(const Scenario& catalog, const Statistics& statistics,
                              Epoch end_epoch, double measured_ns) {
  const EpochStatistics all = statistics.sum_epochs(0, end_epoch);
  const EpochStatistics measured =
      statistics.sum_epochs(catalog.get_warmup_epoch_count(), end_epoch);
  return {{"control_packets", all.control_packets},
          {"control_bytes", all.control_bytes},
          {"control_packets_received", all.control_packets_received},
          {"control_digest", format_digest(all.control_digest)},
          {"measured_control_packets", measured.control_packets},
          {"control_bps", describe_ratio(8.0 * measured.control_bytes, measured_ns / kSecond)}};
}

}  // namespace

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
  json.update(describe_links(catalog, measured_ns, links));
  json.update(describe_control_packets(catalog, statistics, links.size(), measured_ns));
  json["traffic"] = std::move(tables);
  json["total"] = describe_traffic(all_traffic);
  return json.dump(2) + '\n';
}

}  // namespace orbitwarp
