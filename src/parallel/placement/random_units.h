// Divides routers, and scatters their units, at random. That serves PartitionMode::kRandom.
#pragma once

#include "parallel/placement/machine_assigner.h"

namespace orbitwarp {

/// Adds divisions to `assignment`, which has none, and moves some of their units to other machines.
void divide_random_routers(const RouterGraph& graph, std::uint32_t machine_count,
                           MachineAssignment& assignment);

/// Gives each unit of `machine` other than a base one of `worker_count` workers. `workers` is
/// indexed by unit, and has those of the bases.
void scatter_units(const RouterGraph& graph, const UnitMap& units,
                   std::span<const std::uint32_t> owners, std::uint32_t machine,
                   std::uint32_t worker_count, std::span<std::uint32_t> workers);

}  // namespace orbitwarp
