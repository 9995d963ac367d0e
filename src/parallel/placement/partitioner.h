#pragma once

#include <span>
#include <vector>

#include "parallel/placement/balanced_partition.h"
#include "parallel/placement/partition_mode.h"
#include "parallel/placement/router_graph.h"

namespace orbitwarp {

/// Divides a set of routers among machines, or among the workers of one machine, epoch after epoch.
class Partitioner {
 public:
  /// Part `p` gets a load in proportion to `part_sizes[p]`, and at least that many satellites if
  /// there are enough.
  Partitioner(PartitionMode mode, std::vector<std::uint32_t> part_sizes, PartResources resources);

  /// Makes each part a sample of the whole constellation, instead of a region.
  void scatter_parts() { is_scattered_ = true; }

  /// Makes the loads of later partitions proportional to `speeds`, which is indexed by part.
  void set_speeds(std::vector<double> speeds) { speeds_ = std::move(speeds); }
  std::span<const double> get_speeds() const { return speeds_; }

  /// True if the parts follow the load, and a finer balance shortens the run.
  bool balances_units() const {
    return mode_ == PartitionMode::kDynamic && part_sizes_.size() > 1 &&
           (resources_.are_machines || part_sizes_.size() <= resources_.parallelism);
  }
  /// Makes the next update compute a partition, however recent the last one is.
  void expire_partition() { routers_.clear(); }

  /// Returns the part of each router, or kNoPart for those not in the sorted `routers`. Without
  /// `needs_lookahead`, short links are cut like any others, and a part may have any number of
  /// peers.
  const std::vector<std::uint32_t>& update(const RouterGraph& graph,
                                           std::span<const NodeId> routers,
                                           bool needs_lookahead = true);

 private:
  bool is_outdated(const RouterGraph& graph) const;
  /// The mean predicted load of the workers of all parts.
  double compute_worker_load(const RouterGraph& graph) const;
  /// Returns `parts_` for the routers of `graph`. It is empty before the first update.
  std::vector<std::uint32_t> take_previous_parts(const RouterGraph& graph);
  void assign_routers(const RouterGraph& graph, std::span<const std::uint32_t> previous_parts);
  void deal_routers(const RouterGraph& graph);
  void supply_satellites(const RouterGraph& graph);
  void relabel_parts(std::span<const std::uint32_t> previous_parts);

  PartitionMode mode_;
  std::vector<std::uint32_t> part_sizes_;
  std::vector<double> speeds_{part_sizes_.begin(), part_sizes_.end()};
  PartResources resources_;
  bool is_scattered_ = false;
  bool needs_lookahead_ = true;
  std::vector<NodeId> routers_;
  std::vector<std::uint32_t> parts_;
  /// RouterGraph::get_extra_routers of the last elements of `parts_`.
  std::vector<NodeId> extra_routers_;
  GroupPartitioner group_partitioner_;
  /// A dynamic partition is computed again for the first epoch that starts at or after this time.
  TimeNs expiry_ns_ = 0;
  /// The lookahead of `parts_` in the epoch for which it was computed.
  TimeNs computed_lookahead_ns_ = 0;
};

}  // namespace orbitwarp
