#pragma once

#include <vector>

#include "plan/routes/port_graph.h"

namespace orbitwarp {

/// Orders `targets` so that those of each batch of RouteTable::kBatchColumns are few hops apart.
/// Their shortest-path trees are then alike, and one search serves them all.
std::vector<NodeId> order_targets_in_batches(const PortGraph& graph,
                                             std::span<const NodeId> targets);

}  // namespace orbitwarp
