// Exact shortest paths from every router to many targets.
#pragma once

#include "base/errors.h"
#include "base/instruction_set.h"
#include "model/plan/routes/mutable_route_table.h"
#include "model/plan/routes/search_history.h"

namespace orbitwarp {

class PathWeightError : public Error {
 public:
  PathWeightError()
      : Error("a shortest path weighs more than {}; use smaller link weights", kMaxWeight) {}
};

struct ShortestPathOptions {
  /// Whether to fill the distance words of the table.
  bool keep_distances = false;
  /// The routes depend on none of these.
  unsigned thread_count = 1;
  InstructionSet instruction_set = detect_instruction_set();
  /// Null, or that of the previous epoch.
  SearchHistory* history = nullptr;
};

/// Builds the table of next hops toward the distinct `targets` in `arena`, ties to the lowest port.
/// Throws PathWeightError if a shortest path weighs more than kMaxWeight.
MutableRouteTable find_shortest_paths(const PortGraph& graph, std::span<const NodeId> targets,
                                      const ShortestPathOptions& options, Arena& arena);

/// The same, with `column_targets[i]` in column `i`. Their order affects only the speed.
/// With a history, they must be its columns.
MutableRouteTable find_shortest_paths_by_column(const PortGraph& graph,
                                                std::span<const NodeId> column_targets,
                                                const ShortestPathOptions& options, Arena& arena);

}  // namespace orbitwarp
