#pragma once

#include <span>

#include "base/arena.h"
#include "parallel/placement/placement.h"
#include "parallel/placement/unit_edges.h"

namespace orbitwarp {

/// Derives from the cut links each worker's inputs and dependents, and the peers' senders and
/// the `worker_lookahead_ns` of `placement`. Reads its `node_map` and `slices`.
void connect_workers(const RouterGraph& graph, std::span<const UnitEdge> edges, Arena& arena,
                     Placement& placement, std::span<WorkerPlacement> workers);

}  // namespace orbitwarp
