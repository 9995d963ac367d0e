// New routes within an epoch, by the rules of "Route revisions" in docs/packet-rules.md.
#pragma once

#include "model/plan/links/link_plan.h"
#include "model/plan/routes/revision_list.h"
#include "model/plan/routes/shortest_paths.h"

namespace orbitwarp {

struct RevisionInputs {
  const Scenario& scenario;
  const LinkPlan& links;
  /// The routes of the epoch's start.
  const RouteTable& planned;
  /// False if `planned` holds the shortest paths of its weights.
  bool has_custom_hops = false;
  unsigned thread_count = 1;
};

/// One revision for each change of the links that are known to be down. The longest-lasting ones
/// get tables, up to get_revision_table_limit, unless a shortest path exceeds kMaxWeight.
RevisionList plan_route_revisions(const RevisionInputs& inputs, Arena& arena);

}  // namespace orbitwarp
