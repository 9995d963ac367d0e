#pragma once

#include <vector>

#include "base/arena.h"
#include "model/plan/links/link_plan.h"
#include "model/plan/routes/path_table.h"

namespace orbitwarp {

/// Validates the weighted paths of one epoch, and chooses that of each endpoint.
class PathTableBuilder {
 public:
  PathTableBuilder(const Scenario& scenario, const LinkPlan& links)
      : scenario_(scenario), links_(links) {}

  /// See RoutingContext::add_path. Throws Error for an invalid argument.
  void add_path(std::span<const NodeId> routers, double weight);
  bool is_empty() const { return paths_.empty(); }

  /// The result does not depend on `thread_count`.
  PathTable build_table(Arena& arena, unsigned thread_count) const;

 private:
  void validate_routers(std::span<const NodeId> routers) const;

  const Scenario& scenario_;
  const LinkPlan& links_;
  std::vector<PathTable::Path> paths_;
  std::vector<PathTable::Step> steps_;
};

}  // namespace orbitwarp
