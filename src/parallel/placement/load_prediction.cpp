#include "parallel/placement/load_prediction.h"

#include <algorithm>
#include <numeric>

#include "base/grouped_values.h"
#include "base/parallel.h"
#include "model/estimate/estimate.h"
#include "model/plan/routes/route_batch.h"
#include "model/plan/routes/route_walk.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kSamplesPerPart = 1000;
/// A heavy epoch repays a finer prediction.
constexpr double kPacketsPerSample = 1000;
constexpr std::size_t kMaxSampleCount = 200'000;
constexpr std::size_t kSamplesPerTask = 1024;
/// Each pass corrects the loads for the drops that the previous one found.
constexpr int kCongestionPasses = 3;

/// The work at each end of a flow per packet from its source, in hops.
struct EndCosts {
  double source;
  double destination;
};
constexpr EndCosts kOneWayEndCosts{1, 1};
/// Fitted to the times of workers with TCP traffic: journal/compact-regions.md.
constexpr EndCosts kTwoWayEndCosts{4, 3};

/// A copy of what the passes need, since the samples are scattered over Scenario::flows.
struct SampledFlow {
  FlowId id;
  NodeId source;
  NodeId destination;
  float packet_bytes;
  /// Echoes or acknowledgments per delivered packet. They return on about the same path.
  float reply_share;
  /// The sender slows down to what its path delivers.
  bool is_tcp;
  float rate_pps;
};

/// One transmitter on the path of a flow.
struct Step {
  LinkIndex link;
  /// The directed link, or for a shared downlink, twice the link count plus the satellite.
  std::uint32_t queue;
  /// The routers that execute the transmitter, and that of the opposite direction.
  NodeId sender;
  NodeId receiver;
  float seconds_per_byte;

  bool has_terminal() const { return sender == receiver; }
};

/// The paths of consecutive sampled flows.
struct PathBatch {
  std::span<const SampledFlow> flows;
  std::vector<std::uint16_t> lengths;
  std::vector<Step> steps;
};

float get_reply_share(const TrafficTable& table) {
  if (table.protocol == Protocol::kUdp) return 0;
  return table.protocol == Protocol::kTcp && table.tcp.delayed_ack ? 0.5 : 1;
}

/// Systematic sampling in proportion to the rate. Heavy flows are all included at their true rate.
std::vector<SampledFlow> sample_flows(const Scenario& scenario, const EpochPlan& plan,
                                      std::size_t part_count,
                                      std::span<const float> measured_rates_pps) {
  std::vector<float> rates_pps;
  rates_pps.reserve(scenario.flows.size());
  const double per_epoch_ns = 1.0 / static_cast<double>(plan.end_ns - plan.start_ns);
  for (const Flow& flow : scenario.flows) {
    const TimeNs active_ns =
        std::min(flow.stop_ns, plan.end_ns) - std::max(flow.start_ns, plan.start_ns);
    const float measured_pps =
        measured_rates_pps.empty() ? -1 : measured_rates_pps[rates_pps.size()];
    const double rate_pps = flow.rate_pps > 0   ? flow.rate_pps
                            : measured_pps >= 0 ? measured_pps
                                                : estimate_packet_rate(scenario, rates_pps.size());
    rates_pps.push_back(rate_pps * std::max<TimeNs>(active_ns, 0) * per_epoch_ns);
  }
  const double total_pps = std::reduce(rates_pps.begin(), rates_pps.end(), 0.0);
  const double sample_count = std::max<double>(
      kSamplesPerPart * part_count, total_pps / (per_epoch_ns * kSecond) / kPacketsPerSample);
  const double stride_pps = total_pps / std::min<double>(sample_count, kMaxSampleCount);
  std::vector<SampledFlow> samples;
  const auto add_sample = [&](FlowId id, float rate_pps) {
    const Flow& flow = scenario.flows[id];
    const TrafficTable& table = scenario.traffic[flow.table];
    samples.push_back({id, flow.source, flow.destination, static_cast<float>(flow.packet_bytes),
                       get_reply_share(table), table.protocol == Protocol::kTcp, rate_pps});
  };
  double unsampled_pps = 0;
  for (FlowId id = 0; id < rates_pps.size() && stride_pps > 0; ++id) {
    if (rates_pps[id] >= stride_pps) {
      add_sample(id, rates_pps[id]);
    } else if (unsampled_pps += rates_pps[id]; unsampled_pps >= stride_pps) {
      unsampled_pps -= stride_pps;
      add_sample(id, static_cast<float>(stride_pps));
    }
  }
  return samples;
}

std::vector<SampledFlow> sort_by_route_batch(const EpochPlan& plan,
                                             std::span<const SampledFlow> samples) {
  const auto emit_samples = [&](auto emit) {
    for (const SampledFlow& sample : samples)
      emit(get_route_batch(plan, sample.destination), sample);
  };
  return group_values<SampledFlow>(get_max_route_batches(plan), emit_samples).values;
}

/// A path ends where its packets are delivered or dropped.
void append_path(const EpochPlan& plan, const SampledFlow& flow, std::vector<Step>& steps) {
  const NodeId first_router = get_access_router(plan, flow.source);
  if (first_router == kNoNode) return;
  const NodeId router_count = plan.routes.router_count;
  const auto add_step = [&](LinkIndex link, std::size_t queue, NodeId sender, NodeId receiver) {
    steps.push_back({link, static_cast<std::uint32_t>(queue), sender, receiver});
  };
  const std::size_t first_step = steps.size();
  if (flow.source >= router_count) {
    const LinkIndex link = plan.terminal_links[flow.source - router_count];
    add_step(link, 2 * link + 1, first_router, first_router);
  }
  const std::size_t first_routed_step = steps.size();
  const RouteEnd end = walk_route(
      plan, flow.id, flow.source, flow.destination, [&](NodeId sender, const Port& port) {
        add_step(port.link, 2 * port.link + (sender < port.neighbor ? 0 : 1), sender,
                 port.neighbor);
      });
  // A terminal sends nothing if its satellite has no next hop.
  if (end == RouteEnd::kNoRoute && steps.size() == first_routed_step) steps.resize(first_step);
  if (end == RouteEnd::kTarget && flow.destination >= router_count) {
    const NodeId target = get_access_router(plan, flow.destination);
    const LinkIndex link = plan.terminal_links[flow.destination - router_count];
    add_step(link, 2 * plan.links.size() + plan.get_downlink_index(link), target, target);
  }
}

/// Calls `visit(flow, path)` for each flow.
template <typename Visit>
void for_each_path(std::span<const PathBatch> batches, Visit visit) {
  for (const PathBatch& batch : batches) {
    std::span<const Step> steps = batch.steps;
    for (std::size_t index = 0; index < batch.flows.size(); ++index) {
      visit(batch.flows[index], steps.first(batch.lengths[index]));
      steps = steps.subspan(batch.lengths[index]);
    }
  }
}

/// By queue: the share of the offered packets that it accepts.
std::vector<float> find_accepted_shares(std::span<const PathBatch> batches,
                                        std::size_t queue_count) {
  std::vector<float> accepted_shares(queue_count, 1);
  std::vector<float> utilizations;
  for (int pass = 0; pass < kCongestionPasses; ++pass) {
    utilizations.assign(queue_count, 0);
    for_each_path(batches, [&](const SampledFlow& flow, std::span<const Step> path) {
      float rate_pps = flow.rate_pps;
      for (const Step& step : path) {
        utilizations[step.queue] += rate_pps * flow.packet_bytes * step.seconds_per_byte;
        rate_pps *= accepted_shares[step.queue];
      }
    });
    std::ranges::transform(utilizations, accepted_shares.begin(),
                           [](float utilization) { return utilization > 1 ? 1 / utilization : 1; });
  }
  return accepted_shares;
}

/// Adds the events of flows to the transmitters that execute them.
class LoadAccumulator {
 public:
  LoadAccumulator(const EpochPlan& plan, PredictedLoad& load)
      : plan_(plan), load_(load), port_indices_(2 * plan.links.size()) {
    for (NodeId router = 0; router < plan.routes.router_count; ++router) {
      for (const Port& port : plan.get_ports(router))
        port_indices_[2 * port.link + (router < port.neighbor ? 0 : 1)] = &port - plan.ports.data();
    }
  }

  void add_flow(const SampledFlow& flow, std::span<const Step> path,
                std::span<const float> accepted_shares) {
    if (path.empty()) return;
    float delivered_pps = flow.rate_pps;
    for (const Step& step : path) delivered_pps *= accepted_shares[step.queue];
    const float reply_pps = flow.reply_share * delivered_pps;
    float rate_pps = flow.is_tcp ? delivered_pps : flow.rate_pps;
    const EndCosts& end_costs = flow.reply_share == 0 ? kOneWayEndCosts : kTwoWayEndCosts;
    add_endpoint(flow, path.front(), false, end_costs.source * rate_pps);
    add_endpoint(flow, path.back(), true, end_costs.destination * delivered_pps);
    for (const Step& step : path) {
      add_hop(step, false, rate_pps);
      add_hop(step, true, reply_pps);
      if (!flow.is_tcp) rate_pps *= accepted_shares[step.queue];
      if (!step.has_terminal()) load_.link_packets[step.link] += rate_pps + reply_pps;
      load_.event_rate += rate_pps + reply_pps;
    }
  }

 private:
  TransmitterLoad& get_transmitter(const Step& step, bool is_reversed) {
    return step.has_terminal() ? load_.downlinks[plan_.get_downlink_index(step.link)]
                               : load_.ports[port_indices_[step.queue ^ (is_reversed ? 1 : 0)]];
  }

  void add_hop(const Step& step, bool is_reversed, float events) {
    load_.router_events[is_reversed ? step.receiver : step.sender] += events;
    TransmitterLoad& transmitter = get_transmitter(step, is_reversed);
    const bool is_uplink = step.has_terminal() && (step.queue == 2 * step.link + 1) != is_reversed;
    (is_uplink ? transmitter.detachable_events : transmitter.hop_events) += events;
  }

  void add_endpoint(const SampledFlow& flow, const Step& step, bool is_destination, float events) {
    const NodeId router = is_destination ? step.receiver : step.sender;
    load_.router_events[router] += events;
    load_.endpoint_events[router] += events;
    if (step.has_terminal() || flow.is_tcp) {
      get_transmitter(step, is_destination).detachable_events += events;
    } else if (is_destination && flow.reply_share == 0) {
      load_.sink_events[router] += events;
    } else {
      get_transmitter(step, is_destination).hop_events += events;
    }
  }

  const EpochPlan& plan_;
  PredictedLoad& load_;
  /// By directed link between routers: its index in LinkPlan::ports.
  std::vector<std::uint32_t> port_indices_;
};

}  // namespace

PredictedLoad predict_load(const Scenario& scenario, const EpochPlan& plan, std::size_t part_count,
                           unsigned thread_count, std::span<const float> measured_rates_pps) {
  const std::vector<SampledFlow> samples =
      sort_by_route_batch(plan, sample_flows(scenario, plan, part_count, measured_rates_pps));
  std::vector<PathBatch> batches((samples.size() + kSamplesPerTask - 1) / kSamplesPerTask);
  run_in_parallel(batches.size(), thread_count, [&](std::size_t index, unsigned) {
    const auto remaining = std::span(samples).subspan(index * kSamplesPerTask);
    PathBatch batch{remaining.first(std::min(kSamplesPerTask, remaining.size()))};
    for (const SampledFlow& sample : batch.flows) {
      const std::size_t first_step = batch.steps.size();
      append_path(plan, sample, batch.steps);
      batch.lengths.push_back(batch.steps.size() - first_step);
    }
    // In a loop of their own, the cache misses on the links overlap.
    for (Step& step : batch.steps) {
      const Link& link = plan.links[step.link];
      const NodeId sender = step.queue == 2 * step.link + 1 ? link.node_b : link.node_a;
      step.seconds_per_byte = 8 / static_cast<float>(plan.get_rate_bps(step.link, sender));
    }
    batches[index] = std::move(batch);
  });

  const NodeId router_count = scenario.get_router_count();
  const std::vector<float> accepted_shares =
      find_accepted_shares(batches, 2 * plan.links.size() + plan.get_downlink_index_limit());
  // An idle router still costs its share of each hand-off.
  constexpr double kIdleEventsPerSecond = 1;
  const double agent_events_per_second = 1.0 * plan.agent_events * kSecond / scenario.epoch_ns;
  PredictedLoad load{std::vector(router_count, kIdleEventsPerSecond + agent_events_per_second),
                     std::vector<float>(plan.links.size())};
  load.event_rate = std::reduce(load.router_events.begin(), load.router_events.end());
  load.ports.resize(plan.ports.size());
  load.downlinks.resize(plan.get_downlink_index_limit());
  load.sink_events.resize(router_count);
  load.endpoint_events.resize(router_count);
  LoadAccumulator accumulator(plan, load);
  for_each_path(batches, [&](const SampledFlow& flow, std::span<const Step> path) {
    accumulator.add_flow(flow, path, accepted_shares);
  });
  return load;
}

std::vector<double> get_unit_loads(const LinkPlan& plan, const PredictedLoad& load,
                                   const UnitMap& units) {
  std::vector<double> loads = load.router_events;
  loads.resize(units.get_unit_count());
  std::vector<std::uint32_t> group_counts(loads.size());
  for (const Unit& unit : units.units) {
    if (unit.parent != kNoUnit) ++group_counts[unit.parent];
  }
  std::vector<double> detachable_loads(loads.size());
  const auto move_load = [&](UnitId from, UnitId to, double events) {
    loads[to] += events;
    loads[from] = std::max(loads[from] - events, 0.0);
  };
  for (NodeId router = 0; router < units.router_count; ++router) {
    if (!units.is_divided(router)) continue;
    const auto add_transmitter = [&](UnitId unit, const TransmitterLoad& transmitter) {
      if (unit != router)
        move_load(router, unit, transmitter.hop_events + transmitter.detachable_events);
      detachable_loads[unit] += transmitter.detachable_events;
    };
    detachable_loads[router] = load.sink_events[router];
    for (std::size_t port = 0; port < plan.get_ports(router).size(); ++port)
      add_transmitter(units.get_port_unit(router, port),
                      load.ports[plan.first_port[router] + port]);
    std::uint32_t downlink = units.routers[router].first_downlink;
    units.for_each_unit(router, [&](UnitId unit) {
      const UnitId parent = units.units[unit].parent;
      if (parent != kNoUnit) {
        move_load(parent, unit, detachable_loads[parent] / group_counts[parent]);
      } else if (units.get_kind(unit) == UnitKind::kDownlink) {
        add_transmitter(unit, load.downlinks[downlink++]);
      }
    });
  }
  return loads;
}

}  // namespace orbitwarp
