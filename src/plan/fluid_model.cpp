#include "plan/fluid_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

constexpr int kMaxIterations = 20;
/// The iteration ends when the event rate changes by less than this share. TCP rates converge in
/// small steps, and also determine the placement.
constexpr double kTolerance = 0.05;
constexpr double kTcpTolerance = 0.002;
/// The time intervals that are solved separately, if flows start or stop at different times.
constexpr int kIntervalCount = 8;

struct Transmitter {
  const LinkParameters* parameters = nullptr;
  double offered_bps = 0;
  double offered_pps = 0;
  /// The rate at which the growing windows of TCP flows fill the queue.
  double window_growth_bps = 0;
  /// The rate over the offered load of the last iteration.
  double headroom = 1;
};

struct FluidFlow {
  /// The end of its transmitters in FluidModel::paths_.
  std::size_t path_end = 0;
  bool is_routed = false;
  double demand_pps = 0;
  double rate_pps = 0;
  /// Of the current interval.
  double active_share = 0;
  double delivered_share = 0;
};

/// The rate of a TCP flow that has its path for itself.
double estimate_tcp_demand(const Scenario& scenario, const Flow& flow, double round_trip_s,
                           double loss_probability, double bottleneck_bps) {
  const TcpSettings& tcp = scenario.traffic[flow.table].tcp;
  double window_packets = 1.0 * tcp.receive_window_bytes.value_or(INT64_MAX) / flow.packet_bytes;
  // The square-root law of loss-based congestion control.
  if (loss_probability > 0 && tcp.congestion_control != CongestionAlgorithm::kBbr)
    window_packets = std::min(window_packets, std::sqrt(1.5 / loss_probability));
  return estimate_tcp_rate(
      scenario, flow,
      std::min(bottleneck_bps, 8.0 * flow.packet_bytes * window_packets / round_trip_s));
}

class FluidModel {
 public:
  FluidModel(const Scenario& scenario, const EpochPlan& plan)
      : scenario_(scenario),
        plan_(plan),
        transmitters_(2 * plan.links.size() + scenario.get_satellite_count()) {
    for (const Flow& flow : scenario.flows) add_flow(flow);
  }

  RouteProfile solve_intervals() {
    RouteProfile profile{.path_hop_count = paths_.size()};
    if (flows_.empty()) return profile;
    profile.packet_counts.resize(flows_.size());
    const auto starts = std::ranges::minmax(scenario_.flows, {}, &Flow::start_ns);
    const auto stops = std::ranges::minmax(scenario_.flows, {}, &Flow::stop_ns);
    const TimeNs start_ns = starts.min.start_ns;
    const TimeNs end_ns = std::min(stops.max.stop_ns, scenario_.duration_ns);
    const int count =
        starts.max.start_ns == start_ns && stops.min.stop_ns >= end_ns ? 1 : kIntervalCount;
    const TimeNs length_ns = (end_ns - start_ns) / count;
    for (int index = 0; index < count && length_ns > 0; ++index)
      solve_interval(start_ns + index * length_ns, length_ns, profile);
    return profile;
  }

 private:
  Protocol get_protocol(const Flow& flow) const { return scenario_.traffic[flow.table].protocol; }

  /// The ACKs or echoes per delivered packet.
  double get_reply_share(const Flow& flow) const {
    if (get_protocol(flow) == Protocol::kUdp) return 0;
    return get_protocol(flow) == Protocol::kTcp && scenario_.traffic[flow.table].tcp.delayed_ack
               ? 0.5
               : 1;
  }

  void add_flow(const Flow& flow) {
    const NodeId router_count = scenario_.get_router_count();
    double delay_s = 0;
    double loss_probability = 0;
    std::int64_t bottleneck_bps = INT64_MAX;
    const auto add_hop = [&](NodeId sender, LinkIndex link_index) {
      const Link& link = plan_.links[link_index];
      const bool is_shared = sender == link.node_a && link.node_b >= router_count;
      paths_.push_back(is_shared ? 2 * plan_.links.size() + sender
                                 : 2 * link_index + int{sender != link.node_a});
      const LinkParameters& parameters = plan_.link_classes[link.get_class(sender)];
      transmitters_[paths_.back()].parameters = &parameters;
      delay_s += link.midpoint_delay_ns / 1e9 + 8.0 * flow.packet_bytes / parameters.rate_bps;
      bottleneck_bps = std::min(bottleneck_bps, parameters.rate_bps);
      loss_probability += parameters.loss_probability;
    };
    if (flow.source >= router_count && get_access_router(plan_, flow.source) != kNoNode &&
        get_access_router(plan_, flow.destination) != kNoNode)
      add_hop(flow.source, plan_.terminal_links[flow.source - router_count]);
    const bool is_routed =
        walk_route(plan_, flow.source, flow.destination, [&](NodeId sender, const Port& port) {
          add_hop(sender, port.link);
        }) == RouteEnd::kTarget;
    if (is_routed && flow.destination >= router_count) {
      add_hop(get_access_router(plan_, flow.destination),
              plan_.terminal_links[flow.destination - router_count]);
    }
    FluidFlow& fluid = flows_.emplace_back(FluidFlow{paths_.size(), is_routed, flow.rate_pps});
    if (is_routed && get_protocol(flow) == Protocol::kTcp) {
      fluid.demand_pps =
          estimate_tcp_demand(scenario_, flow, 2 * delay_s, loss_probability, bottleneck_bps);
      tolerance_ = kTcpTolerance;
    }
  }

  std::span<const std::uint32_t> get_path(FlowId id) const {
    return {paths_.data() + (id == 0 ? 0 : flows_[id - 1].path_end),
            paths_.data() + flows_[id].path_end};
  }

  /// Adds the flow to the offered loads, and returns its packet events per second.
  double offer_flow(FlowId id) {
    const Flow& flow = scenario_.flows[id];
    FluidFlow& fluid = flows_[id];
    const double demand_pps = fluid.demand_pps * fluid.active_share;
    const bool is_tcp = get_protocol(flow) == Protocol::kTcp;
    if (is_tcp && demand_pps > 0) {
      Transmitter& bottleneck = transmitters_[std::ranges::min(
          get_path(id), {}, [&](std::uint32_t index) { return transmitters_[index].headroom; })];
      fluid.rate_pps = std::min(demand_pps, fluid.rate_pps * bottleneck.headroom);
      // NewReno's slow start sends two segments per ACK until a loss. The others react to delay.
      const bool is_new_reno =
          scenario_.traffic[flow.table].tcp.congestion_control == CongestionAlgorithm::kNewReno;
      const double growth_pps = fluid.rate_pps * (is_new_reno ? 1 : 0.2);
      bottleneck.window_growth_bps +=
          std::min(demand_pps - fluid.rate_pps, growth_pps) * 8 * flow.packet_bytes;
    }
    double surviving_share = 1;
    double hop_count = 0;
    for (const std::uint32_t index : get_path(id)) {
      Transmitter& transmitter = transmitters_[index];
      transmitter.offered_pps += fluid.rate_pps * surviving_share;
      transmitter.offered_bps += fluid.rate_pps * surviving_share * 8 * flow.packet_bytes;
      if (!is_tcp) surviving_share *= std::min(transmitter.headroom, 1.0);
      surviving_share *= 1 - transmitter.parameters->loss_probability;
      hop_count += surviving_share;
    }
    fluid.delivered_share = fluid.is_routed ? surviving_share : 0;
    return fluid.rate_pps *
           (hop_count + fluid.delivered_share * get_reply_share(flow) * get_path(id).size());
  }

  /// Returns the packet events per second.
  double iterate_rates() {
    for (Transmitter& transmitter : transmitters_)
      transmitter = {.parameters = transmitter.parameters, .headroom = transmitter.headroom};
    double event_rate = 0;
    for (FlowId id = 0; id < flows_.size(); ++id) event_rate += offer_flow(id);
    for (Transmitter& transmitter : transmitters_) {
      if (transmitter.offered_bps > 0)
        transmitter.headroom = transmitter.parameters->rate_bps / transmitter.offered_bps;
    }
    return event_rate;
  }

  double count_queued_packets(double length_s) const {
    double packet_count = 0;
    for (const Transmitter& transmitter : transmitters_) {
      if (transmitter.offered_bps == 0) continue;
      const double rate_bps = transmitter.parameters->rate_bps;
      const double excess_bps = transmitter.offered_bps + transmitter.window_growth_bps - rate_bps;
      packet_count +=
          std::clamp(excess_bps * length_s, 0.0, 8.0 * transmitter.parameters->queue_bytes) *
          transmitter.offered_pps / transmitter.offered_bps;
    }
    return packet_count;
  }

  void solve_interval(TimeNs start_ns, TimeNs length_ns, RouteProfile& profile) {
    for (FlowId id = 0; id < flows_.size(); ++id) {
      const Flow& flow = scenario_.flows[id];
      const TimeNs active_ns =
          std::min(flow.stop_ns, start_ns + length_ns) - std::max(flow.start_ns, start_ns);
      flows_[id].active_share = std::max(0.0, 1.0 * active_ns / length_ns);
      flows_[id].rate_pps = flows_[id].demand_pps * flows_[id].active_share;
    }
    for (Transmitter& transmitter : transmitters_) transmitter.headroom = 1;
    double event_rate = 0;
    for (int iteration = 0; iteration < kMaxIterations; ++iteration) {
      const double previous_rate = std::exchange(event_rate, iterate_rates());
      if (std::abs(event_rate - previous_rate) <= tolerance_ * event_rate) break;
    }

    const double length_s = length_ns / 1e9;
    profile.packet_events += event_rate * length_s;
    profile.queued_packet_count =
        std::max(profile.queued_packet_count, count_queued_packets(start_ns / 1e9 + length_s));
    for (FlowId id = 0; id < flows_.size(); ++id) {
      const double reply_share = flows_[id].delivered_share * get_reply_share(scenario_.flows[id]);
      profile.packet_counts[id] += flows_[id].rate_pps * (1 + reply_share) * length_s;
    }
  }

  const Scenario& scenario_;
  const EpochPlan& plan_;
  /// Two per link, and then the shared downlink of each satellite.
  std::vector<Transmitter> transmitters_;
  std::vector<FluidFlow> flows_;
  std::vector<std::uint32_t> paths_;
  double tolerance_ = kTolerance;
};

}  // namespace

RouteProfile solve_fluid_model(const Scenario& scenario, const EpochPlan& plan) {
  return FluidModel(scenario, plan).solve_intervals();
}

}  // namespace orbitwarp
