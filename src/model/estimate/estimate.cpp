#include "model/estimate/estimate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "model/scenario/demand.h"
#include "model/scenario/end_buffer_limit.h"
#include "model/scenario/limits.h"
#include "model/scenario/revision_limits.h"
#include "orbitwarp/math.h"

namespace orbitwarp {
namespace {

/// Saturates, so that sums of a few estimates cannot overflow.
std::uint64_t convert_to_bytes(double size_bytes) { return std::min(size_bytes, 1e18); }

/// The rows that a sample of one in `sample` keeps.
double count_sampled(double row_count, std::uint64_t sample) {
  return sample == 0 ? 0 : row_count / sample;
}

/// The packet and hop rows that `output.trace_flows` and the samples of tables add to the common
/// ones.
double count_traced_rows(const Scenario& scenario, const RouteProfile& routes,
                         double mean_hop_count) {
  const OutputSettings& output = scenario.output;
  double packet_count = 0;
  for (const FlowId flow : output.trace_flows) {
    packet_count += routes.packet_counts[flow];
  }
  const auto count_rows_per_packet = [&](std::uint64_t packet_sample, std::uint64_t hop_sample) {
    return count_sampled(1, packet_sample) - count_sampled(1, output.packet_sample) +
           mean_hop_count * (count_sampled(1, hop_sample) - count_sampled(1, output.hop_sample));
  };
  double row_count = packet_count * count_rows_per_packet(1, 1);
  for (const TrafficTable& table : scenario.traffic) {
    if (!table.packet_sample && !table.hop_sample) continue;
    const auto counts = std::span(routes.packet_counts).subspan(table.first_flow, table.flow_count);
    row_count += std::reduce(counts.begin(), counts.end(), 0.0) *
                 count_rows_per_packet(table.packet_sample.value_or(output.packet_sample),
                                       table.hop_sample.value_or(output.hop_sample));
  }
  return row_count;
}

double count_series_rows(const Scenario& scenario, const RouteProfile& routes) {
  const double interval_count = 1.0 * scenario.duration_ns / scenario.output.series_interval_ns;
  double row_count = 0;
  for (FlowId flow = 0; flow < scenario.flows.size(); ++flow) {
    if (scenario.has_series(flow))
      row_count += std::min(interval_count, routes.packet_counts[flow]);
  }
  return row_count;
}

double count_protocol_packets(const Scenario& scenario, const RouteProfile& routes,
                              Protocol protocol) {
  double packet_count = 0;
  for (FlowId flow = 0; flow < scenario.flows.size(); ++flow) {
    if (scenario.traffic[scenario.flows[flow].table].protocol == protocol)
      packet_count += routes.packet_counts[flow];
  }
  return packet_count;
}

/// One copy of the histograms of delays, round-trip times and transfer times.
double estimate_histogram_bytes(const TrafficTable& table) {
  const bool has_transfer_times = table.protocol == Protocol::kTcp && table.has_sized_transfers();
  return 50e3 * (count_directions(table.protocol) + (has_transfer_times ? 1 : 0));
}

/// The rows of a TCP flow compress well until congestion disturbs its bursts.
double estimate_row_bytes(const Scenario& scenario, FlowId flow, double packet_count) {
  if (scenario.traffic[scenario.flows[flow].table].get_wire_protocol() != Protocol::kTcp)
    return 6.3;
  return 7.2 -
         3 * std::min(1.0, packet_count / std::max(estimate_packet_count(scenario, flow), 1.0));
}

/// The rows of the table `transfers` for a flow with `packet_count` packets in both directions.
double count_transfers(const Scenario& scenario, FlowId flow, double packet_count) {
  const TrafficTable& table = scenario.traffic[scenario.flows[flow].table];
  const std::optional transfer_bytes = table.get_transfer_bytes(flow);
  if (table.protocol != Protocol::kTcp || !transfer_bytes) return 0;
  return packet_count / (2 * (2.0 + 1.0 * *transfer_bytes / scenario.flows[flow].packet_bytes));
}

double estimate_disk_bytes(const Scenario& scenario, const RouteProfile& routes,
                           double packet_count) {
  const double packet_events = routes.packet_events;
  // A packet has a row only once it has ended.
  const double ended_share =
      1 - std::min(0.9, routes.queued_packet_count / std::max(packet_count, 1.0));
  double bytes = 16.0 * scenario.get_node_count() + 2500.0 * scenario.traffic.size() +
                 2.5 * count_sampled(packet_events, scenario.output.hop_sample);
  for (FlowId flow = 0; flow < scenario.flows.size(); ++flow) {
    const double count = routes.packet_counts[flow];
    bytes += 115 + 9 * count_transfers(scenario, flow, count) +
             estimate_row_bytes(scenario, flow, count) *
                 count_sampled(ended_share * count, scenario.output.packet_sample);
  }
  const double stable_link_count =
      2.0 * scenario.get_satellite_count() + scenario.terrestrial_links.size();
  const double ground_link_count = scenario.terminals.sites.size() * scenario.terminals.antennas +
                                   scenario.gateways.sites.size() * scenario.gateways.antennas;
  const double used_link_count = std::min(stable_link_count + ground_link_count,
                                          packet_events / scenario.get_epoch_count() / 4);
  return bytes + scenario.get_epoch_count() *
                     (700 + 0.7 * stable_link_count + 3 * ground_link_count + 5 * used_link_count);
}

double estimate_agent_bytes(const Scenario& scenario, const RouteProfile& routes) {
  const double usual_port_count = 4.0 * scenario.get_router_count();
  const double port_count = std::max<double>(routes.port_count, usual_port_count);
  const double state_bytes = routes.agent_state_bytes * port_count / usual_port_count;
  // The agents themselves, their snapshots in inboxes and checkpoints, and the messages that a
  // flood has in flight on the additional ports.
  return state_bytes * (6.0 * scenario.get_router_count() + 2.3 * (port_count - usual_port_count));
}

double estimate_checkpoint_bytes(const Scenario& scenario, const RouteProfile& routes) {
  double tcp_flow_count = 0;
  for (const TrafficTable& table : scenario.traffic) {
    // Both ends of an application's connection keep a sender.
    if (table.protocol == Protocol::kTcp)
      tcp_flow_count += (table.application ? 3.0 : 1.0) * table.flow_count;
  }
  const double packet_count = std::reduce(routes.packet_counts.begin(), routes.packet_counts.end());
  const double saved_packet_count = routes.queued_packet_count + routes.propagating_packet_count;
  // The packets of a TCP flow resemble each other, and so do the states of the agents. Both
  // compress well, and a large window best.
  const double window_packets = saved_packet_count / std::max(tcp_flow_count, 1.0);
  const double tcp_packet_bytes = 8 + 8 / (1 + window_packets / 10e3);
  const double packet_bytes = std::lerp(
      24.0, tcp_packet_bytes,
      count_protocol_packets(scenario, routes, Protocol::kTcp) / std::max(packet_count, 1.0));
  return packet_bytes * saved_packet_count + 90 * tcp_flow_count +
         0.01 * estimate_agent_bytes(scenario, routes);
}

/// The checkpoints of the whole run: one per boundary, and one per cut within an epoch.
double estimate_checkpoint_count(const Scenario& scenario, const RouteProfile& routes) {
  // What a few cores execute between two cuts, or a large machine before the first.
  constexpr double kEventsPerCut = 500e6;
  return scenario.get_epoch_count() - 1 + std::floor(routes.packet_events / kEventsPerCut);
}

/// The size of the checkpoints that a run keeps by default, with their statistics.
double estimate_kept_bytes(const Scenario& scenario, const RunEstimate& estimate,
                           double trace_bytes) {
  // A faster run writes fewer checkpoints than it could keep.
  constexpr double kEventsPerCheckpoint = 50e6;
  // A source, a receiver and a row of statistics.
  constexpr double kBytesPerFlow = 40;
  const TimeNs interval_ns = std::max(get_default_keep_interval_ns(scenario), scenario.epoch_ns);
  const std::int64_t interval_count = (scenario.duration_ns - 1) / interval_ns;
  const double count =
      std::min<double>(interval_count, std::floor(estimate.packet_events / kEventsPerCheckpoint));
  return std::min(count * (estimate.checkpoint_bytes + kBytesPerFlow * scenario.flows.size()),
                  get_max_kept_bytes(trace_bytes));
}

/// The packets in propagation and in queues, and the state of the flows' endpoints. Only the worker
/// that owns a node has these.
double estimate_state_bytes(const Scenario& scenario, const RouteProfile& routes,
                            const RunEstimate& run) {
  double flow_bytes = 0;
  for (const TrafficTable& table : scenario.traffic) {
    const bool has_connections = table.application && !table.has_datagram_endpoints();
    flow_bytes +=
        table.flow_count * ((table.protocol == Protocol::kTcp ? 2500.0 : 700.0) +
                            (has_connections ? 3500 : 0) + 150.0 * table.get_metrics().size());
  }
  // The first term covers the packets that sources create ahead of time, which TCP does not, and
  // the packets in propagation if hops take a few milliseconds.
  const double tcp_share =
      routes.propagating_packet_count == 0
          ? 0
          : count_protocol_packets(scenario, routes, Protocol::kTcp) / std::max(run.packets, 1.0);
  const bool has_checkpoint = estimate_checkpoint_count(scenario, routes) > 0;
  const double event_bytes =
      std::max(4 * (1 - tcp_share) * run.packet_events * kSecond / scenario.duration_ns,
               (has_checkpoint ? 450 : 160) * routes.propagating_packet_count);
  // At a boundary or a cut, snapshots and the checkpoint hold further copies of each packet.
  return flow_bytes + event_bytes + (has_checkpoint ? 340 : 80) * routes.queued_packet_count;
}

/// The share of the packets whose flows have an end at the site with the most.
double find_busiest_site_share(const Scenario& scenario, const RouteProfile& routes,
                               const RunEstimate& run) {
  std::vector<float> packet_counts(scenario.get_node_count());
  for (FlowId flow = 0; flow < scenario.flows.size(); ++flow) {
    for (const NodeId site : {scenario.flows[flow].source, scenario.flows[flow].destination})
      packet_counts[site] += static_cast<float>(routes.packet_counts[flow]);
  }
  return std::min(std::ranges::max(packet_counts) / std::max(run.packets, 1.0), 1.0);
}

/// What every machine of a run needs, whichever nodes it owns.
double estimate_common_memory_bytes(const Scenario& scenario, const RouteProfile& routes,
                                    const RunEstimate& run) {
  // With `[beams]`, a terminal may have a cell's queue and its rate to itself.
  const double terminal_bytes =
      (scenario.beams ? 1050 : 850) + (scenario.has_link_conditions() ? 550 : 0);
  const double node_bytes =
      3000.0 * scenario.get_router_count() + terminal_bytes * scenario.terminals.sites.size();
  // Two epochs are in memory, with a port per router and target. A forwarder adds a distance.
  const double entry_count = 1.0 * scenario.get_router_count() * routes.target_count;
  const double cache_bytes = 200 * std::min({entry_count, 1.0 * routes.path_hop_count, 5e6});
  // Short epochs add a table that is planned ahead, and the logs of the searches.
  const double epoch_count = scenario.epoch_ns <= kMaxShortEpochNs ? 3.25 : 2;
  const std::size_t revision_count = bound_revision_count(scenario);
  const std::size_t table_limit = get_revision_table_limit(scenario);
  const double table_count = epoch_count * (1 + std::min(revision_count, table_limit));
  // The revisions without a table of their own share one with distances.
  const double search_bytes = revision_count > table_limit ? 5 * epoch_count * entry_count : 0;
  const double route_bytes = routes.has_distances ? 5 * table_count * entry_count + cache_bytes
                                                  : table_count * entry_count;
  const double flow_bytes = 400.0 * scenario.flows.size();
  double statistics_bytes = 600.0 * scenario.get_epoch_count();
  for (const TrafficTable& table : scenario.traffic)
    statistics_bytes += estimate_histogram_bytes(table);
  // The end of a packet is buffered even if it gets no row.
  const double unsampled_count =
      run.packets - count_sampled(run.packets, scenario.output.packet_sample);
  const double end_bytes = 48 * std::min<double>(unsampled_count / scenario.get_epoch_count(),
                                                 get_max_buffered_end_count(scenario));
  const double agent_bytes = estimate_agent_bytes(scenario, routes);
  const double terrestrial_bytes =
      (scenario.get_epoch_count() > 1 ? 1150.0 : 600.0) * scenario.terrestrial_links.size();
  return 10e6 + node_bytes + terrestrial_bytes + agent_bytes + route_bytes + search_bytes +
         flow_bytes + statistics_bytes + end_bytes;
}

}  // namespace

std::uint64_t RunEstimate::get_process_memory_bytes(std::uint32_t process_count) const {
  // The probability that another worker owns a given node.
  const double miss_probability = 1 - 1.0 / std::max(process_count, 1U);
  double size_bytes = process_memory_bytes;
  for (const OwnerMemory& memory : owner_memories)
    size_bytes += memory.size_bytes * (1 - math::pow(miss_probability, memory.node_count));
  return convert_to_bytes(size_bytes);
}

std::uint64_t RunEstimate::get_memory_bytes(std::uint32_t process_count) const {
  const std::uint64_t buffer_limit_bytes = std::min(process_count, 16U) * 195'000'000ULL;
  return machine_memory_bytes + process_count * get_process_memory_bytes(process_count) +
         std::min(row_memory_bytes, buffer_limit_bytes);
}

double estimate_packet_rate(const Scenario& scenario, FlowId id) {
  const Flow& flow = scenario.flows[id];
  const TrafficTable& table = scenario.traffic[flow.table];
  if (table.protocol != Protocol::kTcp) {
    return flow.rate_pps * compute_mean_load(table.demand, flow.start_ns,
                                             std::min(flow.stop_ns, scenario.duration_ns));
  }
  if (table.has_datagram_endpoints()) {
    const ApplicationProfile& profile = table.application->profile;
    return profile.session_bytes / profile.message_bytes /
           std::max(estimate_pause_s(scenario, id) + profile.session_s, 1e-6);
  }
  std::int64_t laser_bps = scenario.lasers.rate_bps;
  for (const ShellLaserRate& shell : scenario.lasers.shell_rates) {
    laser_bps = std::max(laser_bps, shell.rate_bps);
  }
  const double bottleneck_bps =
      std::min({scenario.get_site_table(flow.source).uplink_bps,
                scenario.get_site_table(flow.destination).downlink_bps, laser_bps});
  return estimate_tcp_rate(scenario, id, bottleneck_bps);
}

double estimate_tcp_rate(const Scenario& scenario, FlowId id, double bottleneck_bps) {
  const Flow& flow = scenario.flows[id];
  const TrafficTable& table = scenario.traffic[flow.table];
  const double peak_pps = bottleneck_bps / (8.0 * flow.packet_bytes);
  const double segment_bytes = flow.packet_bytes - kMinPacketBytes;
  if (table.application) {
    const ApplicationProfile& profile = table.application->profile;
    // The last segment of a message is half full on average.
    const double segment_count = profile.session_bytes / profile.message_bytes *
                                 std::max(profile.message_bytes / segment_bytes + 0.5, 1.0);
    const double session_s = std::max({profile.session_s, segment_count / peak_pps, 1e-6});
    return segment_count / (estimate_pause_s(scenario, id) + session_s);
  }
  const std::optional transfer_bytes = table.get_transfer_bytes(id);
  if (!transfer_bytes) return peak_pps;
  const double segment_count = std::ceil(*transfer_bytes / segment_bytes) + 1;
  if (table.tcp.think_ns)
    return segment_count / (estimate_pause_s(scenario, id) + segment_count / peak_pps);
  const TimeNs active_ns = std::min(flow.stop_ns, scenario.duration_ns) - flow.start_ns;
  return std::min(peak_pps, segment_count * kSecond / std::max<TimeNs>(active_ns, 1));
}

double estimate_packet_count(const Scenario& scenario, FlowId id) {
  const Flow& flow = scenario.flows[id];
  const TimeNs active_ns =
      std::max<TimeNs>(0, std::min(flow.stop_ns, scenario.duration_ns) - flow.start_ns);
  const int direction_count = count_directions(scenario.traffic[flow.table].protocol);
  return direction_count * estimate_packet_rate(scenario, id) * active_ns / 1e9;
}

RunEstimate estimate_run(const Scenario& scenario, const RouteProfile& routes) {
  RunEstimate estimate;
  for (const double packet_count : routes.packet_counts) estimate.packets += packet_count;
  estimate.packet_events = routes.packet_events;
  const double traced_row_count =
      count_traced_rows(scenario, routes, estimate.packet_events / std::max(estimate.packets, 1.0));
  const double series_and_rtt_row_count =
      count_series_rows(scenario, routes) +
      count_protocol_packets(scenario, routes, Protocol::kPing) / 2;
  estimate.checkpoint_bytes = convert_to_bytes(estimate_checkpoint_bytes(scenario, routes));
  const double trace_bytes = estimate_disk_bytes(scenario, routes, estimate.packets) +
                             5 * series_and_rtt_row_count + 3 * traced_row_count;
  const double output_bytes = trace_bytes + estimate_kept_bytes(scenario, estimate, trace_bytes);
  const double checkpoint_count = estimate_checkpoint_count(scenario, routes);
  const double checkpoint_bytes = estimate.checkpoint_bytes;
  // A checkpoint is written while the previous one exists. `stats/flows.csv` follows the last one.
  const double flow_table_bytes = 90.0 * scenario.flows.size();
  estimate.disk_bytes =
      convert_to_bytes(output_bytes + std::max(std::min(checkpoint_count, 1.0) * checkpoint_bytes,
                                               std::min(checkpoint_count, 2.0) * checkpoint_bytes -
                                                   flow_table_bytes));
  estimate.cluster_disk_bytes = convert_to_bytes(
      output_bytes + std::min<double>(checkpoint_count, kCheckpointsPerCopy) * checkpoint_bytes);
  const double state_bytes = estimate_state_bytes(scenario, routes, estimate);
  estimate.machine_memory_bytes =
      convert_to_bytes(state_bytes + estimate_common_memory_bytes(scenario, routes, estimate));
  const double busiest_site_share = find_busiest_site_share(scenario, routes, estimate);
  estimate.divisible_memory_bytes = convert_to_bytes(state_bytes * (1 - busiest_site_share));
  // A worker has tables by node and by flow.
  estimate.process_memory_bytes = 4e6 + 12.0 * (scenario.get_node_count() + scenario.flows.size());
  for (const TrafficTable& table : scenario.traffic)
    estimate.owner_memories.push_back(
        {1.25 * estimate_histogram_bytes(table), 1.0 * table.flow_count});
  const double tcp_packet_count = count_protocol_packets(scenario, routes, Protocol::kTcp);
  const double packet_count = std::max(estimate.packets, 1.0);
  // The bursts of TCP pass each worker on the busiest site's path, whose buffers keep that size.
  estimate.owner_memories.push_back(
      {160 * routes.propagating_packet_count * busiest_site_share * tcp_packet_count / packet_count,
       estimate.packet_events / packet_count});
  // A TCP packet has a second row for its header, in a buffer that is flushed sooner.
  constexpr double kMaxHeaderRowsPerEpoch = 300e3;
  const double header_row_count =
      std::min(count_sampled(tcp_packet_count, scenario.output.packet_sample),
               kMaxHeaderRowsPerEpoch * scenario.get_epoch_count());
  const double row_count = header_row_count + traced_row_count + series_and_rtt_row_count +
                           count_sampled(estimate.packets, scenario.output.packet_sample) +
                           count_sampled(estimate.packet_events, scenario.output.hop_sample);
  // Buffers keep their capacity while flows migrate, so they grow during the first epochs.
  const double bytes_per_row = std::min(70.0 + 10 * scenario.get_epoch_count(), 195.0);
  estimate.row_memory_bytes =
      convert_to_bytes(bytes_per_row * row_count / scenario.get_epoch_count());
  return estimate;
}

static RouteProfile assume_typical_routes(const Scenario& scenario) {
  const std::size_t target_count =
      scenario.gateways.sites.size() + scenario.servers.sites.size() +
      std::min<std::size_t>(scenario.terminals.sites.size(), scenario.get_satellite_count() / 2);
  constexpr double kTypicalHopCount = 8;
  RouteProfile routes{.target_count = target_count};
  routes.packet_counts.resize(scenario.flows.size());
  run_in_chunks(scenario.flows.size(), [&](FlowId flow) {
    routes.packet_counts[flow] = estimate_packet_count(scenario, flow);
  });
  for (const double count : routes.packet_counts) routes.packet_events += kTypicalHopCount * count;
  return routes;
}

RunEstimate estimate_run(const Scenario& scenario) {
  return estimate_run(scenario, assume_typical_routes(scenario));
}

double estimate_packet_events(const Scenario& scenario) {
  return assume_typical_routes(scenario).packet_events;
}

}  // namespace orbitwarp
