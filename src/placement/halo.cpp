#include "placement/halo.h"

#include <algorithm>
#include <numeric>

#include "base/failpoint.h"
#include "base/grouped_values.h"
#include "base/parallel.h"

namespace orbitwarp {
namespace {

// The wall-time model; journal/halo.md has the measurements.
constexpr double kSecondsPerEvent = 90e-9;
constexpr double kFrameHandlingSeconds = 0.3e-3;
/// An exchange waits for the slowest frame between any two busy machines.
constexpr double kRoundTripsPerExchange = 1.4;
/// The events that one machine can send within the time of a round trip.
constexpr double kSentEventsPerRoundTrip = 8000;
/// The share of the lookahead that one exchange of frames gains, since promises are sent in steps.
constexpr double kLookaheadEfficiency = 0.75;

struct Neighbor {
  NodeId router = 0;
  TimeNs min_delay_ns = 0;
};

/// Dial's shortest paths from the owned routers, on link delays rounded down to whole layers.
Halo compute_layered_halo(const GroupedValues<Neighbor>& neighbors,
                          std::span<const std::uint32_t> owners, std::uint32_t machine,
                          std::uint32_t depth) {
  constexpr std::uint64_t kOutside = std::numeric_limits<std::uint32_t>::max();
  std::vector<std::uint32_t> layers(owners.size(), kOutside);
  std::vector<std::vector<NodeId>> buckets(std::max(depth, 1U));
  for (NodeId router = 0; router < owners.size(); ++router) {
    if (owners[router] != machine) continue;
    layers[router] = 0;
    buckets[0].push_back(router);
  }
  for (std::uint32_t layer = 0; layer < depth; ++layer) {
    while (!buckets[layer].empty()) {
      const NodeId router = buckets[layer].back();
      buckets[layer].pop_back();
      for (const Neighbor& neighbor : neighbors[router]) {
        const std::uint64_t candidate = layer + neighbor.min_delay_ns / kHaloLayerNs;
        if (candidate >= std::min(depth, layers[neighbor.router])) continue;
        layers[neighbor.router] = candidate;
        buckets[candidate].push_back(neighbor.router);
      }
    }
  }

  Halo halo{std::vector<std::vector<NodeId>>(depth)};
  for (NodeId router = 0; router < owners.size(); ++router) {
    if (layers[router] == kOutside) continue;
    if (owners[router] != machine) halo.layers[layers[router]].push_back(router);
    for (const Neighbor& neighbor : neighbors[router]) {
      if (layers[neighbor.router] != kOutside) continue;
      halo.lookahead_ns =
          std::min(halo.lookahead_ns, neighbor.min_delay_ns + layers[router] * kHaloLayerNs);
    }
  }
  return halo;
}

/// Wall seconds per simulated second. `loads` is the event rate that each machine runs.
double predict_slowdown(const HaloCosts& costs, std::span<const double> loads,
                        TimeNs lookahead_ns) {
  double compute_s = 0;
  for (std::size_t machine = 0; machine < loads.size(); ++machine) {
    compute_s = std::max(compute_s, loads[machine] * kSecondsPerEvent / costs.core_counts[machine]);
  }
  const double exchange_count = kSecond / (kLookaheadEfficiency * lookahead_ns);
  const double waiting_s =
      exchange_count * (costs.round_trip_s * kRoundTripsPerExchange + kFrameHandlingSeconds);
  // Computing and waiting overlap only in part.
  return std::sqrt(compute_s * compute_s + waiting_s * waiting_s);
}

}  // namespace

std::vector<Halo> compute_halos(const RouterGraph& graph, std::span<const std::uint32_t> owners,
                                std::size_t machine_count, std::uint32_t depth,
                                unsigned thread_count) {
  const auto neighbors = group_values<Neighbor>(owners.size(), [&](auto emit) {
    for (const RouterEdge& edge : graph.get_edges()) {
      emit(edge.router_a, Neighbor{edge.router_b, edge.min_delay_ns});
      emit(edge.router_b, Neighbor{edge.router_a, edge.min_delay_ns});
    }
  });
  std::vector<Halo> halos(machine_count);
  run_in_parallel(machine_count, thread_count, [&](std::size_t machine, unsigned) {
    halos[machine] = compute_layered_halo(neighbors, owners, machine, depth);
  });
  return halos;
}

std::uint32_t choose_halo_depth(const RouterGraph& graph, std::span<const std::uint32_t> owners,
                                const HaloCosts& costs) {
  if (is_failpoint_active("cycle_halo_depth")) {
    const Epoch phase = graph.get_plan().epoch % 7;
    return phase == 2 || phase == 4 ? 0 : kCompleteHaloDepth;
  }
  const std::size_t machine_count = costs.core_counts.size();
  const std::vector<double>& router_loads = graph.get_load().router_events;
  const double total_load = std::reduce(router_loads.begin(), router_loads.end());
  std::vector<double> loads(machine_count);
  for (NodeId router = 0; router < owners.size(); ++router)
    loads[owners[router]] += router_loads[router];
  const double complete_slowdown = predict_slowdown(
      costs, std::vector(machine_count, total_load + std::ranges::max(loads)), kInfiniteTime);

  double cut_load = 0;
  for (const RouterEdge& edge : graph.get_edges()) {
    if (owners[edge.router_a] != owners[edge.router_b])
      cut_load += graph.get_load().link_packets[edge.link];
  }
  const double sending_s = cut_load / machine_count / kSentEventsPerRoundTrip * costs.round_trip_s;
  const double plain_slowdown =
      sending_s + predict_slowdown(costs, loads, graph.get_min_cut_delay_ns(owners));
  return plain_slowdown < complete_slowdown ? 0 : kCompleteHaloDepth;
}

}  // namespace orbitwarp
