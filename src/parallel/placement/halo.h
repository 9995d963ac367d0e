// The units that a machine copies to gain lookahead. docs/synchronization.md has the proof.
#pragma once

#include <span>
#include <vector>

#include "base/grouped_values.h"
#include "parallel/placement/halo_depth.h"
#include "parallel/placement/node_map.h"
#include "parallel/placement/unit_edges.h"

namespace orbitwarp {

/// Copies that may run equally far behind the owners, and share one replica.
struct HaloLayer {
  /// No event of these units affects an owned unit sooner than this.
  TimeNs lag_ns = 0;
  std::vector<UnitId> units;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(lag_ns, units);
  }
};

/// What one machine runs besides the units that it owns.
struct Halo {
  /// Ordered by lag. None is empty.
  std::vector<HaloLayer> layers;
  /// How far the owners may run ahead of other machines.
  TimeNs lookahead_ns = kInfiniteTime;
  /// The owners that get no units, and so leave their cores to the replicas and the network.
  std::uint32_t idle_owner_count = 0;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(layers, lookahead_ns, idle_owner_count);
  }
};

/// The most layers that a halo of `depth_ns` can use.
std::uint32_t count_useful_layers(TimeNs depth_ns);

/// Searches the links of one epoch backward from the units of a machine.
class HaloFinder {
 public:
  /// `owner_machines` is indexed by unit. It and `units` must outlive the finder.
  HaloFinder(const UnitMap& units, std::span<const UnitEdge> edges,
             std::span<const MachineIndex> owner_machines, std::uint32_t machine_count);

  /// Returns a halo whose lookahead is at least `depth_ns`. Fewer layers need more copies.
  Halo find_halo(MachineIndex machine, TimeNs depth_ns, std::uint32_t max_layer_count) const;

 private:
  const UnitMap& units_;
  std::span<const MachineIndex> owner_machines_;
  /// By receiver: the edges that lead to just that unit, and those that reach that router.
  GroupedValues<UnitEdge> unit_inputs_;
  GroupedValues<UnitEdge> router_inputs_;
  /// By machine: the edges from other machines to its units.
  GroupedValues<UnitEdge> cut_edges_;
};

}  // namespace orbitwarp
