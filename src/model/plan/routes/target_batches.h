#pragma once

#include <vector>

#include "model/plan/routes/port_graph.h"

namespace orbitwarp {

/// Orders the distinct `targets` so that each run of `batch_size` has similar trees of
/// shortest paths. `typical_weight` is that of a port. The order does not depend on `thread_count`.
std::vector<NodeId> order_targets_in_batches(const PortGraph& graph,
                                             std::span<const NodeId> targets,
                                             std::size_t batch_size, Weight typical_weight,
                                             unsigned thread_count);

}  // namespace orbitwarp
