#pragma once

#include <vector>

#include "base/arena.h"
#include "base/grouped_values.h"
#include "parallel/placement/machine_assigner.h"
#include "parallel/placement/placement.h"

namespace orbitwarp {

/// Turns the machine assignments of consecutive epochs into the placements of one machine.
class WorkerPlacer {
 public:
  WorkerPlacer(const MachineLayout& layout, PartitionMode mode, unsigned core_count);

  /// In the first placement, each worker's only snapshot sender is its own machine process, which
  /// reads the checkpoint.
  Placement place_next_epoch(const RouterGraph& graph, const MachineAssignment& assignment,
                             Arena& arena);

 private:
  bool has_cut_links() const { return layout_.get_worker_count() > 1 || layout_.machine_count > 1; }
  /// By unit: its local owner, or kNoPartition.
  std::vector<PartitionIndex> place_owners(const RouterGraph& graph, const UnitMap& units,
                                           std::span<const UnitEdge> edges,
                                           const MachineAssignment& assignment);
  /// The same if all local units of a router stay together.
  std::vector<PartitionIndex> place_whole_routers(const RouterGraph& graph, const UnitMap& units,
                                                  const MachineAssignment& assignment);
  std::vector<HaloLayer> divide_complete_halo(const RouterGraph& graph);
  void find_snapshot_senders(const NodeMap& node_map, Arena& arena,
                             std::span<WorkerPlacement> workers) const;
  /// Returns the number of satellites that moved to a local worker.
  std::uint32_t remember_owners(const RouterGraph& graph, const MachineAssignment& assignment,
                                const NodeMap& node_map);

  MachineLayout layout_;
  PartitionMode mode_;
  unsigned core_count_;
  std::uint32_t idle_owner_count_ = 0;
  /// Divides among the owners or, if they are pinned, among the cores.
  Partitioner owner_partitioner_;
  /// By core: divides among its pinned owners, whose events then stay in its cache.
  std::vector<Partitioner> core_partitioners_;
  Partitioner replica_partitioner_;

  // The previous epoch.
  std::vector<NodeId> previous_host_routers_;
  /// The satellite and the terminal of each.
  std::vector<std::pair<NodeId, NodeId>> previous_secondary_links_;
  /// By router: the local workers and the other machines that owned its units, that of the base
  /// first.
  GroupedValues<PartitionIndex> previous_owners_;
  /// By router. Empty unless it was replicated.
  std::vector<PartitionIndex> previous_replicas_;
  std::vector<RouterEdge> previous_edges_;
};

}  // namespace orbitwarp
