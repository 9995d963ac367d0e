#pragma once

#include "cluster/leader/node_directory.h"
#include "cluster/protocol/history_requests.h"

namespace orbitwarp {

/// Queries the copies of the history. If etcd has lost writes, two copies can have other records
/// under one batch number, so each answer has the newest records of all distinct copies.
/// Thread-safe.
class HistoryReader {
 public:
  using NodeStatus = std::pair<NodeState, HistoryStatus>;

  /// Among equal copies, that of `preferred_name` is read.
  HistoryReader(NodeDirectory& nodes, std::string preferred_name)
      : nodes_(nodes), preferred_name_(std::move(preferred_name)) {}

  /// No other node is read.
  void set_copies(std::vector<NodeStatus> copies);

  /// Throws UnavailableError unless a node with the batch `request.min_number` answers.
  std::vector<RunRecord> query_records(const QueryHistoryRequest& request) const;

 private:
  /// Returns one response for each digest.
  std::vector<std::vector<RunRecord>> query_distinct_copies(QueryHistoryRequest request) const;

  NodeDirectory& nodes_;
  const std::string preferred_name_;
  std::atomic<std::shared_ptr<const std::vector<NodeStatus>>> copies_ =
      std::make_shared<const std::vector<NodeStatus>>();
};

}  // namespace orbitwarp
