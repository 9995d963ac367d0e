// How a branch or a replay continues the state of another run, its parent. See docs/branching.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// How the flows in a checkpoint of the parent differ from those of the run that continues it.
struct FlowConversion {
  /// The checkpoint has no state for the flows from this one on.
  FlowId stored_flow_count = 0;
  /// The indices of the traffic tables whose keys differ, and whose flows have not yet started.
  std::vector<std::uint16_t> changed_tables;

  bool operator==(const FlowConversion&) const = default;
};

/// The rows that a replay saves. An empty list selects everything.
struct ReplayFilter {
  TimeNs from_ns = 0;
  TimeNs to_ns = 0;
  /// Half-open ranges of flow ids, in ascending order.
  std::vector<std::pair<FlowId, FlowId>> flow_ranges;
  /// Sorted.
  std::vector<NodeId> nodes;

  bool operator==(const ReplayFilter&) const = default;

  /// For a row of a selected flow. The two nodes are the ends of a hop, or both a packet's last
  /// node.
  bool includes_row(TimeNs time_ns, NodeId node, NodeId other_node) const {
    return time_ns >= from_ns && time_ns < to_ns &&
           (nodes.empty() || std::ranges::binary_search(nodes, node) ||
            std::ranges::binary_search(nodes, other_node));
  }
};

/// The default is that of a run from time 0.
struct RunOrigin {
  /// The first epoch that the run executes. Its output has the run's catalog.
  Epoch first_epoch = 0;
  /// For the checkpoint before `first_epoch`.
  std::optional<FlowConversion> conversion;
  /// Only in a replay, which has neither segments nor statistics before `first_epoch`.
  std::optional<ReplayFilter> replay;
  /// The sum of the digests of the epochs that a replay omits.
  std::uint64_t omitted_digest = 0;
  /// Unless it is 0, the run writes and keeps the checkpoint before this epoch, for later branches.
  Epoch fork_epoch = 0;

  bool operator==(const RunOrigin&) const = default;
};

/// Which of its parent's checkpoints a new run may start from.
struct Inheritance {
  /// The latest epoch that may be the run's first. 0 allows none.
  Epoch last_epoch = 0;
  /// Absent if the flows of the two runs have the same states.
  std::optional<FlowConversion> conversion{};
};

void to_json(nlohmann::json& json, const Inheritance& inheritance);
void from_json(const nlohmann::json& json, Inheritance& inheritance);
void to_json(nlohmann::json& json, const RunOrigin& origin);
void from_json(const nlohmann::json& json, RunOrigin& origin);

}  // namespace orbitwarp
