#pragma once

#include <optional>
#include <vector>

#include "placement/halo.h"
#include "placement/partitioner.h"

namespace orbitwarp {

/// The part of a placement on which all machines must agree.
struct MachineAssignment {
  /// By router: the machine that owns it.
  std::vector<std::uint32_t> owners;
  std::uint32_t halo_depth = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(owners, halo_depth);
  }
};

/// Assigns routers to machines. It depends on measured times, so only the first machine runs it.
class MachineAssigner {
 public:
  /// `process_counts` is indexed by machine. Without `halo_depth`, the depth follows the load.
  MachineAssigner(PartitionMode mode, const std::vector<std::uint32_t>& process_counts,
                  std::optional<std::uint32_t> halo_depth, HaloCosts costs)
      // A short link between machines costs more than any imbalance, hence a parallelism of 1.
      : partitioner_(mode, process_counts, 1), halo_depth_(halo_depth), costs_(std::move(costs)) {}

  MachineAssignment assign_routers(const RouterGraph& graph) {
    const std::vector<std::uint32_t>& owners = partitioner_.update(graph, graph.list_routers());
    if (halo_depth_) return {owners, *halo_depth_};
    return {owners, choose_halo_depth(graph, owners, costs_)};
  }

 private:
  Partitioner partitioner_;
  std::optional<std::uint32_t> halo_depth_;
  HaloCosts costs_;
};

}  // namespace orbitwarp
