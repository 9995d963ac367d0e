// The requests from the leader to a node that only time ranges need.
#pragma once

#include "cluster/protocol/node_requests.h"
#include "results/statistics/statistics_shape.h"

namespace orbitwarp {

/// Calls have_equal_states.
struct CompareCheckpointsRequest {
  static constexpr const char* kMethod = "compare_checkpoints";
  using Response = bool;
  std::string run_id;
  Epoch epoch = 0;
  ObjectInfo local_checkpoint;
  LocatedObject other_checkpoint;
  ORBITWARP_JSON_MEMBERS(CompareCheckpointsRequest, run_id, epoch, local_checkpoint,
                         other_checkpoint)
};

/// Calls merge_statistics_objects.
struct MergeStatisticsRequest {
  static constexpr const char* kMethod = "merge_statistics";
  using Response = ObjectInfo;
  std::string run_id;
  StatisticsMerge merge;
  ORBITWARP_JSON_MEMBERS(MergeStatisticsRequest, run_id, merge)
};

}  // namespace orbitwarp
