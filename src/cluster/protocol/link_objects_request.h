#pragma once

#include "cluster/protocol/node_requests.h"

namespace orbitwarp {

/// The generation in the names of the objects that a run has inherited. Those that execute start
/// at 1.
inline constexpr const char* kInheritedGeneration = "-g0-";

/// Makes objects that the node holds of one run also objects of another, without a transfer.
struct LinkObjectsRequest {
  static constexpr const char* kMethod = "link_objects";
  using Response = EmptyMessage;
  std::string run_id;
  std::string parent_run_id;
  /// From each name in the parent to that in the run.
  std::map<std::string, std::string> names;
  ORBITWARP_JSON_MEMBERS(LinkObjectsRequest, run_id, parent_run_id, names)
};

}  // namespace orbitwarp
