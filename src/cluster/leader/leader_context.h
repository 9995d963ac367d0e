#pragma once

#include "cluster/leader/fetch_leases.h"
#include "cluster/leader/link_monitor.h"
#include "cluster/leader/records/run_table.h"

namespace orbitwarp {

/// Adds a line to a run's log on the leader's node. It does not throw.
using RunLogger = std::function<void(const std::string& run_id, std::string_view message)>;

/// What the threads of the leader share.
struct LeaderContext {
  /// The leader's own node.
  std::string node_name;
  RunLogger append_log;
  NodeDirectory& nodes;
  LinkMonitor& links;
  RunHistory& history;
  RunTable& runs;
  mutable FetchLeases fetch_leases{};
};

}  // namespace orbitwarp
