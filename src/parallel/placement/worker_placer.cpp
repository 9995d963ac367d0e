#include "parallel/placement/worker_placer.h"

#include <algorithm>
#include <numeric>

#include "base/grouped_values.h"
#include "parallel/placement/channels.h"

namespace orbitwarp {

static_assert(kNoPart == kNoPartition);

static std::vector<std::uint32_t> count_owners_by_part(MachineLayout layout, std::uint32_t idle_owner_count = 0) {
  layout.owner_count -= idle_owner_count;
  std::vector<std::uint32_t> counts(layout.pinned_core_count > 0 ? layout.pinned_core_count
                                                                 : layout.owner_count);
  for (PartitionIndex owner = 0; owner < layout.owner_count; ++owner)
    ++counts[owner % counts.size()];
  return counts;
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

WorkerPlacer::WorkerPlacer(const Scenario& scenario, const MachineLayout& layout,
                           PartitionMode mode, unsigned core_count)
    : scenario_(scenario),
      layout_(layout),
      mode_(mode),
 core_count_(core_count),
 owner_partitioner_(mode, count_owners_by_part(layout), {core_count}) {
  if (layout.pinned_core_count == 0) return;
  for (const std::uint32_t owner_count : count_owners_by_part(layout))
    core_partitioners_.emplace_back(mode, std::vector<std::uint32_t>(owner_count, 1),
                                    PartResources());
}

Placement WorkerPlacer::place_next_epoch(const RouterGraph& graph,
                                         const MachineAssignment& assignment, Arena& arena) {
  const EpochPlan& plan = graph.get_plan();
  Halo halo = assignment.halos.empty() ? Halo() : assignment.halos[layout_.machine];
  if (assignment.is_replicated) halo.layers = {{0, graph.list_routers(), layout_.replica_count}};
  if (std::exchange(idle_owner_count_, halo.idle_owner_count) != halo.idle_owner_count)
    owner_partitioner_ = {mode_, count_owners_by_part(layout_, idle_owner_count_), {core_count_}};
  const auto router_workers = arena.copy(place_owners(graph, assignment));
  const auto workers = arena.construct<WorkerPlacement>(layout_.get_worker_count());
  Placement placement{.node_map = {layout_, find_host_routers(plan, arena), router_workers},
                      .slices = SliceGrid(plan.start_ns, plan.end_ns),
                      .workers = workers,
.peers = arena.construct<PeerChannel>(layout_.machine_count),
.idle_owner_count = idle_owner_count_};

  NodeMap& node_map = placement.node_map;
  node_map.replicas = place_replicas(graph, halo.layers, arena);
  node_map.is_replicated = assignment.is_replicated;
  node_map.continues_replicas = assignment.is_replicated && !previous_replicas_.empty();
  node_map.owner_machines = arena.copy(assignment.owners);
  store_copy_machines(assignment.halos, arena, node_map);
  for (MachineIndex machine = 0; machine < assignment.halos.size(); ++machine) {
    const TimeNs lookahead_ns = assignment.halos[machine].lookahead_ns;
    placement.peers[machine].lookahead_ns = lookahead_ns;
    placement.machine_lookahead_ns = std::min(placement.machine_lookahead_ns, lookahead_ns);
  }
  if (has_cut_links()) connect_workers(graph, arena, placement, workers);

  const auto nodes = group_values<NodeId>(workers.size(), [&](auto emit) {
    for (NodeId node = 0; node < node_map.host_routers.size(); ++node) {
      for (const PartitionIndex worker : node_map.get_workers(node_map.host_routers[node])) {
        if (worker != kNoPartition) emit(worker, node);
      }
    }
  });
  for (std::size_t worker = 0; worker < workers.size(); ++worker) {
    workers[worker].nodes = arena.copy(nodes[worker]);
  }
  find_snapshot_senders(placement.node_map, arena, workers);
  placement.migrated_satellites = remember_owners(graph, assignment, placement.node_map);
  return placement;
}

std::vector<PartitionIndex> WorkerPlacer::place_owners(const RouterGraph& graph,
                                                       const MachineAssignment& assignment) {
  std::vector<NodeId> owned_routers;
  for (NodeId router = 0; router < graph.get_router_count(); ++router) {
    if (assignment.owners[router] == layout_.machine) owned_routers.push_back(router);
  }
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
  return owners;
}

std::span<const PartitionIndex> WorkerPlacer::place_replicas(const RouterGraph& graph,
                                                             std::span<const HaloLayer> layers,
                                                             Arena& arena) {
  if (layers.empty()) return {};
  const auto replicas = arena.construct<PartitionIndex>(graph.get_router_count(), kNoPartition);
  PartitionIndex first_replica = layout_.owner_count;
  for (const HaloLayer& layer : layers) {
    const auto entry = layer_partitioners_.try_emplace(
        layer.replica_count, PartitionMode::kDynamic, std::vector(layer.replica_count, 1U),
        PartResources{core_count_});
    const std::vector<std::uint32_t>& parts = entry.first->second.update(graph, layer.units);
    for (const UnitId unit : layer.units) replicas[unit] = first_replica + parts[unit];
    first_replica += layer.replica_count;
  }
  return replicas;
}

std::span<const NodeId> WorkerPlacer::find_host_routers(const EpochPlan& plan, Arena& arena) const {
  const NodeId router_count = scenario_.get_router_count();
  const auto host_routers = arena.allocate<NodeId>(scenario_.get_node_count());
  // A router hosts itself, and the terminals without a link are spread over all routers.
  std::iota(host_routers.begin(), host_routers.begin() + router_count, 0);
  for (NodeId node = router_count; node < host_routers.size(); ++node) {
    const NodeId satellite = plan.primary_satellites[node - router_count];
    host_routers[node] = satellite == kNoNode ? node % router_count : satellite;
  }
  return host_routers;
}

/// A node's state is with its previous owner, and packets on their way to it are with the previous
/// owners of its previous neighbors.
void WorkerPlacer::find_snapshot_senders(const NodeMap& node_map, Arena& arena,
                                         std::span<WorkerPlacement> workers) const {
  std::vector<std::vector<PartitionIndex>> senders(workers.size());
  std::vector<bool> is_listed(workers.size() * layout_.get_partition_count());
  const auto add_sender = [&](NodeId node, NodeId previous_router) {
    for (const bool is_owner : {true, false}) {
      for (const PartitionIndex worker : node_map.get_snapshot_receivers(node_map.host_routers[node], is_owner)) {
        if (worker == kNoPartition) continue;
        const PartitionIndex sender =
            (is_owner ? previous_owners_ : previous_replicas_)[previous_router];
        if (is_listed[sender * workers.size() + worker]) continue;
        is_listed[sender * workers.size() + worker] = true;
        senders[worker].push_back(sender);
      }
    }
  };
  for (NodeId node = 0; node < previous_host_routers_.size(); ++node) {
    // A terminal that keeps its host has the sender and the receivers of that router.
    const NodeId previous_router = previous_host_routers_[node];
    if (previous_router == node || previous_router != node_map.host_routers[node])
      add_sender(node, previous_router);
  }
  for (const auto& [satellite, terminal] : previous_secondary_links_)
    add_sender(terminal, satellite);
  for (const RouterEdge& edge : previous_edges_) {
    add_sender(edge.router_a, edge.router_b);
    add_sender(edge.router_b, edge.router_a);
  }
  for (std::size_t worker = 0; worker < workers.size(); ++worker) {
    if (previous_owners_.empty())
      senders[worker] = {layout_.get_machine_partition(layout_.machine)};
    workers[worker].snapshot_senders = arena.copy(senders[worker]);
  }
}

std::uint32_t WorkerPlacer::remember_owners(const RouterGraph& graph,
                                            const MachineAssignment& assignment,
                                            const NodeMap& node_map) {
  const bool is_first_epoch = previous_owners_.empty();
  previous_host_routers_.assign(node_map.host_routers.begin(), node_map.host_routers.end());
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
  previous_owners_.resize(graph.get_router_count());
  std::uint32_t migrated_count = 0;
  for (NodeId router = 0; router < previous_owners_.size(); ++router) {
    const bool is_owned = assignment.owners[router] == layout_.machine;
    const PartitionIndex owner = is_owned
                                     ? node_map.workers[router]
                                     : layout_.get_machine_partition(assignment.owners[router]);
    const bool has_moved = std::exchange(previous_owners_[router], owner) != owner;
    if (has_moved && is_owned && graph.is_satellite(router)) ++migrated_count;
  }
  return is_first_epoch ? 0 : migrated_count;
}

}  // namespace orbitwarp
