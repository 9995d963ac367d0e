#include "model/plan/routes/search_history.h"

#include <algorithm>

#include "model/plan/routes/route_table.h"
#include "model/plan/routes/target_batches.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kBatchColumns = RouteTable::kBatchColumns;
/// The other columns of a batch are spare.
constexpr std::size_t kInitialBatchSize = kBatchColumns - 1;
/// A batch takes two searches if its distances have 64 bits.
constexpr std::size_t kColumnsPerLog = kBatchColumns / 2;

}  // namespace

void SearchHistory::begin_epoch(const PortGraph& graph, std::span<const NodeId> targets,
                                Weight typical_weight, unsigned thread_count) {
  if (column_targets_.empty() || !update_columns(graph, targets)) {
    reset_columns(
        order_targets_in_batches(graph, targets, kInitialBatchSize, typical_weight, thread_count));
  }
  for (SearchLog& log : logs_) {
    if (log.pause_count > 0) --log.pause_count;
    // A quarter of the scans costs as much as one replay saves.
    if (log.pause_count > 0 || 4 * log.correction_count > log.routers.size()) log.routers.clear();
  }
}

SearchLog& SearchHistory::get_log(std::size_t first_column) {
  return logs_[first_column / kColumnsPerLog];
}

bool SearchHistory::update_columns(const PortGraph& graph, std::span<const NodeId> targets) {
  std::vector columns(graph.get_router_count(), kNoColumn);
  std::vector<bool> is_target(columns.size());
  for (const NodeId target : targets) is_target[target] = true;
  std::size_t new_count = targets.size();
  for (NodeId& target : column_targets_) {
    if (target != kNoNode && is_target[target]) {
      columns[target] = &target - column_targets_.data();
      --new_count;
    } else {
      target = kNoNode;
    }
  }
  inserted_count_ += new_count;
  // Each new target invalidates a log, and makes the trees of its batch less similar.
  const std::size_t batch_count = column_targets_.size() / kBatchColumns;
  if (2 * new_count > batch_count || 4 * inserted_count_ > targets.size()) return false;
  return std::ranges::all_of(targets, [&](NodeId target) {
    return columns[target] != kNoColumn || insert_target(graph, target, columns);
  });
}

bool SearchHistory::insert_target(const PortGraph& graph, NodeId target,
                                  std::span<std::uint32_t> columns) {
  std::vector<bool> is_reached(columns.size());
  std::vector queue = {target};
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (const ForwardingPort& port : graph.get_ports(queue[index])) {
      if (is_reached[port.neighbor]) continue;
      is_reached[port.neighbor] = true;
      queue.push_back(port.neighbor);
      if (columns[port.neighbor] == kNoColumn) continue;
      const std::size_t first_column = columns[port.neighbor] / kBatchColumns * kBatchColumns;
      const auto batch = std::span(column_targets_).subspan(first_column, kBatchColumns);
      const auto spare = std::ranges::find(batch, kNoNode);
      if (spare == batch.end()) continue;
      *spare = target;
      columns[target] = first_column + (spare - batch.begin());
      get_log(columns[target]).routers.clear();
      return true;
    }
  }
  return false;
}

void SearchHistory::reset_columns(std::span<const NodeId> ordered_targets) {
  column_targets_.clear();
  for (std::size_t index = 0; index < ordered_targets.size(); ++index) {
    const std::size_t first_column = index / kInitialBatchSize * kBatchColumns;
    column_targets_.resize(first_column + kBatchColumns, kNoNode);
    column_targets_[first_column + index % kInitialBatchSize] = ordered_targets[index];
  }
  inserted_count_ = 0;
  logs_.resize(column_targets_.size() / kColumnsPerLog);
  for (SearchLog& log : logs_) log.routers.clear();
}

}  // namespace orbitwarp
