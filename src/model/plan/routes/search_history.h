// What the searches of one short epoch pass to those of the next. It affects the speed and the
// order of the columns, never a route. journal/search-replay.md has the measurements.
#pragma once

#include <vector>

#include "model/plan/routes/port_graph.h"

namespace orbitwarp {

/// The relays that one search scanned, in their order.
struct SearchLog {
  std::vector<NodeId> routers;
  /// The scans that all replays of `routers` have needed in addition.
  std::size_t correction_count = 0;
  /// The number of further epochs without a replay.
  unsigned pause_count = 0;
};

class SearchHistory {
 public:
  /// Takes the graph and the targets of the next epoch, which has the same routers. Most targets
  /// keep their columns.
  void begin_epoch(const PortGraph& graph, std::span<const NodeId> targets, Weight typical_weight,
                   unsigned thread_count);

  /// kNoNode in a spare column.
  std::span<const NodeId> get_column_targets() const { return column_targets_; }
  /// The log of the search that starts at `first_column`. Threads may use different logs.
  SearchLog& get_log(std::size_t first_column);

 private:
  /// Returns false if the columns should be assigned anew.
  bool update_columns(const PortGraph& graph, std::span<const NodeId> targets);
  /// Uses the nearest batch with a spare column, and returns false if it finds none.
  bool insert_target(const PortGraph& graph, NodeId target, std::span<std::uint32_t> columns);
  void reset_columns(std::span<const NodeId> ordered_targets);

  std::vector<NodeId> column_targets_;
  /// The targets inserted since reset_columns.
  std::size_t inserted_count_ = 0;
  std::vector<SearchLog> logs_;
};

}  // namespace orbitwarp
