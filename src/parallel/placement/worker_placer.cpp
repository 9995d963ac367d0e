#include "parallel/placement/worker_placer.h"

#include <algorithm>

#include "base/grouped_values.h"
#include "parallel/placement/channels.h"
#include "parallel/placement/random_units.h"
#include "parallel/placement/unit_partition.h"

namespace orbitwarp {

static_assert(kNoPart == kNoPartition);

static std::vector<std::uint32_t> count_owners_by_part(MachineLayout layout,
                                                       std::uint32_t idle_owner_count = 0) {
  layout.owner_count -= idle_owner_count;
  std::vector<std::uint32_t> counts(layout.pinned_core_count > 0 ? layout.pinned_core_count
                                                                 : layout.owner_count);
  for (PartitionIndex owner = 0; owner < layout.owner_count; ++owner)
    ++counts[owner % counts.size()];
  return counts;
}

static void store_replicas(std::span<const HaloLayer> layers, Arena& arena, NodeMap& node_map) {
  if (layers.empty()) return;
  const auto replicas = arena.construct<PartitionIndex>(node_map.workers.size(), kNoPartition);
  for (PartitionIndex index = 0; index < layers.size(); ++index) {
    for (const UnitId unit : layers[index].units)
      replicas[unit] = node_map.layout.owner_count + index;
  }
  node_map.replicas = replicas;
}

static void store_copy_machines(std::span<const Halo> halos, Arena& arena, NodeMap& node_map) {
  const auto machines = group_values<MachineIndex>(node_map.owner_machines.size(), [&](auto emit) {
    for (MachineIndex machine = 0; machine < halos.size(); ++machine) {
      for (const HaloLayer& layer : halos[machine].layers) {
        for (const UnitId unit : layer.units) emit(unit, machine);
      }
    }
  });
  if (machines.values.empty()) return;
  node_map.copy_offsets = arena.copy(machines.offsets);
  node_map.copy_machines = arena.copy(machines.values);
}

/// By router: each result of `list_partitions(unit)` for any of its units, other than kNoPartition,
/// in the order of the slots.
static GroupedValues<PartitionIndex> group_partitions(const UnitMap& units, auto list_partitions) {
  GroupedValues<PartitionIndex> groups{.offsets = {0}};
  for (NodeId router = 0; router < units.router_count; ++router) {
    units.for_each_unit(router, [&](UnitId unit) {
      for (const PartitionIndex partition : list_partitions(unit)) {
        const auto listed = std::span(groups.values).subspan(groups.offsets.back());
        if (partition != kNoPartition && std::ranges::find(listed, partition) == listed.end())
          groups.values.push_back(partition);
      }
    });
    groups.offsets.push_back(groups.values.size());
  }
  return groups;
}

/// By worker: its WorkerPlacement::nodes.
static GroupedValues<NodeId> list_worker_nodes(const NodeMap& node_map) {
  const UnitMap& units = node_map.units;
  const auto router_workers =
      group_partitions(units, [&](UnitId unit) { return node_map.get_workers(unit); });
  return group_values<NodeId>(node_map.layout.get_worker_count(), [&](auto emit) {
    for (NodeId node = 0; node < units.host_routers.size(); ++node) {
      const NodeId router = units.host_routers[node];
      if (node == router || !units.is_divided(router)) {
        for (const PartitionIndex worker : router_workers[router]) emit(worker, node);
        continue;
      }
      const NodeMap::WorkerPair workers = node_map.get_workers(units.get_node_unit(node));
      const NodeMap::WorkerPair senders =
          node_map.get_workers(units.get_primary_downlink_unit(node));
      for (std::size_t role = 0; role < workers.size(); ++role) {
        if (workers[role] != kNoPartition) emit(workers[role], node);
        if (senders[role] != kNoPartition && senders[role] != workers[role])
          emit(senders[role], node);
      }
    }
  });
}

WorkerPlacer::WorkerPlacer(const MachineLayout& layout, PartitionMode mode, unsigned core_count)
    : layout_(layout),
      mode_(mode),
      core_count_(core_count),
      owner_partitioner_(mode, count_owners_by_part(layout), {core_count}),
      replica_partitioner_(PartitionMode::kDynamic, std::vector(layout.replica_count, 1U),
                           {core_count}) {
  if (layout.pinned_core_count == 0) return;
  for (const std::uint32_t owner_count : count_owners_by_part(layout))
    core_partitioners_.emplace_back(mode, std::vector<std::uint32_t>(owner_count, 1),
                                    PartResources());
}

Placement WorkerPlacer::place_next_epoch(const RouterGraph& graph,
                                         const MachineAssignment& assignment, Arena& arena) {
  const EpochPlan& plan = graph.get_plan();
  Halo halo = assignment.halos.empty() ? Halo() : assignment.halos[layout_.machine];
  if (assignment.is_replicated) halo.layers = divide_complete_halo(graph);
  if (std::exchange(idle_owner_count_, halo.idle_owner_count) != halo.idle_owner_count)
    owner_partitioner_ = {mode_, count_owners_by_part(layout_, idle_owner_count_), {core_count_}};
  const UnitMap units = graph.divide_routers(assignment.divisions, arena);
  const std::vector<UnitEdge> edges =
      has_cut_links() ? list_unit_edges(graph, units) : std::vector<UnitEdge>();
  const auto unit_workers = arena.copy(place_owners(graph, units, edges, assignment));
  const auto workers = arena.construct<WorkerPlacement>(layout_.get_worker_count());
  Placement placement{.node_map = {layout_, units, unit_workers},
                      .slices = SliceGrid(plan.start_ns, plan.end_ns),
                      .workers = workers,
                      .peers = arena.construct<PeerChannel>(layout_.machine_count),
                      .idle_owner_count = idle_owner_count_};

  NodeMap& node_map = placement.node_map;
  store_replicas(halo.layers, arena, node_map);
  node_map.is_replicated = assignment.is_replicated;
  node_map.continues_replicas = assignment.is_replicated && !previous_replicas_.empty();
  node_map.owner_machines = arena.copy(assignment.owners);
  store_copy_machines(assignment.halos, arena, node_map);
  for (MachineIndex machine = 0; machine < assignment.halos.size(); ++machine) {
    const TimeNs lookahead_ns = assignment.halos[machine].lookahead_ns;
    placement.peers[machine].lookahead_ns = lookahead_ns;
    placement.machine_lookahead_ns = std::min(placement.machine_lookahead_ns, lookahead_ns);
  }
  placement.machine_lookahead_ns =
      std::max(placement.machine_lookahead_ns, assignment.cycle_lookahead_ns);
  if (has_cut_links()) connect_workers(graph, edges, arena, placement, workers);

  const GroupedValues<NodeId> nodes = list_worker_nodes(placement.node_map);
  for (std::size_t worker = 0; worker < workers.size(); ++worker) {
    workers[worker].nodes = arena.copy(nodes[worker]);
  }
  find_snapshot_senders(placement.node_map, arena, workers);
  placement.migrated_satellites = remember_owners(graph, assignment, placement.node_map);
  return placement;
}

std::vector<PartitionIndex> WorkerPlacer::place_owners(const RouterGraph& graph,
                                                       const UnitMap& units,
                                                       std::span<const UnitEdge> edges,
                                                       const MachineAssignment& assignment) {
  if (!units.has_divisions() || !owner_partitioner_.balances_units() ||
      layout_.pinned_core_count > 0)
    return place_whole_routers(graph, units, assignment);
  UnitSet owned_units{units, edges, get_unit_loads(graph.get_plan(), graph.get_load(), units)};
  for (UnitId unit = 0; unit < units.get_unit_count(); ++unit) {
    if (assignment.owners[unit] != layout_.machine) owned_units.loads[unit] = UnitSet::kAbsentLoad;
  }
  return partition_among_workers(graph, owned_units, owner_partitioner_);
}

std::vector<PartitionIndex> WorkerPlacer::place_whole_routers(const RouterGraph& graph,
                                                              const UnitMap& units,
                                                              const MachineAssignment& assignment) {
  std::vector<NodeId> owned_routers = graph.list_routers();
  std::erase_if(owned_routers, [&](NodeId router) {
    bool is_owned = false;
    units.for_each_unit(
        router, [&](UnitId unit) { is_owned |= assignment.owners[unit] == layout_.machine; });
    return !is_owned;
  });
  const std::vector<std::uint32_t>& parts =
      owner_partitioner_.update(graph, owned_routers, !assignment.is_replicated);
  std::vector<PartitionIndex> owners = parts;
  for (std::uint32_t core = 0; core < core_partitioners_.size(); ++core) {
    std::vector<NodeId> routers = owned_routers;
    std::erase_if(routers, [&](NodeId router) { return parts[router] != core; });
    const std::vector<std::uint32_t>& ranks = core_partitioners_[core].update(graph, routers);
    for (const NodeId router : routers)
      owners[router] = core + ranks[router] * layout_.pinned_core_count;
  }
  for (UnitId unit = units.router_count; unit < units.get_unit_count(); ++unit)
    owners.push_back(owners[units.get_router(unit)]);
  for (UnitId unit = 0; unit < owners.size(); ++unit) {
    if (assignment.owners[unit] != layout_.machine) owners[unit] = kNoPartition;
  }
  if (mode_ == PartitionMode::kRandom)
    scatter_units(graph, units, assignment.owners, layout_.machine,
                  layout_.owner_count - idle_owner_count_, owners);
  return owners;
}

std::vector<HaloLayer> WorkerPlacer::divide_complete_halo(const RouterGraph& graph) {
  const std::vector<std::uint32_t>& parts =
      replica_partitioner_.update(graph, graph.list_routers());
  std::vector<HaloLayer> layers(layout_.replica_count);
  for (NodeId router = 0; router < parts.size(); ++router)
    layers[parts[router]].units.push_back(router);
  return layers;
}

/// A node's state is with its previous owner, and packets on their way to it are with the previous
/// owners of its previous neighbors.
void WorkerPlacer::find_snapshot_senders(const NodeMap& node_map, Arena& arena,
                                         std::span<WorkerPlacement> workers) const {
  std::vector<std::vector<PartitionIndex>> senders(workers.size());
  std::vector<bool> is_listed(workers.size() * layout_.get_partition_count());
  const UnitMap& units = node_map.units;
  const auto list_receivers = [&](bool is_owner) {
    return group_partitions(
        units, [&](UnitId unit) { return node_map.get_snapshot_receivers(unit, is_owner); });
  };
  const std::array receivers = {list_receivers(false), list_receivers(true)};
  const auto add_pair = [&](PartitionIndex sender, PartitionIndex worker) {
    if (is_listed[sender * workers.size() + worker]) return;
    is_listed[sender * workers.size() + worker] = true;
    senders[worker].push_back(sender);
  };
  const auto add_sender = [&](NodeId node, NodeId previous_router) {
    const NodeId router = units.host_routers[node];
    for (const PartitionIndex worker : receivers[0][router])
      add_pair(previous_replicas_[previous_router], worker);
    for (const PartitionIndex worker : receivers[1][router]) {
      for (const PartitionIndex sender : previous_owners_[previous_router])
        add_pair(sender, worker);
    }
  };
  for (NodeId node = 0; node < previous_host_routers_.size(); ++node) {
    // A terminal that keeps its host has the sender and the receivers of that router.
    const NodeId previous_router = previous_host_routers_[node];
    if (previous_router == node || previous_router != units.host_routers[node])
      add_sender(node, previous_router);
  }
  for (const auto& [satellite, terminal] : previous_secondary_links_)
    add_sender(terminal, satellite);
  for (const RouterEdge& edge : previous_edges_) {
    add_sender(edge.router_a, edge.router_b);
    add_sender(edge.router_b, edge.router_a);
  }
  for (std::size_t worker = 0; worker < workers.size(); ++worker) {
    if (previous_host_routers_.empty())
      senders[worker] = {layout_.get_machine_partition(layout_.machine)};
    workers[worker].snapshot_senders = arena.copy(senders[worker]);
  }
}

std::uint32_t WorkerPlacer::remember_owners(const RouterGraph& graph,
                                            const MachineAssignment& assignment,
                                            const NodeMap& node_map) {
  const bool is_first_epoch = previous_host_routers_.empty();
  previous_host_routers_.assign(node_map.units.host_routers.begin(),
                                node_map.units.host_routers.end());
  previous_replicas_.clear();
  if (node_map.is_replicated)
    previous_replicas_.assign(node_map.replicas.begin(), node_map.replicas.end());
  if (has_cut_links()) previous_edges_ = graph.get_edges();
  previous_secondary_links_.clear();
  for (const LinkIndex index : graph.get_plan().secondary_links) {
    if (index == kNoLink) continue;
    const Link& link = graph.get_plan().links[index];
    previous_secondary_links_.emplace_back(link.node_a, link.node_b);
  }
  const auto owners = std::exchange(
      previous_owners_, group_partitions(node_map.units, [&](UnitId unit) {
        const MachineIndex machine = assignment.owners[unit];
        return std::array{machine == layout_.machine ? node_map.workers[unit]
                                                     : layout_.get_machine_partition(machine)};
      }));
  std::uint32_t migrated_count = 0;
  for (NodeId router = 0; !is_first_epoch && graph.is_satellite(router); ++router) {
    const PartitionIndex worker = node_map.workers[router];
    if (worker != kNoPartition && worker != owners[router].front()) ++migrated_count;
  }
  return migrated_count;
}

}  // namespace orbitwarp
