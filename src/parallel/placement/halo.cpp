#include "parallel/placement/halo.h"

#include <algorithm>
#include <functional>

#include "parallel/placement/contraction.h"

namespace orbitwarp {
namespace {

/// A link that is shorter than the step between two layers forces its sender into the layer of its
/// receiver. With a step of 2 ms, chains of such links span whole shells:
/// journal/transmitter-halos.md.
constexpr TimeNs kMaxLayerStepNs = kShortLinkNs;
constexpr TimeNs kMaxLayerCount = 8;

/// Empty layers with lags from `lag_ns` on, and below `depth_ns`.
std::vector<HaloLayer> make_layers(TimeNs lag_ns, TimeNs depth_ns, std::uint32_t max_count) {
  // Short edges between machines form no cycle, and must form none with the first layer either.
  const bool has_short_cut = lag_ns < kShortLinkNs;
  std::vector<HaloLayer> layers;
  for (std::uint32_t count =
           std::min(count_useful_layers(depth_ns - (has_short_cut ? 0 : lag_ns)), max_count);
       count > 0; --count) {
    layers.push_back({lag_ns});
    lag_ns += (depth_ns - lag_ns) / count;
    if (has_short_cut && layers.size() == 1) lag_ns = std::min(lag_ns, kShortLinkNs);
  }
  return layers;
}

}  // namespace

std::uint32_t count_useful_layers(TimeNs depth_ns) {
  return std::min((depth_ns + kMaxLayerStepNs - 1) / kMaxLayerStepNs, kMaxLayerCount);
}

HaloFinder::HaloFinder(const UnitMap& units, std::span<const UnitEdge> edges,
                       std::span<const MachineIndex> owner_machines, std::uint32_t machine_count)
    : units_(units), owner_machines_(owner_machines) {
  const auto group_inputs = [&](bool reaches_router) {
    return group_values<UnitEdge>(units.get_unit_count(), [&](auto emit) {
      for (const UnitEdge& edge : edges) {
        if (edge.reaches_router == reaches_router) emit(edge.receiver, edge);
      }
    });
  };
  unit_inputs_ = group_inputs(false);
  router_inputs_ = group_inputs(true);
  cut_edges_ = group_values<UnitEdge>(machine_count, [&](auto emit) {
    for (const UnitEdge& edge : edges) {
      MachineIndex previous = owner_machines[edge.sender];
      for_each_receiver(units, edge, [&](UnitId receiver) {
        const MachineIndex machine = owner_machines[receiver];
        if (machine != owner_machines[edge.sender] && machine != previous)
          emit(previous = machine, edge);
      });
    }
  });
}

Halo HaloFinder::find_halo(MachineIndex machine, TimeNs depth_ns,
                           std::uint32_t max_layer_count) const {
  Halo halo;
  for (const UnitEdge& edge : cut_edges_[machine])
    halo.lookahead_ns = std::min(halo.lookahead_ns, edge.min_delay_ns);
  // In one layer, edges without a delay could lead both to and from the owners: a deadlock.
  const bool needs_two_layers = halo.lookahead_ns == 0 && depth_ns > kShortLinkNs;
  if (halo.lookahead_ns >= depth_ns || (needs_two_layers && max_layer_count < 2)) return halo;

  halo.layers =
      make_layers(std::exchange(halo.lookahead_ns, kInfiniteTime), depth_ns, max_layer_count);

  // By layer: the senders that may have at most its lag. Dijkstra's algorithm, with these buckets.
  std::vector<std::vector<UnitId>> candidates(halo.layers.size());
  std::vector<std::pair<UnitId, TimeNs>> distant_senders;
  const auto add_sender = [&](const UnitEdge& edge, TimeNs receiver_lag_ns) {
    if (owner_machines_[edge.sender] == machine) return;
    const TimeNs lag_ns = receiver_lag_ns + edge.min_delay_ns;
    if (lag_ns >= depth_ns) return distant_senders.push_back({edge.sender, lag_ns});
    const auto next_layer = std::ranges::upper_bound(halo.layers, lag_ns, {}, &HaloLayer::lag_ns);
    candidates[next_layer - halo.layers.begin() - 1].push_back(edge.sender);
  };
  for (const UnitEdge& edge : cut_edges_[machine]) add_sender(edge, 0);
  std::vector<bool> is_copied(units_.get_unit_count());
  std::vector<bool> has_searched_router(units_.router_count);
  for (std::size_t index = 0; index < halo.layers.size(); ++index) {
    HaloLayer& layer = halo.layers[index];
    while (!candidates[index].empty()) {
      const UnitId unit = candidates[index].back();
      candidates[index].pop_back();
      if (is_copied[unit]) continue;
      is_copied[unit] = true;
      layer.units.push_back(unit);
      for (const UnitEdge& edge : unit_inputs_[unit]) add_sender(edge, layer.lag_ns);
      const NodeId router = units_.get_router(unit);
      if (has_searched_router[router]) continue;
      has_searched_router[router] = true;
      for (const UnitEdge& edge : router_inputs_[router]) {
        if (units_.may_reach(edge.sender, unit)) {
          add_sender(edge, layer.lag_ns);
        } else {
          has_searched_router[router] = false;
        }
      }
    }
  }

  for (const auto& [sender, lag_ns] : distant_senders) {
    if (!is_copied[sender]) halo.lookahead_ns = std::min(halo.lookahead_ns, lag_ns);
  }
  std::erase_if(halo.layers, [](const HaloLayer& layer) { return layer.units.empty(); });
  for (HaloLayer& layer : halo.layers) std::ranges::sort(layer.units);
  return halo;
}

}  // namespace orbitwarp
