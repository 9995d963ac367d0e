#include "results/summary/goodput.h"

#include <ranges>

#include "results/summary/common_link.h"
#include "results/summary/run_reader.h"
#include "results/summary/trace_reassembly.h"

namespace orbitwarp {
namespace {

/// What the goodput depends on, for one or more traffic tables.
struct Arrivals {
  void add_table(const Scenario& catalog, const Statistics& statistics, std::size_t index,
                 TimeNs end_ns);

  std::uint64_t flow_count = 0;
  std::uint64_t measured_bytes = 0;
  /// With Statistics::warmup_buffer_bytes.
  std::uint64_t stored_bytes = 0;
  /// The first start and the last stop of the flows.
  TimeNs start_ns = kInfiniteTime;
  TimeNs stop_ns = 0;
  /// The same, each plus the least delay of its table.
  TimeNs shifted_start_ns = kInfiniteTime;
  TimeNs shifted_stop_ns = 0;
  TimeNs max_delay_ns = 0;
  std::vector<GoodputBucket> late_buckets;
  /// Those with measured bytes.
  std::vector<CommonLinkQuery::FlowDelay> flows;
  /// The terms of `measured_bytes`, by table.
  std::map<std::size_t, std::uint64_t> table_bytes;
};

void Arrivals::add_table(const Scenario& catalog, const Statistics& statistics, std::size_t index,
                         TimeNs end_ns) {
  const TrafficTable& table = catalog.traffic[index];
  if (table.flow_count == 0) return;
  flow_count += table.flow_count;
  const bool is_ping = table.protocol == Protocol::kPing;
  TimeNs table_start_ns = kInfiniteTime;
  for (FlowId id = table.first_flow; id < table.first_flow + table.flow_count; ++id) {
    const Flow& flow = catalog.flows[id];
    table_start_ns = std::min(table_start_ns, flow.start_ns);
    std::uint64_t bytes = statistics.flows[id].count_measured_goodput_bytes(table.protocol);
    stored_bytes += bytes;
    if (!statistics.warmup_buffer_bytes.empty())
      bytes -= std::min(bytes, statistics.warmup_buffer_bytes[id]);
    if (bytes == 0) continue;
    measured_bytes += bytes;
    table_bytes[index] += bytes;
    // The fastest packet of TCP can be a SYN or a duplicate, and that of ping has one direction.
    const FlowStatistics& row = statistics.flows[id];
    const TimeNs delay_ns = table.protocol == Protocol::kUdp ? row.delay.min_ns : row.delay.max_ns;
    if (row.packets_delivered[0] > row.unmeasured_deliveries[0])
      flows.push_back({flow.source, flow.destination, delay_ns});
    if (is_ping && row.packets_delivered[1] > row.unmeasured_deliveries[1])
      flows.push_back({flow.destination, flow.source, delay_ns});
  }

  const TableStatistics& totals = statistics.tables[index];
  const DurationSummary& delays = totals.histograms[TableStatistics::kDelay].summary;
  const TimeNs min_delay_ns = std::min(delays.min_ns, delays.max_ns);
  const TimeNs shift_ns = is_ping ? 2 * min_delay_ns : min_delay_ns;
  const TimeNs table_stop_ns = find_table_stop_ns(catalog, table);
  start_ns = std::min(start_ns, table_start_ns);
  stop_ns = std::max(stop_ns, table_stop_ns);
  shifted_start_ns = std::min(shifted_start_ns, table_start_ns + shift_ns);
  shifted_stop_ns = std::max(shifted_stop_ns, table_stop_ns + shift_ns);
  max_delay_ns = std::max<TimeNs>(max_delay_ns, delays.max_ns);
  for (GoodputBucket bucket : std::views::values(totals.late_goodput)) {
    // As for its transfer time, a transfer lasts from its SYN to its last ACK.
    if (table.protocol == Protocol::kTcp && bucket.last_ns > table_stop_ns + shift_ns)
      bucket.last_ns = std::min(bucket.last_ns + 2 * min_delay_ns, end_ns);
    late_buckets.push_back(bucket);
  }
}

double compute_rate_bps(std::uint64_t bytes, TimeNs interval_ns) {
  return 8 * static_cast<double>(bytes) / (static_cast<double>(interval_ns) / kSecond);
}

/// `value * numerator / denominator`, rounded up, and at most kInfiniteTime.
TimeNs scale_time_ns(TimeNs value, std::uint64_t numerator, std::uint64_t denominator) {
  return std::min<__uint128_t>((__uint128_t{numerator} * value + denominator - 1) / denominator,
                               kInfiniteTime);
}

/// `index` is that of a TCP table with a complete trace.
void derive_tcp_goodput(const RunReader& reader, std::size_t index, Statistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  const TrafficTable& table = catalog.traffic[index];
  const TimeNs stop_ns = find_table_stop_ns(catalog, table);
  const bool has_stopped = stop_ns < catalog.get_boundary_ns(reader.get_epoch_count());
  const TimeNs warmup_ns = catalog.output.warmup_ns;
  TableStatistics& totals = statistics.tables[index];
  totals.late_goodput.clear();
  if (!has_stopped && warmup_ns == 0) return;
  const auto count_segment = [&](const ReceivedSegment& segment) {
    if (segment.release_ns < warmup_ns) return;
    if (segment.arrival_ns < warmup_ns) {
      statistics.warmup_buffer_bytes.resize(catalog.flows.size());
      statistics.warmup_buffer_bytes[segment.flow] += segment.payload_bytes;
    }
    if (stop_ns <= segment.release_ns && segment.release_ns < kInfiniteTime)
      totals.add_late_goodput(stop_ns, segment.release_ns, segment.payload_bytes);
  };
  visit_received_segments(reader, {table.first_flow, table.first_flow + table.flow_count},
                          reader.get_epoch_count(), count_segment);
}

}  // namespace

TimeNs find_table_stop_ns(const Scenario& scenario, const TrafficTable& table) {
  TimeNs stop_ns = 0;
  for (const Flow& flow : std::span(scenario.flows).subspan(table.first_flow, table.flow_count)) {
    stop_ns = std::max(stop_ns, flow.stop_ns);
    if (stop_ns == kInfiniteTime) break;
  }
  return stop_ns;
}

Goodput compute_goodput(const RunReader& reader, const Statistics& statistics,
                        std::size_t first_table, std::size_t end_table) {
  const Scenario& catalog = reader.get_catalog();
  const TimeNs end_ns = catalog.get_boundary_ns(reader.get_epoch_count());
  Arrivals arrivals;
  for (std::size_t table = first_table; table < end_table; ++table)
    arrivals.add_table(catalog, statistics, table, end_ns);
  const TimeNs warmup_ns = catalog.output.warmup_ns;
  const TimeNs measured_start_ns = std::max(arrivals.start_ns, warmup_ns);
  const TimeNs sending_ns =
      std::max<TimeNs>(std::min(arrivals.stop_ns, end_ns) - measured_start_ns, 0);
  const std::uint64_t bytes = arrivals.measured_bytes;
  if (bytes == 0)
    return {arrivals.stored_bytes, sending_ns, sending_ns > 0 ? std::optional(0.0) : std::nullopt};

  TimeNs active_ns = kInfiniteTime;
  // No link that all measured bytes crossed is slower. Unlike `active_ns`, it assumes nothing about
  // where on their paths the packets were delayed.
  double min_link_rate_bps = 0;
  const TimeNs earliest_creation_ns =
      std::max(arrivals.start_ns, warmup_ns - arrivals.max_delay_ns);
  // Some flows may be late, but a small share of the bytes says little about the others.
  const std::uint64_t max_later_bytes = arrivals.flow_count == 1 ? 0 : bytes / 2;
  const auto add_interval = [&](TimeNs interval_end_ns, std::uint64_t later_bytes) {
    if (later_bytes > max_later_bytes) return;
    const TimeNs interval_ns = std::max(
        {sending_ns, interval_end_ns - std::max(arrivals.shifted_start_ns, warmup_ns), TimeNs{1}});
    active_ns = std::min(active_ns, scale_time_ns(interval_ns, bytes, bytes - later_bytes));
    min_link_rate_bps =
        std::max(min_link_rate_bps,
                 compute_rate_bps(bytes - later_bytes, interval_end_ns - earliest_creation_ns));
  };
  const TimeNs first_end_ns = std::min(std::max(arrivals.shifted_stop_ns, warmup_ns), end_ns);
  std::ranges::sort(arrivals.late_buckets, std::greater(), &GoodputBucket::last_ns);
  std::uint64_t later_bytes = 0;
  for (const GoodputBucket& bucket : arrivals.late_buckets) {
    if (bucket.last_ns <= first_end_ns) break;
    add_interval(bucket.last_ns, later_bytes);
    later_bytes += bucket.bytes;
  }
  add_interval(first_end_ns, later_bytes);

  double rate_bps = compute_rate_bps(bytes, active_ns);
  const TimeNs last_delivery_ns = std::max(
      arrivals.stop_ns, arrivals.late_buckets.empty() ? 0 : arrivals.late_buckets.front().last_ns);
  // A rounding error must not exclude a link that was busy all the time.
  const CommonLinkQuery query{.flows = std::move(arrivals.flows),
                              .table_bytes = std::move(arrivals.table_bytes),
                              .start_ns = earliest_creation_ns,
                              .end_ns = std::min(last_delivery_ns, end_ns),
                              .min_rate_bps = min_link_rate_bps * (1 - 1e-9),
                              .end_rate_bps = rate_bps};
  if (const std::optional link_rate_bps = find_common_link_rate_bps(reader, query)) {
    rate_bps = *link_rate_bps;
    active_ns =
        std::min(scale_time_ns(8 * kSecond, bytes, *link_rate_bps), end_ns - measured_start_ns);
  }
  return {arrivals.stored_bytes, active_ns, rate_bps};
}

void derive_late_goodput_from_trace(const RunReader& reader, Statistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  // A run of an earlier version has them only for the epochs that a later release executed, and
  // its result must not depend on which those are.
  const bool uses_last_deliveries = reader.get_manifest().model_version == 3;
  for (std::size_t index = 0; index < catalog.traffic.size(); ++index) {
    const TrafficTable& table = catalog.traffic[index];
    if (table.protocol == Protocol::kTcp && catalog.output.packet_sample == 1) {
      derive_tcp_goodput(reader, index, statistics);
      continue;
    }
    const TimeNs stop_ns = find_table_stop_ns(catalog, table);
    if (stop_ns >= catalog.get_boundary_ns(reader.get_epoch_count())) continue;
    // A resumed run has counted its later epochs.
    TableStatistics& totals = statistics.tables[index];
    TimeNs last_ns = 0;
    for (const auto& [key, bucket] : std::exchange(totals.late_goodput, {})) {
      if (uses_last_deliveries) last_ns = std::max(last_ns, bucket.last_ns);
    }

    const FlowRange flows{table.first_flow, table.first_flow + table.flow_count};
    const Epoch first_epoch =
        std::max<Epoch>(stop_ns / catalog.epoch_ns, catalog.get_warmup_epoch_count());
    const std::uint16_t header_bytes = table.protocol == Protocol::kTcp ? kTcpHeaderBytes : 0;
    auto packets = reader.read_rows<PacketRecord>({first_epoch, reader.get_epoch_count()}, flows);
    for (; packets.has_row(); packets.advance()) {
      const PacketRecord& packet = packets.get_row();
      if (packet.outcome != Outcome::kDelivered || packet.size_bytes <= header_bytes ||
          packet.ended_ns < stop_ns)
        continue;
      totals.add_late_goodput(stop_ns, packet.ended_ns, packet.size_bytes - header_bytes);
      last_ns = std::max(last_ns, packet.ended_ns);
    }
    if (catalog.output.packet_sample == 1) continue;

    std::uint64_t bytes = 0;
    for (FlowId flow = flows.first; flow < flows.end; ++flow) {
      bytes += statistics.flows[flow].count_measured_goodput_bytes(table.protocol);
      if (uses_last_deliveries && !statistics.late_deliveries_ns.empty())
        last_ns = std::max(last_ns, statistics.late_deliveries_ns[flow]);
    }
    totals.late_goodput.clear();
    if (last_ns >= stop_ns) totals.add_late_goodput(stop_ns, last_ns, bytes);
  }
}

}  // namespace orbitwarp
