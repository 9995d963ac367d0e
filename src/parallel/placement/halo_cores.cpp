#include "parallel/placement/halo_cores.h"

#include <algorithm>
#include <utility>

namespace orbitwarp {
namespace {

/// What the relay and the kernel's network work need, if the run has a spare core. With less, they
/// preempt an owner, and so delay all: journal/transmitter-halos.md.
constexpr double kMaxNetworkCoreCount = 1.5;
constexpr double kNetworkCoreShare = kMaxNetworkCoreCount / 8;
/// The time of a copy's event over that of an owner's. Nearly all its packets enter and leave the
/// process, and its cache is cold after each sleep.
constexpr double kCopyCost = 2.2;
/// A replica must catch up after each stall of another machine.
constexpr double kMaxReplicaUtilization = 0.8;

/// The computing time with `owner_count` active owners, where that of one owner alone is 1.
double predict_time(const MachineCapacity& capacity, std::uint32_t owner_count,
                    double replica_time) {
  if (owner_count > capacity.core_count) return (1 + replica_time) / capacity.core_count;
  const double network_core_count =
      capacity.owner_count < capacity.core_count
          ? std::min(kNetworkCoreShare * capacity.core_count, kMaxNetworkCoreCount)
          : 0;
  const double free_core_count = capacity.core_count - owner_count - network_core_count;
  // Replicas without a core of their own delay one owner.
  const double sharing_time = 1.0 / owner_count + replica_time;
  if (free_core_count <= 0) return sharing_time / (1 + free_core_count);
  return std::clamp(replica_time / free_core_count, 1.0 / owner_count, sharing_time);
}

/// Returns the least time, and the number of idle owners that gives it.
std::pair<double, std::uint32_t> find_least_time(const MachineCapacity& capacity,
                                                 double replica_time) {
  const bool may_idle_owners =
      capacity.may_idle_owners && capacity.owner_count <= capacity.core_count;
  std::pair best(predict_time(capacity, capacity.owner_count, replica_time), 0U);
  for (std::uint32_t count = 1; may_idle_owners && count < capacity.owner_count; ++count)
    best =
        std::min(best, {predict_time(capacity, capacity.owner_count - count, replica_time), count});
  return best;
}

}  // namespace

CoreDivision divide_cores(const MachineCapacity& capacity, double halo_share) {
  const auto [time, idle_owner_count] = find_least_time(capacity, kCopyCost * halo_share);
  return {idle_owner_count, time / find_least_time(capacity, 0).first,
          kMaxReplicaUtilization * time / kCopyCost};
}

}  // namespace orbitwarp
