#include "tools/compare/metrics.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "model/scenario/scheme_lookup.h"
#include "results/trace/records.h"

namespace orbitwarp {
namespace {

using nlohmann::json;
using ValueReader = decltype(Metric::read_value);

/// Reads the number at the JSON pointer `path`, times `factor`.
ValueReader make_scaled_reader(const std::string& path, double factor) {
  return [pointer = json::json_pointer(path), factor](const json& object) -> std::optional<double> {
    if (!object.contains(pointer) || object.at(pointer).is_null()) return std::nullopt;
    return object.at(pointer).get<double>() * factor;
  };
}

std::optional<double> compute_percent(double count, double total) {
  return total == 0 ? std::nullopt : std::optional(100 * count / total);
}

double count_drops(const json& measured) {
  double dropped_count = 0;
  for (const double count : measured.at("packets_dropped")) dropped_count += count;
  return dropped_count;
}

/// The measured packets of all ping and TCP tables.
struct RoundTripPackets {
  explicit RoundTripPackets(const json& summary) {
    for (const json& traffic : summary.at("traffic")) {
      if (traffic.at("protocol") == "udp") continue;
      const json& measured = traffic.at("measured");
      dropped_count += count_drops(measured);
      ended_count += count_drops(measured) + measured.at("packets_delivered").get<double>();
      in_flight_count += measured.value("packets_in_flight", 0.0);
    }
  }

  double dropped_count = 0;
  double ended_count = 0;
  double in_flight_count = 0;
};

std::optional<double> read_round_trip_loss(const json& summary) {
  const RoundTripPackets packets(summary);
  return compute_percent(packets.dropped_count, packets.ended_count);
}

std::optional<double> read_round_trip_in_flight(const json& summary) {
  // An interval has no such count.
  if (!summary.contains("packets_in_flight")) return std::nullopt;
  const RoundTripPackets packets(summary);
  return compute_percent(packets.in_flight_count, packets.ended_count + packets.in_flight_count);
}

Metric make_loss_reason_metric(const std::string& reason) {
  const auto read_loss = [reason](const json& traffic) {
    const json& measured = traffic.at("measured");
    const double ended_count =
        measured.at("packets_delivered").get<double>() + count_drops(measured);
    return compute_percent(measured.at("packets_dropped").value(reason, 0.0), ended_count);
  };
  return {fmt::format("loss_{}_percent", reason),
          "Loss by " + reason,
          "%",
          MetricGroup::kLossReason,
          read_loss,
          {},
          /*is_headline=*/false,
          Goal::kNone};
}

std::optional<double> read_reordering(const json& traffic) {
  const json& measured = traffic.at("measured");
  return compute_percent(measured.at("packets_reordered"), measured.at("packets_delivered"));
}

std::optional<double> read_unfinished_percent(const json& traffic) {
  if (traffic.at("transfers_unfinished").is_null()) return std::nullopt;
  const double count = traffic.at("transfers_unfinished");
  return compute_percent(count, count + traffic.at("measured").at("transfers").get<double>());
}

std::optional<double> read_cumulative_goodput(const json& traffic) {
  const json& measured = traffic.at("measured");
  if (!traffic.contains("warmup_goodput_bytes") || measured.at("active_ns") == 0)
    return std::nullopt;
  const double bytes =
      traffic.at("warmup_goodput_bytes").get<double>() + measured.at("goodput_bytes").get<double>();
  return 8 * bytes * kSecond / measured.at("active_ns").get<double>();
}

std::optional<double> read_measured_share(const json& traffic) {
  if (!traffic.contains("packets_created")) return std::nullopt;
  const json& measured = traffic.at("measured");
  return compute_percent(measured.at("packets_delivered").get<double>() + count_drops(measured) +
                             measured.at("packets_in_flight").get<double>(),
                         traffic.at("packets_created"));
}

std::vector<Metric> make_metrics() {
  using enum MetricGroup;
  constexpr bool kHeadline = true;
  constexpr bool kOptional = true;
  const std::vector<Bias> unbiased;
  const std::vector by_endings = {Bias::kInFlight, Bias::kWarmupPackets, Bias::kSlowerTcp};
  const std::vector by_packets = {Bias::kLoss, Bias::kInFlight, Bias::kWarmupPackets,
                                  Bias::kSlowerTcp};
  const std::vector by_starts = {Bias::kFewerTransfers};
  const std::vector by_transfers = {Bias::kUnfinishedTransfers};
  const std::vector by_service = {Bias::kNoService};
  const auto read_ms = [](const std::string& path) {
    return make_scaled_reader(path, 1.0 / kMillisecond);
  };
  const auto read_percent = [](const std::string& path) { return make_scaled_reader(path, 100); };
  const auto read_number = [](const std::string& path) { return make_scaled_reader(path, 1); };

  std::vector<Metric> metrics = {
      {"delay_mean_ms", "Mean one-way delay", "ms", kDelay, read_ms("/delay_ns/mean"), by_packets},
      {"delay_p50_ms", "Median one-way delay", "ms", kDelay, read_ms("/delay_ns/p50"), by_packets,
       kHeadline},
      {"delay_p95_ms", "p95 one-way delay", "ms", kDelay, read_ms("/delay_ns/p95"), by_packets},
      {"delay_p99_ms", "p99 one-way delay", "ms", kDelay, read_ms("/delay_ns/p99"), by_packets,
       kHeadline},
      {"rtt_mean_ms", "Mean RTT", "ms", kRoundTrip, read_ms("/rtt_ns/mean"), by_packets},
      {"rtt_p50_ms", "Median RTT", "ms", kRoundTrip, read_ms("/rtt_ns/p50"), by_packets, kHeadline},
      {"rtt_p95_ms", "p95 RTT", "ms", kRoundTrip, read_ms("/rtt_ns/p95"), by_packets},
      {"rtt_p99_ms", "p99 RTT", "ms", kRoundTrip, read_ms("/rtt_ns/p99"), by_packets},
      {fmt::format("{}loss_percent", kRoundTripTrafficPrefix), "Loss of ping and TCP", "%",
       kRoundTripLoss, read_round_trip_loss, by_endings},
      {fmt::format("{}in_flight_percent", kRoundTripTrafficPrefix),
       "Ping and TCP in flight at the end", "%", kRoundTripLoss, read_round_trip_in_flight,
       unbiased, !kHeadline, Goal::kNone},
      {"loss_percent", "Loss", "%", kLoss, read_percent("/loss"), by_endings, kHeadline},
      {"in_flight_percent", "In flight at the end", "%", kInFlight,
       read_percent("/in_flight_share"), unbiased, !kHeadline, Goal::kNone}};
  for (const std::string_view reason : std::span(kOutcomeNames).subspan(1)) {
    metrics.push_back(make_loss_reason_metric(std::string(reason)));
  }
  metrics.insert(
      metrics.end(),
      {{"goodput_mbps",
        "Goodput",
        "Mbit/s",
        kDelivery,
        make_scaled_reader("/goodput_bps", 1e-6),
        {Bias::kWarmupBytes},
        kHeadline,
        Goal::kHigher},
       {"reordered_percent", "Reordered packets", "%", kDelivery, read_reordering, unbiased,
        !kHeadline, Goal::kNone},
       {"transfers",
        "Finished transfers",
        "",
        kTransfer,
        read_number("/measured/transfers"),
        {Bias::kWarmupTransfers},
        kHeadline,
        Goal::kHigher},
       {"transfers_unfinished", "Unfinished transfers", "", kTransfer,
        read_number("/transfers_unfinished"), by_starts, kHeadline},
       {"transfers_unfinished_percent", "Share of unfinished transfers", "%", kTransfer,
        read_unfinished_percent, by_starts},
       {"transfer_p50_ms", "Median transfer time", "ms", kTransfer,
        read_ms("/transfer_time_ns/p50"), by_transfers, kHeadline},
       {"transfer_p95_ms", "p95 transfer time", "ms", kTransfer, read_ms("/transfer_time_ns/p95"),
        by_transfers},
       {"handovers", "Handovers", "", kNetwork, read_number("/measured_handovers"), by_service,
        kHeadline},
       {"time_without_service_s", "Time without service", "s", kNetwork,
        read_number("/time_without_service_s"), unbiased, kHeadline},
       {"time_in_setup_s", "Time in link set-up", "s", kNetwork, read_number("/time_in_setup_s"),
        by_service},
       {"peak_link_utilization_percent", "Peak link utilization", "%", kNetwork,
        read_percent("/peak_link_utilization"), unbiased, !kHeadline, Goal::kNone},
       {"control_packets", "Control packets", "", kNetwork,
        read_number("/measured_control_packets"), unbiased, kHeadline, Goal::kNone, kOptional},
       {"control_mbps", "Control traffic", "Mbit/s", kNetwork,
        make_scaled_reader("/control_bps", 1e-6), unbiased, kHeadline, Goal::kNone, kOptional},
       {kCumulativeGoodputKey, "", "", kEvidence, read_cumulative_goodput, unbiased, !kHeadline,
        Goal::kHigher},
       {kCumulativeTransfersKey, "", "", kEvidence, read_number("/transfers"), unbiased, !kHeadline,
        Goal::kHigher},
       {kMeasuredShareKey, "", "", kEvidence, read_measured_share}});
  return metrics;
}

}  // namespace

Metric make_run_metric(const std::string& key, const std::string& label, MetricGroup group,
                       Goal goal) {
  Metric metric{.key = key, .label = label, .group = group, .goal = goal};
  for (const auto& [suffix, unit] :
       {std::pair("_percent", "%"), {"_ms", "ms"}, {"_s", "s"}, {"_mbps", "Mbit/s"}}) {
    if (key.ends_with(suffix)) metric.unit = unit;
  }
  metric.is_headline = group != MetricGroup::kSubscriber && goal != Goal::kNone;
  return metric;
}

Metric make_application_metric(const std::string& application_name, const std::string& key,
                               const std::string& label, Goal goal) {
  Metric metric = make_run_metric(key, label, MetricGroup::kApplication, goal);
  if (find_registration(SchemeKind::kApplication, application_name)) {
    if (key == "bitrate_mbps" || key.starts_with("startup_") || key.starts_with("page_load_"))
      metric.biases = {Bias::kStarvedClients};
    return metric;
  }
  metric.biases = {Bias::kFewerRecords, Bias::kLoss};
  metric.recorded_key = key;
  for (const std::string_view suffix : {"_p50_ms", "_p95_ms", "_p99_ms"}) {
    if (key.ends_with(suffix))
      metric.recorded_key = key.substr(0, key.size() - suffix.size()) + "_mean_ms";
  }
  return metric;
}

std::span<const Metric> get_metrics() {
  static const std::vector<Metric> metrics = make_metrics();
  return metrics;
}

const Metric& get_metric(std::string_view key) {
  return *std::ranges::find(get_metrics(), key, &Metric::key);
}

}  // namespace orbitwarp
