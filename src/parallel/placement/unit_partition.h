// Divides the units of an epoch among machines, or those of a machine among its workers.
#pragma once

#include "parallel/placement/partitioner.h"
#include "parallel/placement/unit_bundles.h"

namespace orbitwarp {

/// Returns the part of each unit, or kNoPart for one that is not among `units`. The short edges
/// between the units of heavy routers form no cycle of workers.
std::vector<std::uint32_t> partition_among_workers(const RouterGraph& graph, const UnitSet& units,
                                                   Partitioner& partitioner);

/// The same for machines.
std::vector<std::uint32_t> partition_among_machines(const RouterGraph& graph, const UnitSet& units,
                                                    Partitioner& partitioner);

/// See CutOrder. `parts` is indexed by unit.
TimeNs find_cycle_lookahead_ns(const UnitSet& units, std::span<const std::uint32_t> parts,
                               std::size_t part_count);

}  // namespace orbitwarp
