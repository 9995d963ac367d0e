#include "model/estimate/fluid_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/parallel.h"
#include "model/estimate/fluid_network.h"

namespace orbitwarp {
namespace {

constexpr int kMaxIterations = 20;
/// The iteration ends when the event rate changes by less than this share. TCP rates converge in
/// small steps, and also determine the placement.
constexpr double kTolerance = 0.05;
constexpr double kTcpTolerance = 0.002;
/// The time intervals that are solved separately, if flows start or stop at different times.
constexpr int kIntervalCount = 8;

struct Interval {
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
};

/// Finds the rates of all flows during one interval.
class IntervalSolver {
 public:
  IntervalSolver(const FluidNetwork& network, Interval interval)
      : network_(network), interval_(interval), transmitters_(network.get_transmitter_count()) {
    for (std::size_t index = 0; index < transmitters_.size(); ++index) {
      transmitters_[index].intact_share =
          static_cast<float>(1 - network.get_parameters(index).loss_probability);
      transmitters_[index].delay_s = network.get_delay_s(index);
    }
    rates_.reserve(network.get_scenario().flows.size());
    for (const FlowBatch& batch : network.get_batches()) {
      for (const FluidFlow& flow : batch.flows) {
        const TimeNs active_ns =
            std::min(flow.stop_ns, interval.end_ns) - std::max(flow.start_ns, interval.start_ns);
        const auto demand_pps =
            static_cast<float>(flow.demand_pps * std::max<TimeNs>(active_ns, 0) /
                               (interval.end_ns - interval.start_ns));
        rates_.push_back({demand_pps, demand_pps});
        if (flow.is_tcp && flow.is_routed) tolerance_ = kTcpTolerance;
      }
    }
  }

  /// The packet counts of the result are in the order of the batches.
  RouteProfile solve_interval() {
    double event_rate = 0;
    for (int iteration = 0; iteration < kMaxIterations; ++iteration) {
      const double previous_rate = std::exchange(event_rate, iterate_rates());
      if (std::abs(event_rate - previous_rate) <= tolerance_ * event_rate) break;
    }
    const double length_s = (interval_.end_ns - interval_.start_ns) / 1e9;
    RouteProfile profile;
    profile.packet_events = event_rate * length_s;
    profile.queued_packet_count = count_queued_packets(interval_.end_ns / 1e9);
    profile.propagating_packet_count = propagating_packet_count_;
    profile.packet_counts.reserve(rates_.size());
    for (const FlowRates& rates : rates_)
      profile.packet_counts.push_back((rates.sent_pps + rates.reply_pps) * length_s);
    return profile;
  }

 private:
  struct Transmitter {
    double offered_bps = 0;
    double offered_pps = 0;
    /// The rate at which the growing windows of TCP flows fill the queue.
    float window_growth_bps = 0;
    /// The rate over the offered load of the last iteration.
    float headroom = 1;
    /// The headroom, but at most 1.
    float accepted_share = 1;
    /// The share of packets that the link does not lose.
    float intact_share = 1;
    float delay_s = 0;
  };

  struct FlowRates {
    float demand_pps = 0;
    float sent_pps = 0;
    float reply_pps = 0;
    /// FluidFlow::burst_factor, as far as the bottleneck has room for it.
    float burst_factor = 1;
  };

  void adapt_tcp_rate(const FluidFlow& flow, std::span<const std::uint32_t> path,
                      FlowRates& rates) {
    Transmitter& bottleneck = transmitters_[std::ranges::min(
        path, {}, [&](std::uint32_t index) { return transmitters_[index].headroom; })];
    rates.sent_pps = std::min(rates.demand_pps, rates.sent_pps * bottleneck.headroom);
    rates.burst_factor = std::clamp(bottleneck.headroom, 1.0F, std::max(flow.burst_factor, 1.0F));
    // NewReno's slow start sends two segments per ACK until a loss. The others react to delay,
    // and CUBIC then accelerates until it sends three segments per two ACKs.
    const CongestionAlgorithm algorithm = flow.algorithm;
    const double time_s = interval_.end_ns / 1e9;
    const double max_share = algorithm == CongestionAlgorithm::kCubic ? 0.5 : 0.2;
    const double growth_pps = rates.sent_pps * (algorithm == CongestionAlgorithm::kNewReno
                                                    ? 1
                                                    : std::clamp(0.01 * time_s, 0.2, max_share));
    // The window also grows if the flow has the bottleneck for itself.
    const double max_growth_pps =
        std::max<double>(rates.demand_pps - rates.sent_pps, flow.max_backlog_packets / time_s);
    bottleneck.window_growth_bps += std::min(max_growth_pps, growth_pps) * 8 * flow.packet_bytes;
  }

  /// Adds the flow to the offered loads, and returns its packet events per second.
  double offer_flow(const FluidFlow& flow, std::span<const std::uint32_t> path, FlowRates& rates) {
    if (rates.demand_pps == 0) return 0;
    if (flow.is_tcp) adapt_tcp_rate(flow, path, rates);
    const double packet_bits = 8 * flow.packet_bytes;
    // A TCP flow has already adapted to its bottleneck, so it loses nothing there.
    const float min_accepted_share = flow.is_tcp ? 1 : 0;
    double rate_pps = rates.sent_pps;
    double event_rate = 0;
    double delay_s = 0;
    double packet_count = 0;
    for (const std::uint32_t index : path) {
      Transmitter& transmitter = transmitters_[index];
      transmitter.offered_pps += rate_pps;
      transmitter.offered_bps += rate_pps * packet_bits;
      rate_pps *=
          transmitter.intact_share * std::max(transmitter.accepted_share, min_accepted_share);
      event_rate += rate_pps;
      delay_s += transmitter.delay_s;
      packet_count += rate_pps * transmitter.delay_s;
    }
    rates.reply_pps = flow.is_routed ? static_cast<float>(rate_pps) * flow.reply_share : 0;
    packet_count += rates.reply_pps * delay_s;
    if (flow.is_tcp) {
      packet_count = std::min<double>(packet_count * rates.burst_factor, flow.max_window_packets);
    }
    propagating_packet_count_ += packet_count;
    return event_rate + rates.reply_pps * static_cast<double>(path.size());
  }

  /// Returns the packet events per second.
  double iterate_rates() {
    for (Transmitter& transmitter : transmitters_)
      transmitter.offered_bps = transmitter.offered_pps = transmitter.window_growth_bps = 0;
    propagating_packet_count_ = 0;
    double event_rate = 0;
    auto rates = rates_.begin();
    for (const FlowBatch& batch : network_.get_batches()) {
      std::span<const std::uint32_t> paths = batch.paths;
      for (const FluidFlow& flow : batch.flows) {
        event_rate += offer_flow(flow, paths.first(flow.hop_count), *rates++);
        paths = paths.subspan(flow.hop_count);
      }
    }
    for (std::size_t index = 0; index < transmitters_.size(); ++index) {
      Transmitter& transmitter = transmitters_[index];
      if (transmitter.offered_bps == 0) continue;
      constexpr double kMaxHeadroom = 1e9;
      transmitter.headroom = static_cast<float>(std::min(
          network_.get_parameters(index).rate_bps / transmitter.offered_bps, kMaxHeadroom));
      transmitter.accepted_share = std::min(transmitter.headroom, 1.0F);
    }
    return event_rate;
  }

  double count_queued_packets(double length_s) const {
    double packet_count = 0;
    for (std::size_t index = 0; index < transmitters_.size(); ++index) {
      const Transmitter& transmitter = transmitters_[index];
      if (transmitter.offered_bps == 0) continue;
      const LinkParameters parameters = network_.get_parameters(index);
      const double excess_bps =
          transmitter.offered_bps + transmitter.window_growth_bps - parameters.rate_bps;
      packet_count += std::clamp(excess_bps * length_s, 0.0, 8.0 * parameters.queue_bytes) *
                      transmitter.offered_pps / transmitter.offered_bps;
    }
    return packet_count;
  }

  const FluidNetwork& network_;
  Interval interval_;
  std::vector<Transmitter> transmitters_;
  /// In the order of the batches.
  std::vector<FlowRates> rates_;
  double propagating_packet_count_ = 0;
  double tolerance_ = kTolerance;
};

/// Up to kIntervalCount equal intervals, with neighbors merged where no flow starts or stops.
std::vector<Interval> list_intervals(const Scenario& scenario) {
  Interval whole{.start_ns = kInfiniteTime};
  for (const Flow& flow : scenario.flows)
    whole = {std::min(whole.start_ns, flow.start_ns), std::max(whole.end_ns, flow.stop_ns)};
  const TimeNs length_ns =
      (std::min(whole.end_ns, scenario.duration_ns) - whole.start_ns) / kIntervalCount;
  if (length_ns <= 0) return {};
  std::vector<Interval> intervals;
  for (int index = 0; index < kIntervalCount; ++index) {
    const TimeNs start_ns = whole.start_ns + index * length_ns;
    const auto changes_nearby = [&](const Flow& flow) {
      return std::min(std::abs(flow.start_ns - start_ns), std::abs(flow.stop_ns - start_ns)) <
             length_ns;
    };
    if (index == 0 || std::ranges::any_of(scenario.flows, changes_nearby))
      intervals.push_back({start_ns});
    intervals.back().end_ns = start_ns + length_ns;
  }
  return intervals;
}

}  // namespace

RouteProfile solve_fluid_model(const Scenario& scenario, const EpochPlan& plan) {
  const FluidNetwork network(scenario, plan);
  const std::vector<Interval> intervals = list_intervals(scenario);
  std::vector<RouteProfile> solutions(intervals.size());
  run_in_parallel(intervals.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    solutions[index] = IntervalSolver(network, intervals[index]).solve_interval();
  });

  RouteProfile profile;
  for (const FlowBatch& batch : network.get_batches()) profile.path_hop_count += batch.paths.size();
  profile.packet_counts.resize(scenario.flows.size());
  for (const RouteProfile& solution : solutions) {
    profile.packet_events += solution.packet_events;
    profile.queued_packet_count =
        std::max(profile.queued_packet_count, solution.queued_packet_count);
    profile.propagating_packet_count =
        std::max(profile.propagating_packet_count, solution.propagating_packet_count);
    auto packet_count = solution.packet_counts.begin();
    for (const FlowBatch& batch : network.get_batches()) {
      for (const FluidFlow& flow : batch.flows) profile.packet_counts[flow.id] += *packet_count++;
    }
  }
  // A burst can be shorter than its delay.
  profile.propagating_packet_count =
      std::min(profile.propagating_packet_count,
               std::reduce(profile.packet_counts.begin(), profile.packet_counts.end()));
  return profile;
}

}  // namespace orbitwarp
