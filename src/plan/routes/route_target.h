#pragma once

#include "plan/epoch_plan.h"

namespace orbitwarp {

/// The router through which packets reach or leave `node`: the node itself, or a terminal's
/// primary satellite. kNoNode for a terminal without a link.
inline NodeId get_access_router(const EpochPlan& plan, NodeId node) {
  const NodeId router_count = plan.routes.router_count;
  if (node < router_count) return node;
  const LinkIndex link = plan.terminal_links[node - router_count];
  return link == kNoLink ? kNoNode : plan.links[link].node_a;
}

}  // namespace orbitwarp
