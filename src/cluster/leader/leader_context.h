#pragma once

#include <thread>

#include "cluster/leader/run_table.h"
#include "cluster/node/node_store.h"

namespace orbitwarp {

/// What the threads of the leader share.
struct LeaderContext {
  /// The leader's own node.
  std::string node_name;
  const NodeStore& store;
  NodeDirectory& nodes;
  RunTable& runs;
};

}  // namespace orbitwarp
