#pragma once

#include <map>
#include <span>
#include <vector>

#include "results/trace/topology_blocks.h"
#include "tools/explain/downtime_index.h"

namespace orbitwarp {

/// Finds the failure that disconnects two routers within one epoch.
class CutFinder {
 public:
  CutFinder(const DowntimeIndex& downtimes, std::span<const LinkRecord> links);

  /// Considers the failures that are known at some time in [from_ns, to_ns]. If every path from
  /// `router` to `target` has a failed link, returns a failure on a path with the fewest. Calls
  /// with the same `target` should be consecutive, because they share a search.
  std::optional<DowntimeId> find_cut(NodeId router, NodeId target, TimeNs from_ns, TimeNs to_ns);

 private:
  struct Arc {
    NodeId neighbor = 0;
    /// Those that include the link or one of its ends, at any time.
    std::vector<DowntimeId> failures;
  };
  /// By router.
  using Causes = std::vector<std::optional<DowntimeId>>;

  Causes search_from_target(const std::vector<bool>& is_known) const;

  const Scenario& scenario_;
  /// By router.
  std::vector<std::vector<Arc>> arcs_;
  NodeId target_ = kNoNode;
  /// The searches from `target_`, by their argument.
  std::map<std::vector<bool>, Causes> searches_;
};

}  // namespace orbitwarp
