#include "parallel/placement/halo_candidates.h"

#include <map>

namespace orbitwarp {
namespace {

constexpr std::size_t kArenaBytes = std::size_t{4} << 30;
// HaloCandidate::owner_cost grows with the halo's share of the load, until most routers are
// divided.
constexpr double kOwnerCostPerShare = 2;
constexpr double kMaxOwnerCost = 1.1;

/// Adds to `assignment` a division of each router that a halo would otherwise copy whole.
/// Returns the resulting units.
UnitMap divide_border_routers(const RouterGraph& graph, std::span<const MachineCapacity> capacities,
                              std::span<const TimeNs> depths_ns, Arena& arena,
                              MachineAssignment& assignment) {
  if (!graph.allows_divisions() || std::ranges::max(depths_ns) == 0)
    return graph.divide_routers(assignment.divisions, arena);
  const UnitMap routers = graph.divide_routers({}, arena);
  const HaloFinder finder(routers, list_unit_edges(graph, routers),
                          std::span(assignment.owners).first(routers.router_count),
                          capacities.size());
  std::vector<bool> is_divided(routers.router_count);
  for (const RouterDivision& division : assignment.divisions) is_divided[division.router] = true;
  const UnitMap old_units = graph.number_units(assignment.divisions);
  for (MachineIndex machine = 0; machine < capacities.size(); ++machine) {
    const Halo halo =
        finder.find_halo(machine, depths_ns[machine], capacities[machine].replica_count);
    for (const HaloLayer& layer : halo.layers) {
      for (const NodeId router : layer.units) {
        if (!is_divided[router]) assignment.divisions.push_back({router});
        is_divided[router] = true;
      }
    }
  }
  const UnitMap units = graph.divide_routers(assignment.divisions, arena);
  assignment.owners = inherit_unit_values(old_units, assignment.owners, units);
  return units;
}

std::vector<NodeId> find_clusters(const UnitMap& units, std::span<const UnitEdge> edges) {
  std::vector<std::pair<NodeId, NodeId>> pairs;
  for (const UnitEdge& edge : edges) {
    if (edge.min_delay_ns < kShortLinkNs)
      pairs.emplace_back(units.get_router(edge.sender), units.get_router(edge.receiver));
  }
  std::vector clusters(units.router_count, kNoNode);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const auto& [router_a, router_b] : pairs) {
      const NodeId least = std::min({router_a, router_b, clusters[router_a], clusters[router_b]});
      for (const NodeId router : {router_a, router_b})
        has_changed |= std::exchange(clusters[router], least) != least;
    }
  }
  return clusters;
}

}  // namespace

HaloCandidateBuilder::HaloCandidateBuilder(const RouterGraph& graph,
                                           std::span<const MachineCapacity> capacities,
                                           std::span<const TimeNs> max_depths_ns,
                                           MachineAssignment& assignment)
    : capacities_(capacities),
      assignment_(assignment),
      arena_(kArenaBytes),
      units_(divide_border_routers(graph, capacities, max_depths_ns, arena_, assignment)),
      edges_(list_unit_edges(graph, units_)),
      finder_(units_, edges_, assignment.owners, capacities.size()),
      clusters_(find_clusters(units_, edges_)),
      unit_loads_(get_unit_loads(graph.get_plan(), graph.get_load(), units_)),
      output_rates_pps_(unit_loads_.size()),
      owned_loads_(capacities.size(), 1),
      cut_rates_pps_(capacities.size()) {
  const std::vector<MachineIndex>& owners = assignment.owners;
  for (UnitId unit = 0; unit < owners.size(); ++unit)
    owned_loads_[owners[unit]] += unit_loads_[unit];
  for (const UnitEdge& edge : edges_) {
    if (edge.link == kNoLink) continue;
    const bool is_cut = owners[edge.sender] != owners[edge.receiver];
    (is_cut ? cut_rates_pps_[owners[edge.receiver]] : output_rates_pps_[edge.sender]) +=
        graph.get_load().link_packets[edge.link] / 2;
  }
}

double HaloCandidateBuilder::sum_loads(const HaloLayer& layer) const {
  double load = 0;
  for (const UnitId unit : layer.units) load += unit_loads_[unit];
  return load;
}

std::vector<HaloLayer> HaloCandidateBuilder::divide_layer(const HaloLayer& layer,
                                                          std::size_t part_count) const {
  // The units of a cluster stay together, since their replicas would take turns.
  std::map<UnitId, HaloLayer> groups;
  for (const UnitId unit : layer.units) {
    const NodeId cluster = clusters_[units_.get_router(unit)];
    groups[cluster == kNoNode ? unit : cluster].units.push_back(unit);
  }
  std::multimap<double, const HaloLayer*, std::greater<>> groups_by_load;
  for (const auto& [key, group] : groups) groups_by_load.emplace(sum_loads(group), &group);
  std::vector<HaloLayer> parts(part_count, {layer.lag_ns});
  std::vector<double> loads(part_count);
  for (const auto& [load, group] : groups_by_load) {
    const std::size_t part = std::ranges::min_element(loads) - loads.begin();
    loads[part] += load;
    std::ranges::copy(group->units, std::back_inserter(parts[part].units));
  }
  std::erase_if(parts, [](const HaloLayer& part) { return part.units.empty(); });
  return parts;
}

void HaloCandidateBuilder::divide_layers(double max_load, std::size_t max_count, Halo& halo) const {
  const std::vector<HaloLayer> layers = std::exchange(halo.layers, {});
  std::vector<std::size_t> part_counts(layers.size(), 1);
  std::vector<double> part_loads(layers.size());
  std::ranges::transform(layers, part_loads.begin(),
                         [&](const HaloLayer& layer) { return sum_loads(layer); });
  for (std::size_t count = layers.size(); count > 0 && count < max_count; ++count) {
    const std::size_t index = std::ranges::max_element(part_loads) - part_loads.begin();
    if (part_loads[index] <= max_load) break;
    part_loads[index] = sum_loads(layers[index]) / static_cast<double>(++part_counts[index]);
  }
  for (std::size_t index = 0; index < layers.size(); ++index) {
    std::ranges::move(part_counts[index] == 1 ? std::vector{layers[index]}
                                              : divide_layer(layers[index], part_counts[index]),
                      std::back_inserter(halo.layers));
  }
}

HaloCandidate HaloCandidateBuilder::build_candidate(MachineIndex machine, TimeNs depth_ns) const {
  const MachineCapacity& capacity = capacities_[machine];
  HaloCandidate candidate{.depth_ns = depth_ns,
                          .halo = finder_.find_halo(machine, depth_ns, capacity.replica_count),
                          .input_rate_pps = cut_rates_pps_[machine]};
  Halo& halo = candidate.halo;
  double halo_share = 0;
  for (const HaloLayer& layer : halo.layers) {
    halo_share += sum_loads(layer) / owned_loads_[machine];
    for (const UnitId unit : layer.units) candidate.input_rate_pps += output_rates_pps_[unit];
  }
  const CoreDivision cores = divide_cores(capacity, halo_share);
  halo.idle_owner_count = cores.idle_owner_count;
  const double max_load = cores.max_replica_share * owned_loads_[machine];
  divide_layers(max_load, capacity.replica_count, halo);
  double overload = 1;
  for (const HaloLayer& layer : halo.layers)
    overload = std::max(overload, sum_loads(layer) / max_load);
  candidate.slowdown = cores.slowdown * overload;
  candidate.owner_cost = std::min(1 + kOwnerCostPerShare * halo_share, kMaxOwnerCost);
  candidate.lookahead_ns = std::max(halo.lookahead_ns, assignment_.cycle_lookahead_ns);
  return candidate;
}

}  // namespace orbitwarp
