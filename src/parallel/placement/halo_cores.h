// Divides the cores of a machine among its owners, the replicas of its halo and the network.
#pragma once

#include <cstdint>
#include <span>

#include "parallel/placement/halo.h"

namespace orbitwarp {

/// The processes and cores of one machine.
struct MachineCapacity {
  std::uint32_t owner_count = 1;
  std::uint32_t replica_count = 0;
  std::uint32_t core_count = 1;
  /// False if each owner must get units.
  bool may_idle_owners = false;
};

/// Sets the `idle_owner_count` of `halo`, and the `replica_count` of its layers. `layer_shares` has
/// the load of each layer over that of all owners. Returns the factor by which the halo lengthens
/// the machine's computing.
double divide_cores(const MachineCapacity& capacity, std::span<const double> layer_shares,
                    Halo& halo);

}  // namespace orbitwarp
