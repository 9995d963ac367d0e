#include "model/estimate/fluid_network.h"

#include <algorithm>
#include <cmath>

#include "base/grouped_values.h"
#include "base/parallel.h"
#include "base/prefetch.h"
#include "base/tcp_records.h"
#include "model/estimate/estimate.h"
#include "model/plan/routes/route_batch.h"
#include "model/plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

constexpr double kInitialWindowPackets = 10;
/// As kMaxWindowSegments of the engine.
constexpr double kMaxWindowPackets = 1 << 20;

/// Sets the rate and the backlog of a TCP flow that has its path for itself.
void estimate_tcp_demand(const Scenario& scenario, double round_trip_s, double loss_probability,
                         double bottleneck_bps, FluidFlow& fluid) {
  const Flow& flow = scenario.flows[fluid.id];
  const TrafficTable& table = scenario.traffic[flow.table];
  const TcpSettings& tcp = table.tcp;
  const std::optional<double> transfer_bytes =
      table.application ? table.application->profile.message_bytes
                        : std::optional<double>(table.get_transfer_bytes(fluid.id));
  double window_packets = std::min(
      1.0 * tcp.receive_window_bytes.value_or(INT64_MAX) / flow.packet_bytes, kMaxWindowPackets);
  // The square-root law of loss-based congestion control.
  if (loss_probability > 0 && tcp.congestion_control != CongestionAlgorithm::kBbr)
    window_packets = std::min(window_packets, std::sqrt(1.5 / loss_probability));
  const double transfer_packets =
      transfer_bytes.value_or(static_cast<double>(INT64_MAX)) / flow.packet_bytes;
  // After the handshake, the window at most doubles in each round trip. That limits a short flow
  // and a small transfer.
  const double active_s =
      convert_to_seconds(std::min(flow.stop_ns, scenario.duration_ns) - flow.start_ns);
  const double round_count = std::clamp(active_s / round_trip_s - 1, 0.0, 60.0);
  const double slow_start_packets =
      std::ldexp(kInitialWindowPackets * (1 + round_count - std::floor(round_count)),
                 static_cast<int>(round_count));
  fluid.max_window_packets = static_cast<float>(
      std::min({window_packets, std::max(transfer_packets, 1.0), slow_start_packets}));
  if (tcp.congestion_control != CongestionAlgorithm::kBbr)
    fluid.max_backlog_packets = fluid.max_window_packets;

  const double packet_bits = 8.0 * flow.packet_bytes;
  double peak_pps = std::min(bottleneck_bps / packet_bits, window_packets / round_trip_s);
  if (transfer_bytes && tcp.think_ns) {
    const double transfer_round_count =
        1 + std::ilogb(1 + transfer_packets / kInitialWindowPackets);
    peak_pps = std::min(peak_pps, (transfer_packets + 1) / (transfer_round_count * round_trip_s));
  }
  fluid.demand_pps = estimate_tcp_rate(scenario, fluid.id, packet_bits * peak_pps);
  if (!tcp.think_ns) {
    if (active_s > 0) fluid.demand_pps = std::min(fluid.demand_pps, slow_start_packets / active_s);
    // Slow start sends half of its packets in the last round trip.
    peak_pps = std::min(peak_pps, slow_start_packets / (2 * round_trip_s));
    fluid.burst_factor = static_cast<float>(peak_pps / fluid.demand_pps);
  }
}

}  // namespace

FluidNetwork::FluidNetwork(const Scenario& scenario, const EpochPlan& plan)
    : scenario_(scenario),
      plan_(plan),
      first_downlink_(plan.ports.size() + plan.terminal_links.size()),
      classes_(first_downlink_ + plan.get_downlink_index_limit()),
      delays_s_(classes_.size()) {
  find_link_properties();
  const std::size_t batch_count = get_max_route_batches(plan);
  const auto flow_ids = group_values<FlowId>(batch_count, [&](auto emit) {
    for (FlowId id = 0; id < scenario.flows.size(); ++id) {
      emit(get_route_batch(plan, scenario.flows[id].destination), id);
    }
  });
  batches_.resize(batch_count);
  run_in_parallel(batch_count, count_available_cores(), [&](std::size_t index, unsigned) {
    batches_[index] = trace_flows(flow_ids[index]);
  });
}

void FluidNetwork::find_link_properties() {
  const auto set_properties = [&](std::uint32_t transmitter, const Link& link, NodeId sender) {
    classes_[transmitter] = link.get_class(sender);
    delays_s_[transmitter] = static_cast<float>(link.midpoint_delay_ns / 1e9);
  };
  for (NodeId router = 0; router < scenario_.get_router_count(); ++router) {
    for (const Port& port : plan_.get_ports(router))
      set_properties(&port - plan_.ports.data(), plan_.links[port.link], router);
  }
  for (const Link& link : plan_.links) {
    if (link.node_b < scenario_.get_router_count() || link.is_secondary) continue;
    set_properties(get_uplink(link.node_b), link, link.node_b);
    set_properties(get_downlink(&link - plan_.links.data()), link, link.node_a);
  }
}

FlowBatch FluidNetwork::trace_flows(std::span<const FlowId> ids) const {
  constexpr std::size_t kPrefetchDistance = 8;
  FlowBatch batch;
  batch.flows.reserve(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    prefetch_object(scenario_.flows[ids[std::min(index + kPrefetchDistance, ids.size() - 1)]]);
    batch.flows.push_back(trace_flow(ids[index], batch.paths));
  }
  return batch;
}

FluidFlow FluidNetwork::trace_flow(FlowId id, std::vector<std::uint32_t>& paths) const {
  const Flow& flow = scenario_.flows[id];
  const TrafficTable& table = scenario_.traffic[flow.table];
  FluidFlow fluid{.id = id,
                  .packet_bytes = flow.packet_bytes,
                  .is_tcp = table.get_wire_protocol() == Protocol::kTcp,
                  .algorithm = table.tcp.congestion_control,
                  .start_ns = flow.start_ns,
                  .stop_ns = flow.stop_ns};
  if (!fluid.is_tcp) fluid.demand_pps = estimate_packet_rate(scenario_, id);
  if (table.has_datagram_endpoints()) {
    fluid.packet_bytes = static_cast<std::uint16_t>(std::min<double>(
        table.application->profile.message_bytes + kUdpHeaderBytes, kMaxPacketBytes));
  }
  if (table.protocol != Protocol::kUdp)
    fluid.reply_share = fluid.is_tcp && table.tcp.delayed_ack ? 0.5 : 1;

  double delay_s = 0;
  double loss_probability = 0;
  std::int64_t bottleneck_bps = INT64_MAX;
  const auto add_hop = [&](std::uint32_t transmitter, LinkIndex link) {
    paths.push_back(transmitter);
    ++fluid.hop_count;
    if (!fluid.is_tcp) return;
    const LinkParameters parameters = get_parameters(transmitter);
    delay_s +=
        plan_.links[link].midpoint_delay_ns / 1e9 + 8.0 * flow.packet_bytes / parameters.rate_bps;
    bottleneck_bps = std::min(bottleneck_bps, parameters.rate_bps);
    loss_probability += parameters.loss_probability;
  };
  const NodeId router_count = plan_.routes.router_count;
  const NodeId target = get_access_router(plan_, flow.destination);
  if (flow.source >= router_count && get_access_router(plan_, flow.source) != kNoNode &&
      target != kNoNode)
    add_hop(get_uplink(flow.source), plan_.terminal_links[flow.source - router_count]);
  fluid.is_routed =
      walk_route(plan_, id, flow.source, flow.destination, [&](NodeId, const Port& port) {
        add_hop(&port - plan_.ports.data(), port.link);
      }) == RouteEnd::kTarget;
  if (!fluid.is_routed) return fluid;
  if (flow.destination >= router_count) {
    const LinkIndex link = plan_.terminal_links[flow.destination - router_count];
    add_hop(get_downlink(link), link);
  }
  if (fluid.is_tcp)
    estimate_tcp_demand(scenario_, 2 * delay_s, loss_probability, bottleneck_bps, fluid);
  return fluid;
}

}  // namespace orbitwarp
