// Divides the cores of a machine among its owners, the replicas of its halo and the network.
#pragma once

#include <cstdint>

namespace orbitwarp {

/// The processes and cores of one machine.
struct MachineCapacity {
  std::uint32_t owner_count = 1;
  std::uint32_t replica_count = 0;
  std::uint32_t core_count = 1;
  /// False if each owner must get units.
  bool may_idle_owners = false;
};

struct CoreDivision {
  std::uint32_t idle_owner_count = 0;
  /// The factor by which the halo lengthens the machine's computing.
  double slowdown = 1;
  /// The greatest load with which one replica keeps up with the owners, over that of all owners.
  double max_replica_share = 0;
};

/// `halo_share` is the load of the copies over that of all owners.
CoreDivision divide_cores(const MachineCapacity& capacity, double halo_share);

}  // namespace orbitwarp
