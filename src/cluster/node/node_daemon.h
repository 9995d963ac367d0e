#pragma once

#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {

struct NodeOptions {
  std::filesystem::path cluster_file;
  std::string name;
  std::filesystem::path data_directory;
  /// The worker processes that the node accepts, over all runs.
  std::uint32_t slot_count = 0;
  std::uint32_t core_count = 0;
};

/// Serves until the process is killed. The node has no shutdown procedure: every signal is a crash,
/// which it must survive anyway, and its etcd and workers die with it.
[[noreturn]] void run_node_daemon(const NodeOptions& options);

}  // namespace orbitwarp
