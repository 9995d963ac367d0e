#include <algorithm>

#include "model/scenario/limits.h"
#include "model/scenario/rate_skew.h"
#include "model/scenario/sections.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

constexpr std::string_view kWithThisPattern = "with this pattern";
constexpr std::string_view kWithThisProtocol = "with this protocol";

void read_tcp_settings(const TableReader& table, TcpSettings& tcp) {
  if (table.read_presence("transfer_bytes")) {
    tcp.transfer_bytes = table.read_integer("transfer_bytes", {1, kMaxTransferBytes});
  }
  if (table.read_presence("think_s"))
    tcp.think_ns = table.read_time("think_s", {0, kMaxDurationNs});
  if (table.read_presence("receive_window_bytes")) {
    tcp.receive_window_bytes = table.read_integer("receive_window_bytes", {1, kMaxTransferBytes});
  }
  tcp.min_rto_ns = table.read_time("min_rto_ms", {kMillisecond, 60 * kSecond}, tcp.min_rto_ns);
  tcp.send_jitter_ns = table.read_time("send_jitter_ms", {0, kSecond}, tcp.send_jitter_ns);
  tcp.delayed_ack = table.read_boolean("delayed_ack", tcp.delayed_ack);
  tcp.is_delayed_ack_stated = table.has_key("delayed_ack");
  tcp.sack = table.read_boolean("sack", tcp.sack);
  tcp.slow_start_after_idle =
      table.read_boolean("slow_start_after_idle", tcp.slow_start_after_idle);
  tcp.ecn = table.read_boolean("ecn", tcp.ecn);
}

void read_table_output(const TableReader& table, TrafficTable& traffic) {
  traffic.measures_delivery_gaps = table.read_boolean("delivery_gaps", false);
  if (table.read_presence("packet_sample"))
    traffic.packet_sample = table.read_integer("packet_sample", {0, INT64_MAX});
  if (table.read_presence("hop_sample"))
    traffic.hop_sample = table.read_integer("hop_sample", {0, INT64_MAX});
}

/// Keys of other protocols are validated and then ignored, so that a sweep can vary the protocol.
TrafficTable read_traffic_table(const TableReader& table, const std::vector<std::string>& keys,
                                const Scenario& scenario) {
  TrafficTable traffic;
  read_traffic_schemes(table, keys, scenario, traffic);
  traffic.name = table.read_name();
  traffic.protocol = table.read_choice<Protocol>("protocol", {"udp", "ping", "tcp"}, "udp");
  if (traffic.application) traffic.protocol = Protocol::kTcp;
  traffic.arrivals = table.read_choice<ArrivalProcess>(
      "arrivals", {"periodic", "poisson", "on_off"},
      traffic.protocol == Protocol::kPing ? "periodic" : "poisson");
  traffic.has_timing_noise = table.read_boolean("timing_noise", traffic.has_timing_noise);
  traffic.on_ns = table.read_time("on_s", {kMicrosecond, kMaxDurationNs}, traffic.on_ns);
  traffic.off_ns = table.read_time("off_s", {0, kMaxDurationNs}, traffic.off_ns);
  read_tcp_settings(table, traffic.tcp);
  read_table_output(table, traffic);
  read_demand(table, traffic);
  if (traffic.application) {
    table.warn_unused({"protocol", "transfer_bytes", "transfer_distribution"},
                      "with an application");
    traffic.tcp.transfer_bytes.reset();
  } else {
    table.warn_unused({"slow_start_after_idle"}, "without an application");
  }
  if (traffic.protocol == Protocol::kTcp) {
    table.warn_unused({"arrivals", "timing_noise", "on_s", "off_s"}, kWithThisProtocol);
    return traffic;
  }
  table.warn_unused({"congestion_control", "transfer_bytes", "think_s", "receive_window_bytes",
                     "min_rto_ms", "send_jitter_ms", "delayed_ack", "sack", "ecn",
                     "transfer_distribution", "think_distribution"},
                    kWithThisProtocol);
  if (traffic.arrivals != ArrivalProcess::kPeriodic)
    table.warn_unused({"timing_noise"}, "unless arrivals = \"periodic\"");
  if (traffic.arrivals != ArrivalProcess::kOnOff)
    table.warn_unused({"on_s", "off_s"}, "unless arrivals = \"on_off\"");
  return traffic;
}

void read_matrix_file(const TableReader& table, Protocol protocol, FlowSource& source) {
  source.file = table.read_csv_file("file", get_matrix_schema(protocol));
  const CsvLayout& layout = source.file.layout;
  const std::size_t line_count = count_lines(source.file.content);
  source.flow_count = line_count - std::min(line_count, layout.header_line_count);
  if (protocol == Protocol::kTcp && std::ranges::count(layout.columns, "rate_pps") > 0) {
    table.warn_unused({"file"}, "in its column rate_pps with this protocol");
  }
}

void read_endpoints(const TableReader& table, Protocol protocol, FlowSource& source) {
  const TrafficPattern pattern = source.pattern.value;
  source.region = read_region(table, "region");
  source.destination_region = read_region(table, "destination_region");
  if (pattern != TrafficPattern::kFile) {
    table.warn_unused({"columns", "header_lines"}, kWithThisPattern);
  }
  if (pattern == TrafficPattern::kFile) {
    table.warn_unused({"flows", "pairs", "region", "destination_region"}, kWithThisPattern);
    read_matrix_file(table, protocol, source);
  } else if (pattern == TrafficPattern::kPairs) {
    table.warn_unused({"flows", "file", "region", "destination_region"}, kWithThisPattern);
    source.pairs = table.read_string_pairs("pairs");
    source.flow_count = source.pairs.size();
  } else {
    table.warn_unused({"pairs", "file"}, kWithThisPattern);
    source.flow_count = table.read_integer("flows", {0, kMaxFlows});
  }
  if (pattern == TrafficPattern::kToGateway || pattern == TrafficPattern::kFromGateway ||
      pattern == TrafficPattern::kToServer || pattern == TrafficPattern::kFromServer) {
    table.warn_unused({"destination_region"}, kWithThisPattern);
  }
}

void read_rates(const TableReader& table, Protocol protocol, FlowSource& source) {
  const bool has_rate = protocol != Protocol::kTcp && source.pattern.value != TrafficPattern::kFile;
  const double rate_skew = table.read_number("rate_skew", {0, 100}, 0);
  const double rate_pps = has_rate || table.has_key("rate_pps")
                              ? table.read_number("rate_pps", {1e-9, kMaxRatePps})
                              : 0;
  if (has_rate) {
    source.prototype.rate_pps = rate_pps;
    source.rate_skew = rate_skew;
    const double first_rate_pps =
        rate_pps * estimate_first_rate_factor(rate_skew, source.flow_count);
    if (first_rate_pps > kMaxRatePps) {
      table.reject_key("rate_skew",
                       "gives the first flow {:.0f} packets per second; the limit is {}",
                       first_rate_pps, kMaxRatePps);
    }
  } else if (protocol == Protocol::kTcp) {
    table.warn_unused({"rate_pps"}, kWithThisProtocol);
  } else {
    table.warn_unused({"rate_pps", "rate_skew"}, kWithThisPattern);
  }
}

FlowSource read_flow_source(const TableReader& table, Protocol protocol) {
  FlowSource source;
  source.pattern.value = table.read_choice<TrafficPattern>(
      "pattern", {"to_gateway", "from_gateway", "to_server", "from_server", "terminal_pairs",
                  "gateway_pairs", "pairs", "file"});
  source.pattern.location = table.locate_key("pattern");
  const TimeInterval interval = read_interval(table);
  source.prototype.start_ns = interval.start_ns;
  source.prototype.stop_ns = interval.stop_ns;
  source.prototype.packet_bytes =
      table.read_integer("packet_bytes", {get_min_packet_bytes(protocol), kMaxPacketBytes},
                         protocol == Protocol::kPing ? 64 : 1200);
  read_endpoints(table, protocol, source);
  read_rates(table, protocol, source);
  return source;
}

}  // namespace

std::optional<Located<SiteRegion>> read_region(const TableReader& parent, std::string_view key) {
  if (!parent.read_presence(key)) return std::nullopt;
  const TableReader table = parent.read_table(key);
  table.allow_keys({"latitude_deg", "longitude_deg", "radius_km"});
  return {{read_site_region(table), parent.locate_key(key)}};
}

std::vector<FlowSource> read_traffic_tables(const TableReader& root, Scenario& scenario) {
  std::vector<FlowSource> sources;
  std::int64_t flow_count = 0;
  for (const TableReader& table : root.read_tables("traffic")) {
    // clang-format off
    const std::vector<std::string> keys = {
        "name", "protocol", "pattern", "flows", "pairs", "file", "region", "destination_region",
        "columns", "header_lines",
        "start_s", "stop_s", "packet_bytes", "rate_pps", "rate_skew", "arrivals", "timing_noise",
        "on_s", "off_s",
        "congestion_control", "transfer_bytes", "think_s", "receive_window_bytes", "min_rto_ms",
        "send_jitter_ms", "delayed_ack", "sack", "slow_start_after_idle", "ecn",
        "application", "transfer_distribution", "transfer_shape", "think_distribution",
        "think_shape", "load", "delivery_gaps", "packet_sample", "hop_sample", "priority"};
    // clang-format on
    TrafficTable traffic = read_traffic_table(table, keys, scenario);
    traffic.priority = table.read_integer("priority", {0, kMaxTrafficPriority}, 0);
    FlowSource& source = sources.emplace_back(read_flow_source(table, traffic.protocol));
    source.prototype.table = scenario.traffic.size();
    flow_count += source.flow_count;
    if (flow_count > kMaxFlows) {
      table.reject_key(source.pattern.value == TrafficPattern::kFile ? "file" : "flows",
                       "the scenario has {} flows; the limit is {}", flow_count, kMaxFlows);
    }
    traffic.has_seeded_phase = source.pattern.value != TrafficPattern::kPairs;
    scenario.traffic.push_back(std::move(traffic));
  }
  return sources;
}

void warn_about_unused_flow_keys(const TableReader& root, std::span<const FlowSource> sources,
                                 const Scenario& scenario) {
  const std::vector<TableReader> tables = root.read_tables("traffic");
  for (std::size_t i = 0; i < tables.size(); ++i) {
    if (sources[i].pattern.value == TrafficPattern::kFile && scenario.traffic[i].flow_count == 0) {
      tables[i].warn_unused({"file"}, "because it has no rows");
    }
    const TrafficTable& traffic = scenario.traffic[i];
    if (traffic.protocol != Protocol::kTcp) continue;
    if (traffic.application &&
        std::ranges::count(sources[i].file.layout.columns, "transfer_bytes") > 0)
      tables[i].warn_unused({"file"}, "in its column transfer_bytes with an application");
    if (!traffic.application && !traffic.has_sized_transfers())
      tables[i].warn_unused({"transfer_distribution"}, "without transfer_bytes");
  }
}

}  // namespace orbitwarp
