#include "results/goodput.h"

#include "results/run_reader.h"

namespace orbitwarp {
namespace {

/// The least nominal rate of the links that the packets of `flow` can cross.
std::int64_t find_least_rate_bps(const Scenario& catalog, const Flow& flow) {
  std::int64_t rate_bps = std::min(
      {catalog.lasers.rate_bps, catalog.gateways.uplink_bps, catalog.gateways.downlink_bps});
  for (const ShellLaserRate& shell : catalog.lasers.shell_rates)
    rate_bps = std::min(rate_bps, shell.rate_bps);
  for (const TerrestrialTable& table : catalog.terrestrial_tables)
    rate_bps = std::min(rate_bps, table.rate_bps);
  if (flow.source >= catalog.get_router_count())
    rate_bps = std::min(rate_bps, catalog.terminals.uplink_bps);
  if (flow.destination >= catalog.get_router_count())
    rate_bps = std::min(rate_bps, catalog.terminals.downlink_bps);
  return std::max<std::int64_t>(rate_bps, 1);
}

/// Not positive if `last_ns`, the time of the flow's last late delivery, is 0.
TimeNs compute_arrival_interval_ns(const Scenario& catalog, const Flow& flow, TimeNs min_delay_ns,
                                   TimeNs last_ns) {
  const Protocol protocol = catalog.traffic[flow.table].protocol;
  const TimeNs round_trip_ns = 2 * min_delay_ns;
  const TimeNs shift_ns = protocol == Protocol::kPing ? round_trip_ns : min_delay_ns;
  const TimeNs interval_ns = last_ns - std::max(flow.start_ns + shift_ns, catalog.output.warmup_ns);
  const TimeNs backlog_ns = last_ns - shift_ns - flow.stop_ns;
  if (backlog_ns < 0) return interval_ns;
  // As for its transfer time, a transfer lasts from its SYN to its last ACK.
  if (protocol == Protocol::kTcp && backlog_ns > round_trip_ns) return interval_ns + round_trip_ns;
  // A delay ends with a packet's last bit, whereas the interval starts with the first bit.
  const TimeNs packet_ns = 8 * kSecond * flow.packet_bytes / find_least_rate_bps(catalog, flow);
  return interval_ns + std::min(packet_ns, min_delay_ns);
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

TimeNs find_longest_arrival_interval_ns(const Scenario& catalog, const Statistics& statistics,
                                        const TrafficTable& table) {
  if (statistics.late_deliveries_ns.empty()) return 0;
  TimeNs longest_ns = 0;
  for (FlowId id = table.first_flow; id < table.first_flow + table.flow_count; ++id) {
    if (statistics.flows[id].count_measured_deliveries() == 0) continue;
    longest_ns =
        std::max(longest_ns, compute_arrival_interval_ns(catalog, catalog.flows[id],
                                                         statistics.flows[id].delay.min_ns,
                                                         statistics.late_deliveries_ns[id]));
  }
  return longest_ns;
}

void add_late_deliveries_from_trace(const RunReader& reader, Statistics& statistics) {
  const Scenario& catalog = reader.get_catalog();
  for (const TrafficTable& table : catalog.traffic) {
    const TimeNs stop_ns = find_table_stop_ns(catalog, table);
    if (stop_ns >= catalog.get_boundary_ns(reader.get_epoch_count())) continue;
    const EpochRange epochs{static_cast<Epoch>(stop_ns / catalog.epoch_ns),
                            reader.get_epoch_count()};
    auto packets = reader.read_rows<PacketRecord>(
        epochs, {table.first_flow, table.first_flow + table.flow_count});
    for (; packets.has_row(); packets.advance()) {
      const PacketRecord& packet = packets.get_row();
      if (packet.outcome == Outcome::kDelivered && !is_ack(table.protocol, packet.packet % 2) &&
          packet.ended_ns >= stop_ns)
        statistics.add_late_delivery(packet.flow, packet.ended_ns);
    }
  }
}

}  // namespace orbitwarp
