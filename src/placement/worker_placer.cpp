#include "placement/worker_placer.h"

#include <algorithm>

#include "base/grouped_values.h"
#include "placement/channels.h"

namespace orbitwarp {

static_assert(kNoPart == kNoPartition);

WorkerPlacer::WorkerPlacer(const Scenario& scenario, const MachineLayout& layout,
                           PartitionMode mode, unsigned core_count)
    : scenario_(scenario),
      layout_(layout),
      core_count_(core_count),
      owner_partitioner_(mode, std::vector<std::uint32_t>(layout.owner_count, 1), core_count),
      replica_partitioner_(PartitionMode::kDynamic,
                           std::vector<std::uint32_t>(layout.replica_count, 1), core_count) {}

Placement WorkerPlacer::place_next_epoch(const RouterGraph& graph,
                                         const MachineAssignment& assignment, Arena& arena) {
  const EpochPlan& plan = graph.get_plan();
  std::vector<NodeId> owned_routers;
  for (NodeId router = 0; router < graph.get_router_count(); ++router) {
    if (assignment.owners[router] == layout_.machine) owned_routers.push_back(router);
  }
  const bool has_replicas = assignment.halo_depth == kCompleteHaloDepth;
  const auto router_workers =
      arena.copy(owner_partitioner_.update(graph, owned_routers, !has_replicas));
  const auto workers = arena.construct<WorkerPlacement>(layout_.get_worker_count());
  Placement placement{.node_map = {layout_, find_host_routers(plan, arena), router_workers},
                      .slices = SliceGrid(plan.start_ns, plan.end_ns),
                      .workers = workers};

  if (has_replicas) {
    place_replicas(graph, assignment, arena, placement.node_map);
  } else if (layout_.machine_count > 1) {
    const std::vector<Halo> halos = compute_halos(graph, assignment.owners, layout_.machine_count,
                                                  assignment.halo_depth, core_count_);
    place_layers(graph, halos[layout_.machine], router_workers);
    placement.node_map.remote_machines = find_remote_machines(assignment, halos, arena);
    placement.machine_lookahead_ns =
        std::ranges::min_element(halos, {}, &Halo::lookahead_ns)->lookahead_ns;
  }
  if (has_cut_links()) connect_workers(graph, assignment.owners, arena, placement, workers);

  const auto nodes = group_values<NodeId>(workers.size(), [&](auto emit) {
    for (NodeId node = 0; node < placement.node_map.host_routers.size(); ++node) {
      for (const PartitionIndex worker : placement.node_map.get_workers(node)) {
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

void WorkerPlacer::place_replicas(const RouterGraph& graph, const MachineAssignment& assignment,
                                  Arena& arena, NodeMap& node_map) {
  const auto replicas = arena.copy(replica_partitioner_.update(graph, graph.list_routers()));
  for (PartitionIndex& replica : replicas) replica += layout_.owner_count;
  node_map.replicas = replicas;
  node_map.continues_replicas = !previous_replicas_.empty();
  if (layout_.machine_count == 1) return;
  node_map.remote_machines =
      node_map.continues_replicas
          ? find_remote_machines(assignment, {}, arena)
          : arena.construct<MachineSet>(replicas.size(), layout_.get_other_machines());
}

std::span<const NodeId> WorkerPlacer::find_host_routers(const EpochPlan& plan, Arena& arena) const {
  const NodeId router_count = scenario_.get_router_count();
  const auto host_routers = arena.allocate<NodeId>(scenario_.get_node_count());
  // A router hosts itself, and the terminals without a link are spread over all routers.
  for (NodeId node = 0; node < host_routers.size(); ++node)
    host_routers[node] = node % router_count;
  for (const Link& link : plan.links) {
    if (link.node_b >= router_count && !link.is_secondary) host_routers[link.node_b] = link.node_a;
  }
  return host_routers;
}

std::span<const MachineSet> WorkerPlacer::find_remote_machines(const MachineAssignment& assignment,
                                                               std::span<const Halo> halos,
                                                               Arena& arena) const {
  const auto machines = arena.construct<MachineSet>(assignment.owners.size());
  for (MachineIndex machine = 0; machine < halos.size(); ++machine) {
    for (const std::vector<NodeId>& layer : halos[machine].layers) {
      for (const NodeId router : layer) machines[router].set(machine);
    }
  }
  for (NodeId router = 0; router < machines.size(); ++router) {
    machines[router].set(assignment.owners[router]).reset(layout_.machine);
  }
  return machines;
}

/// Gives each layer a worker, and splits the layers that are more than one core's share of the
/// load.
void WorkerPlacer::place_layers(const RouterGraph& graph, const Halo& halo,
                                std::span<PartitionIndex> workers) const {
  struct Layer {
    std::span<const NodeId> routers;
    double load = 0;
    std::uint32_t worker_count = 1;

    double get_worker_load() const { return load / worker_count; }
  };
  std::vector<Layer> layers;
  for (const std::vector<NodeId>& routers : halo.layers) {
    if (!routers.empty()) layers.push_back({routers});
  }
  if (layers.empty()) return;

  const std::vector<double>& router_loads = graph.get_load().router_events;
  double machine_load = 0;
  for (NodeId router = 0; router < workers.size(); ++router) {
    if (workers[router] != kNoPartition) machine_load += router_loads[router];
  }
  for (Layer& layer : layers) {
    for (const NodeId router : layer.routers) layer.load += router_loads[router];
    machine_load += layer.load;
  }
  for (std::size_t used_count = layers.size(); used_count < layout_.halo_count; ++used_count) {
    Layer& busiest = *std::ranges::max_element(layers, {}, &Layer::get_worker_load);
    if (busiest.get_worker_load() <= std::max(machine_load / core_count_, kMinHaloSplitLoad)) break;
    ++busiest.worker_count;
  }

  PartitionIndex first_worker = layout_.owner_count;
  for (const Layer& layer : layers) {
    Partitioner partitioner(PartitionMode::kDynamic,
                            std::vector<std::uint32_t>(layer.worker_count, 1), core_count_);
    const std::vector<std::uint32_t>& parts = partitioner.update(graph, layer.routers);
    for (const NodeId router : layer.routers) workers[router] = first_worker + parts[router];
    first_worker += layer.worker_count;
  }
}

/// A node's state is with its previous owner, and packets on their way to it are with the previous
/// owners of its previous neighbors.
void WorkerPlacer::find_snapshot_senders(const NodeMap& node_map, Arena& arena,
                                         std::span<WorkerPlacement> workers) const {
  std::vector<std::vector<PartitionIndex>> senders(workers.size());
  std::vector<bool> is_listed(workers.size() * layout_.get_partition_count());
  const auto add_sender = [&](NodeId node, NodeId previous_router) {
    for (const bool is_owner : {true, false}) {
      for (const PartitionIndex worker : node_map.get_snapshot_receivers(node, is_owner)) {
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
    add_sender(node, previous_host_routers_[node]);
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
