// Builds the halos of given depths for one assignment, and predicts their cost.
#pragma once

#include <span>
#include <vector>

#include "parallel/placement/halo_cores.h"
#include "parallel/placement/machine_assigner.h"

namespace orbitwarp {

/// One machine's halo of one depth.
struct HaloCandidate {
  TimeNs depth_ns = 0;
  Halo halo;
  /// The factor by which the replicas lengthen the machine's computing, with their cores.
  double slowdown = 1;
  /// The factor by which the owners' events take longer, since they pass through divided routers.
  double owner_cost = 1;
  /// The packets per simulated second from other machines.
  double input_rate_pps = 0;
  /// At least MachineAssignment::cycle_lookahead_ns.
  TimeNs lookahead_ns = 0;
};

class HaloCandidateBuilder {
 public:
  /// First divides the routers of `assignment` that a halo of up to `max_depths_ns` would otherwise
  /// copy whole. That and `capacities` are indexed by machine. The builder refers to the arguments.
  HaloCandidateBuilder(const RouterGraph& graph, std::span<const MachineCapacity> capacities,
                       std::span<const TimeNs> max_depths_ns, MachineAssignment& assignment);

  HaloCandidate build_candidate(MachineIndex machine, TimeNs depth_ns) const;

 private:
  double sum_loads(const HaloLayer& layer) const;
  /// Divides the layers of `halo` that exceed `max_load`, into at most `max_count` layers in all.
  void divide_layers(double max_load, std::size_t max_count, Halo& halo) const;
  std::vector<HaloLayer> divide_layer(const HaloLayer& layer, std::size_t part_count) const;

  std::span<const MachineCapacity> capacities_;
  const MachineAssignment& assignment_;
  Arena arena_;
  UnitMap units_;
  std::vector<UnitEdge> edges_;
  HaloFinder finder_;
  /// By router: the least one that short edges join it to, or kNoNode if it has no short edge.
  std::vector<NodeId> clusters_;
  // By unit.
  std::vector<double> unit_loads_;
  /// The packets that stay on the owner's machine. A copy needs about as many more from there.
  std::vector<double> output_rates_pps_;
  // By machine.
  std::vector<double> owned_loads_;
  std::vector<double> cut_rates_pps_;
};

}  // namespace orbitwarp
