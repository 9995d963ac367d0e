#include "parallel/placement/halo_cores.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {
namespace {

/// What the relay and the kernel's network work take of a spare core.
constexpr double kNetworkCoreCount = 0.7;
/// The time of a copy's event over that of an owner's. Most of its packets arrive encoded.
constexpr double kCopyCost = 1.3;

/// The computing time with `owner_count` active owners, where that of one owner alone is 1.
double predict_time(const MachineCapacity& capacity, std::uint32_t owner_count,
                    double replica_time) {
  if (owner_count > capacity.core_count) return (1 + replica_time) / capacity.core_count;
  // Replicas without a core of their own delay one owner, and so all.
  const double sharing_time = 1.0 / owner_count + replica_time;
  const double replica_core_count =
      capacity.core_count - owner_count -
      (capacity.owner_count < capacity.core_count) * kNetworkCoreCount;
  if (replica_core_count <= 0) return sharing_time;
  return std::clamp(replica_time / replica_core_count, 1.0 / owner_count, sharing_time);
}

}  // namespace

double divide_cores(const MachineCapacity& capacity, std::span<const double> layer_shares,
                    Halo& halo) {
  const double replica_time = kCopyCost * std::reduce(layer_shares.begin(), layer_shares.end());
  double least_time = predict_time(capacity, capacity.owner_count, replica_time);
  const bool may_idle_owners =
      capacity.may_idle_owners && capacity.owner_count <= capacity.core_count;
  for (std::uint32_t idle_count = 1; may_idle_owners && idle_count < capacity.owner_count;
       ++idle_count) {
    const double time = predict_time(capacity, capacity.owner_count - idle_count, replica_time);
    if (time >= least_time) continue;
    least_time = time;
    halo.idle_owner_count = idle_count;
  }

  const auto get_process_time = [&](const HaloLayer& layer) {
    return kCopyCost * layer_shares[&layer - halo.layers.data()] / layer.replica_count;
  };
  for (std::size_t count = halo.layers.size(); count > 0; ++count) {
    HaloLayer& busiest_layer = *std::ranges::max_element(halo.layers, {}, get_process_time);
    if (get_process_time(busiest_layer) <= least_time) break;
    if (count >= capacity.replica_count) {
      least_time = get_process_time(busiest_layer);
      break;
    }
    ++busiest_layer.replica_count;
  }
  return least_time / predict_time(capacity, capacity.owner_count, 0);
}

}  // namespace orbitwarp
