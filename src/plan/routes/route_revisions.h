// New routes within an epoch, by the rules of "Route revisions" in docs/packet-rules.md.
#pragma once

#include <vector>

#include "plan/links/link_plan.h"
#include "plan/routes/shortest_paths.h"

namespace orbitwarp {

/// The links between routers that are known to work, from `start_ns` until the next such state.
struct KnownLinks {
  TimeNs start_ns = 0;
  /// Parallel to LinkPlan::ports.
  std::vector<bool> is_port_up;
};

/// One element per revision in the epoch of `links`, in time order.
std::vector<KnownLinks> schedule_revisions(const Scenario& scenario, const LinkPlan& links);

/// Builds the routes that avoid the ports that are down, with the columns of `planned`. `graph` has
/// the weights of the search. Unless `planned` holds its shortest paths, `has_custom_hops` is true.
RouteTable revise_routes(const RouteTable& planned, bool has_custom_hops, const PortGraph& graph,
                         unsigned thread_count, Arena& arena);

}  // namespace orbitwarp
